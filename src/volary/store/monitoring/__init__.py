"""What a replica reports: status, metrics, trainer activity and the combined evaluation."""
