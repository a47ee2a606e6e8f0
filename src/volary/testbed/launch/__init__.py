"""Starts and signals processes, inside network namespaces where the scenario shapes links."""
