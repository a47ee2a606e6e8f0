"""What an admin signs to change the pins or to roll back."""

import functools
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from volary.protocol.encoding import Count

MAX_ROLLBACK_DELAY = 1024
"""In versions, from the head that the admin saw to the rollback."""

_MAX_UNPINNED_VERSION_COUNT = 256


class PinList(msgspec.Struct, frozen=True, tag=True):
    """It succeeds any list of its epoch that has a lower `number`. No admin has signed the one with number 0.

    A command that has failed has also signed one, so several lists can have the same number.
    """

    epoch: int
    number: Count = 0
    pins: tuple[int, ...] = ()
    """Ascending. It includes those whose numbers a loss has withdrawn."""
    unpin_counts: tuple[tuple[int, int], ...] = ()
    """As in `Status`, in the order of the last unpin."""

    def create_successor(self, version: int, is_pinned: bool) -> "PinList":
        pins, counts = {*self.pins, version}, dict(self.unpin_counts)
        if not is_pinned:
            pins.remove(version)
            counts[version] = counts.pop(version, 0) + 1
        unpin_counts = tuple(counts.items())[-_MAX_UNPINNED_VERSION_COUNT:]
        return replace(self, number=self.number + 1, pins=tuple(sorted(pins)), unpin_counts=unpin_counts)

    def merge_changes(self, other: "PinList") -> "PinList":
        """Return the list with the changes of both, which have the same number. The order of merges has no effect."""
        own_counts, other_counts = dict(self.unpin_counts), dict(other.unpin_counts)
        pins = {*self.pins} & {*other.pins}
        pins.update(pin for pin in self.pins if own_counts.get(pin, 0) >= other_counts.get(pin, 0))
        pins.update(pin for pin in other.pins if other_counts.get(pin, 0) >= own_counts.get(pin, 0))
        counts = self.unpin_counts
        if counts != other.unpin_counts:
            counts = tuple(dict(sorted((*counts, *other.unpin_counts))).items())
        return replace(self, pins=tuple(sorted(pins)), unpin_counts=counts)

    def keep_pins(self, earlier: "PinList") -> "PinList":
        """Return this list with those pins of `earlier` that it provably lacks without an unpin.

        Each successor drops at most one entry of `unpin_counts`, and a version's count starts again after that.
        """
        if self.number - earlier.number >= _MAX_UNPINNED_VERSION_COUNT:
            return self
        counts = dict(self.unpin_counts)
        earlier_counts = dict(earlier.unpin_counts) if len(counts) < _MAX_UNPINNED_VERSION_COUNT else {}
        kept_pins = {pin for pin in earlier.pins if counts.get(pin, 0) <= earlier_counts.get(pin, 0)}
        return replace(self, pins=tuple(sorted({*self.pins, *kept_pins})))


def merge_pin_lists(pin_lists: Sequence[PinList]) -> PinList:
    """Return the list with the highest number, with the changes of all that have it and the pins of the others."""
    number = max(item.number for item in pin_lists)
    merged = functools.reduce(PinList.merge_changes, [item for item in pin_lists if item.number == number])
    return functools.reduce(PinList.keep_pins, [item for item in pin_lists if item.number < number], merged)


class RollbackApproval(msgspec.Struct, frozen=True, tag=True):
    """It permits the first rollback to `version` after `head_version`."""

    version: Count
    head_version: Count

    def is_valid_for(self, new_version: int) -> bool:
        return self.head_version < new_version <= self.head_version + MAX_ROLLBACK_DELAY
