"""The pure step and its rules. No I/O."""
