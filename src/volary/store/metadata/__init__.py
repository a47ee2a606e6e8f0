"""Transactional key-value back ends of the ledger."""
