"""The ledger: its keys, every transaction on them, and the newest roster."""
