"""Local and central training of the reference model."""
