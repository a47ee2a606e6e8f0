"""The processes of a run: store nodes, trainers, auditors and their monitor."""
