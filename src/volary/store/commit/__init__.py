"""Sealing, computing, committing and publishing versions, and roster changes."""
