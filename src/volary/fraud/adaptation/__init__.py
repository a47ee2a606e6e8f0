"""What a bank does with the shared version on its own records. Nothing here reaches the consortium."""
