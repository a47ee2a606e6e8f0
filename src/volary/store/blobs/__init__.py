"""Content-addressed objects: on one disk, and across the replicas."""
