"""Recovery from the loss of a majority of replicas."""
