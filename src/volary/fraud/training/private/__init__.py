"""`volary train` with record-level differential privacy (docs/privacy.md)."""
