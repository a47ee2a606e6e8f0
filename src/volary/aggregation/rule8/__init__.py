"""Version 8 of the default rule."""
