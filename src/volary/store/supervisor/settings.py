"""Timing and size constants of the supervisor. Times are in seconds."""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class SupervisorSettings:
    heartbeat_seconds: float = 0.1
    election_timeout: float = 1.0
    """etcd asks for at least ten round trips."""
    poll_seconds: float = 0.2
    """Between status requests to etcd, and between attempts at the start gate."""
    report_timeout: float = 2.0
    fence_timeout: float = 30.0
    """A member that commits no barrier for this long is cut off from its peers, and passes the start gate again."""
    silent_member_timeout: float = 10.0
    """The leader removes a member that has been stopped for this long, or unreachable for `fence_timeout`."""
    first_start_seconds: float = 2.5
    """Before a cluster is created, the replicas of an existing one get this long to send a heartbeat."""
    sole_start_seconds: float = 4.0
    """The only replica of its roster may be reverted to before the store grew. It waits this long for a later one."""
    clone_check_seconds: float = 5.0
    checkpoint_seconds: float = 5.0
    """Between rotations of the directory's token, and between comparisons of the replicas' ledgers."""
    maintenance_seconds: float = 2.0
    removal_delay: float = 5.0
    """A member must be absent from the roster for this long before it is removed."""
    rejoin_delay: float = 20.0
    """After the removal of a running voter, which can precede its replica's revocation by some seconds."""
    learner_timeout: float = 120.0
    stopped_learner_timeout: float = 5.0
    max_unanswered_polls: int = 15
    """etcd is restarted after this many consecutive status requests fail."""
    stall_timeout: float = 8.0
    """If no barrier commits for this long, the peer connections are reopened."""
    compaction_seconds: int = 10
    min_defragment_bytes: int = 64 * 2**20
    quota_bytes: int = 2 * 2**30
    snapshot_entry_count: int = 5000
    """Raft entries between snapshots: bounds etcd's memory and the replay at start."""
