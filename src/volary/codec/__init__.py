"""Tensor layout, sparse encoding and delta application. No I/O."""
