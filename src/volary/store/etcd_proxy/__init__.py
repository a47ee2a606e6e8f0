"""The process that authenticates and forwards etcd's peer connections."""
