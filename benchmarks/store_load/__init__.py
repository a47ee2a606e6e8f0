"""Load on the store from the real client, with real encoded updates and no training."""
