"""The `[[faults]]` tables of a scenario."""

from typing import Annotated, Literal

import msgspec

from volary.configuration import Section
from volary.protocol.encoding import PositiveCount

Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e7)]


class FaultSpec(Section, frozen=True, kw_only=True):
    kind: Literal["kill"]
    target: Literal["replica", "aggregator", "trainer"]
    """The role from whose running nodes the seed draws `count`."""
    count: PositiveCount = 1
    at_seconds: Seconds
    duration_seconds: Seconds | None = None
    """Until the nodes are restarted. None: they stay down."""
