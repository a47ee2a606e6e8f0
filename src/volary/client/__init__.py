"""Store client with failover, model synchronization and the relay."""
