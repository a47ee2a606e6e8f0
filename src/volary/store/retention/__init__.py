"""What a replica keeps: snapshots, deltas and payloads, and their verification."""
