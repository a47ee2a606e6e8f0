"""Supervision of a replica's etcd member: start gate, rejoin, restart, membership and space."""

from volary.store.supervisor.administration import initialize_member
from volary.store.supervisor.supervisor import EtcdSupervisor

__all__ = ["EtcdSupervisor", "initialize_member"]
