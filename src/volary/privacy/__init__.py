"""What limits the information about records that leaves a trainer (docs/privacy.md)."""
