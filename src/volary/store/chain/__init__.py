"""This replica's index of the committed versions and outcomes."""
