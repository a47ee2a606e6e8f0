"""The archived part of the chain: immutable segments, their lookup index, and the checkpoint that lists them."""
