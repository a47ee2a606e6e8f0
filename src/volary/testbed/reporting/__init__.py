"""A run's output files, report and display."""
