"""What the supervisor allows its peer proxy to forward."""

import time

import msgspec


def read_clock() -> float:
    """Return seconds that all processes of this machine share, and that also advance during a suspend."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Permit(msgspec.Struct, frozen=True):
    fingerprints_by_url: dict[str, tuple[str, ...]] = {}
    """The certificates of the admitted replicas, by their `peer_url` in the roster."""
    deadline: float = 0.0
    """Of `read_clock`. No byte is forwarded after it, even if the supervisor is paused."""
    reset_count: int = 0
    """A change closes all connections."""

    def is_expired(self) -> bool:
        return read_clock() >= self.deadline
