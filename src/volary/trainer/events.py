"""What a trainer sent and received, as reported to its observer."""

from collections.abc import Callable
from typing import TypeAlias

import msgspec

from volary.protocol.errors import Reason
from volary.protocol.messages import UpdateState


class _Event(msgspec.Struct, frozen=True, tag_field="event"):
    pass


class SubmitEvent(_Event, frozen=True, tag="submit"):
    """The update is durable in the outbox and about to be sent. Repeated after a restart."""

    update_id: str
    sequence: int
    base_version: int
    payload_size: int


class AcknowledgementEvent(_Event, frozen=True, tag="ack"):
    update_id: str
    sequence: int
    base_version: int
    epoch: int


class RefusalEvent(_Event, frozen=True, tag="refusal"):
    update_id: str
    reason: Reason


class OutcomeEvent(_Event, frozen=True, tag="outcome"):
    update_id: str
    state: UpdateState
    version: int | None
    weight: float | None
    reason: str | None
    scale: float | None = None


class ReadEvent(_Event, frozen=True, tag="read"):
    """A new head was verified and saved."""

    version: int
    hash: str
    epoch: int


class AppliedEvent(_Event, frozen=True, tag="applied"):
    """The SDK's copy of the model reached this version."""

    version: int
    hash: str


Event: TypeAlias = SubmitEvent | AcknowledgementEvent | RefusalEvent | OutcomeEvent | ReadEvent | AppliedEvent
Observer: TypeAlias = Callable[[Event], None]
"""Called on the trainer's background thread, in order. It must not block."""
