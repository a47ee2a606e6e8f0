"""The replica: HTTP API, ledger, metadata back ends, blobs, repair and retention."""
