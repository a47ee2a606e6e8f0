"""Serverless asynchronous federated training."""
