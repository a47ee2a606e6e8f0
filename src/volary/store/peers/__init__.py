"""Calls and blob replication between replicas."""
