"""The pure step, its rules and the worker that runs it."""
