"""Resource limits of the current process."""

import resource


def raise_descriptor_limit() -> None:
    """Allow as many open files as the hard limit does: a replica holds a connection from every trainer."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
