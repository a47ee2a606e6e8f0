"""Long fault runs. journal/fault-testing.md has their results."""
