"""Quorum certificates: what this replica signs, and the collection of the other replicas' signatures."""
