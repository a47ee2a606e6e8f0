"""Decides when this trainer answers the store's request for partial work.

If every idle trainer answered at once, their work periods would align and the next buffer would starve too.
After random delays, the commit ends the request when about as many have answered as were missing.
"""

import asyncio
import contextlib

from volary.codec.sparse import DEFAULT_DENSITY
from volary.protocol.roster import Role
from volary.retry import SYSTEM_RANDOM
from volary.trainer.shared import SharedState
from volary.trainer.submit_interval import REDUCED_DENSITY

MAX_DELAY_SECONDS = 16.0
SLOW_UPLOAD_SECONDS = 3.0
"""Six shorter uploads after the longest delay end within 45 s of the last commit.

A lower value would also match the uploads of a burst at the store, whose trainers would then cause the next burst.
"""
_MIN_FILL_SECONDS = 3.0
_MAX_UPDATES_PER_SECOND = 70
"""The buffer fills no faster if every trainer of the roster is up. At 1 Gbit/s replicas accept about 100 of 1 MB."""


def compute_max_delay(trainer_count: int, pending_count: int, buffer_size: int, upload_seconds: float) -> float:
    """Return the upper end of the delay. It is 0 if the buffer needs every trainer, or the upload needs that time."""
    if upload_seconds >= SLOW_UPLOAD_SECONDS:
        return 0.0
    spare_count = max(0, trainer_count - buffer_size)
    fill_delay = _MIN_FILL_SECONDS * spare_count / max(1, buffer_size - pending_count)
    rate_delay = (trainer_count - pending_count) / _MAX_UPDATES_PER_SECOND if spare_count else 0.0
    return min(MAX_DELAY_SECONDS, max(fill_delay, rate_delay))


def select_density(is_starving: bool, upload_seconds: float) -> float:
    """A slow bank sends smaller updates to a starving store, so that it can send them twice if a replica fails."""
    return REDUCED_DENSITY if is_starving and upload_seconds >= SLOW_UPLOAD_SECONDS else DEFAULT_DENSITY


async def follow_starvation(shared: SharedState) -> None:
    """Maintain `shared.is_work_requested`."""

    def is_starving() -> bool:
        return shared.head.response.is_starving

    while True:
        await shared.wait_until(is_starving)
        response, roster = shared.head.response, shared.client.roster
        trainer_count = 0 if roster is None else len(roster.select_members(Role.TRAINER))
        buffer_size = response.parameters.buffer_size
        if max_delay := compute_max_delay(trainer_count, response.pending_count, buffer_size, shared.upload_seconds):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SYSTEM_RANDOM.uniform(0, max_delay)):
                    await shared.wait_until(lambda: not is_starving())
        shared.is_work_requested = is_starving()
        shared.notify_change()
        await shared.wait_until(lambda: not is_starving())
        shared.is_work_requested = False
