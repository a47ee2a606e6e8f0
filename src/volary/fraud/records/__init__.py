"""A trainer's records: the encoded cache of its files, their split, and the stream of training blocks."""
