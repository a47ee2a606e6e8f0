"""Assembly, background tasks and life cycle of a replica process."""
