"""Configuration of a trainer."""

from pathlib import Path
from typing import Annotated

import msgspec

from volary.client.relay import RelayConfig
from volary.configuration import ClientConfig
from volary.protocol.privacy import PrivacyPolicy

__all__ = ["RelayConfig", "TrainerConfig"]


class TrainerConfig(ClientConfig, frozen=True, kw_only=True):
    state_directory: Path
    """Holds the outbox, the newest signed head and a copy of the model. One process uses it at a time."""
    relay: RelayConfig | None = None
    """None: this trainer downloads everything itself."""
    timeout_seconds: Annotated[float, msgspec.Meta(gt=0)] = 60.0
    """A call that needs the store raises UnavailableError after it was unreachable for this long."""
    checkpoint_interval_seconds: Annotated[float, msgspec.Meta(ge=0)] = 120.0
    """After a crash, the downloads of at most this interval are repeated, except slow downloads of deltas."""
    min_submit_interval_seconds: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """`should_submit()` is true this long after an update, or later with a large roster or model, a slow link or a
    busy store. None: 5 s, and from 2 s during the first versions."""
    history_versions: Annotated[int, msgspec.Meta(ge=0)] = 512
    """A rollback by up to this many versions, or to a recent pin, needs no download. 0: keep no history on disk."""
    privacy: PrivacyPolicy | None = None
    """Record-level differential privacy; None takes the roster's policy, if it has one. It is off by default, since it
    costs over 2 points of AUPRC and trains only during the partitions' lifetimes. Turn it on if no single record may
    show in an update (journal/differential-privacy.md)."""
