"""A deterministic simulation of replicas that run the store's own code on a scheduled metadata store and disks."""
