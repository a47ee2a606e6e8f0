"""Long fault runs. docs/guarantees.md has their results."""
