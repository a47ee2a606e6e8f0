"""Flower FedAvg and APPFL FedBuff on the test bed's workloads and links. See README.md in this directory."""
