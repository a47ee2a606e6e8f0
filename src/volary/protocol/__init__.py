"""Identifiers, chain objects, API messages and reason codes. No I/O."""
