"""The scenario file, and the topology that it determines."""
