"""The reference model and its file format."""
