"""Trainer SDK, outbox and framework adapters."""
