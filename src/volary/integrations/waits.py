"""The last wait of a framework's loop. It ends also in an outage, and if the buffer never fills."""

import logging
from typing import Protocol

from volary.protocol.errors import UnavailableError
from volary.protocol.messages import Outcome

logger = logging.getLogger(__name__)

FLUSH_TIMEOUT_SECONDS = 120.0


class FlushableTrainer(Protocol):
    def submit(self) -> str | None: ...

    def flush(self, timeout: float | None = None) -> Outcome | None: ...


def finish_updates(trainer: FlushableTrainer, has_work: bool, timeout: float) -> Outcome | None:
    """Submit if `has_work`, and return the last outcome. Without one it warns; the next start sends what remains."""
    try:
        if has_work:
            trainer.submit()
        if (outcome := trainer.flush(timeout)) is not None:
            return outcome
        cause = f"after a wait of up to {timeout:g} s"
    except UnavailableError as error:
        cause = f"since the store is unavailable ({error})"
    logger.warning("no outcome of an update is known %s, so the model may hold no exact version", cause)
    return None
