"""The records of a run, and their division among the trainers."""
