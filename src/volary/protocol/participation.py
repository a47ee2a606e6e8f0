"""The K and f of a buffer, which follow the trainers that take part and not those that are merely enrolled.

Invariant: f covers a tenth of every enrolment with a trainer that can be merged. An enrolment is the trainers of
several banks that one roster change has added, or else a single trainer. It counts in full from the first update of
any of its trainers, unless it would raise K beyond what the started trainers can fill even if f of them leave. Until
then it *waits*: its updates are rejected, and the others continue. So its compromised trainers gain nothing by starting
first, and cannot stop the commits by leaving. A trainer that stops still counts, so an outage cannot lower f.
"""

from collections.abc import Collection
from typing import NamedTuple

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from volary.protocol.chain import ENROLMENT_ID_PREFIX, Seal
from volary.protocol.roster import Parameters, Role, Roster

TRAINERS_PER_BYZANTINE_TRAINER = 10
BUFFER_SIZE_PER_BYZANTINE_TRAINER = 4


class WaitingEnrolment(msgspec.Struct, frozen=True):
    position: int
    """In `Roster.enrolments`."""
    trainer_count: int
    started_count: int
    missing_count: int
    """It takes part once this many more trainers have started."""


class Participation(NamedTuple):
    parameters: Parameters
    waiting: tuple[WaitingEnrolment, ...] = ()

    @property
    def waiting_indices(self) -> tuple[int, ...]:
        return tuple(item.position for item in self.waiting)

    @property
    def waiting_ids(self) -> tuple[str, ...]:
        """For `Seal.deferred_ids`."""
        return tuple(f"{ENROLMENT_ID_PREFIX}{index}" for index in self.waiting_indices)


class _StartedEnrolment(NamedTuple):
    position: int
    trainer_count: int
    started_count: int


def select_participation(
    roster: Roster, started_ids: Collection[str], sealed_byzantine_count: int = 0
) -> Participation:
    """Return what is in force once the members in `started_ids` have sent an update.

    `sealed_byzantine_count` is the f of the newest seal. Enrolments need no margin to keep it, so trainers that start
    later cannot displace one that takes part and fills its buffer.
    """
    if roster.parameters.minimum is UNSET:
        return Participation(roster.parameters)
    started_count, waiting = _count_started_trainers(roster, started_ids)
    covered_count = started_count

    def count_missing_trainers(item: _StartedEnrolment, kept_byzantine_count: int = 0) -> int:
        current, raised = (_scale_parameters(roster, covered_count + size) for size in (0, item.trainer_count))
        # The margin keeps commits going. If the others cannot fill a buffer either, there are none to keep.
        needs_margin = started_count >= current.buffer_size and current.max_byzantine_count >= kept_byzantine_count
        margin = raised.max_byzantine_count if needs_margin else 0
        required_count = min(raised.buffer_size + margin, started_count + item.trainer_count)
        return 0 if raised == current else max(0, required_count - started_count - item.started_count)

    # An enrolment that takes part can supply the trainers that an earlier one lacks.
    while admitted := next(
        (item for kept in (0, sealed_byzantine_count) for item in waiting if not count_missing_trainers(item, kept)),
        None,
    ):
        waiting.remove(admitted)
        covered_count, started_count = covered_count + admitted.trainer_count, started_count + admitted.started_count
    return Participation(
        _scale_parameters(roster, covered_count),
        tuple(WaitingEnrolment(*item, count_missing_trainers(item, sealed_byzantine_count)) for item in waiting),
    )


def is_trainer_waiting(trainer: str, roster: Roster, waiting_indices: Collection[int]) -> bool:
    return bool(waiting_indices) and any(
        index in waiting_indices and trainer in trainers for index, trainers in enumerate(roster.enrolments or ())
    )


def _count_started_trainers(roster: Roster, started_ids: Collection[str]) -> tuple[int, list[_StartedEnrolment]]:
    """Return the number of those that are in none of `roster.enrolments`, and the enrolments that have any."""
    trainers = roster.select_members(Role.TRAINER).keys()
    started, enrolments = {trainer for trainer in trainers if trainer in started_ids}, []
    for index, enrolled in enumerate(roster.enrolments or ()):
        if count := len(started & enrolled):
            enrolments.append(_StartedEnrolment(index, len(trainers & enrolled), count))
            started -= enrolled
    return len(started), enrolments


def _scale_parameters(roster: Roster, count: int) -> Parameters:
    """Return the K and f that cover `count` trainers, between the roster's minimum and its own values."""
    parameters = roster.parameters
    if parameters.minimum is UNSET:
        return parameters
    required_count = max(count // TRAINERS_PER_BYZANTINE_TRAINER, int(count >= BUFFER_SIZE_PER_BYZANTINE_TRAINER))
    byzantine_count = min(max(required_count, parameters.minimum.max_byzantine_count), parameters.max_byzantine_count)
    buffer_size = parameters.minimum.buffer_size
    if byzantine_count > parameters.minimum.max_byzantine_count:
        buffer_size = max(buffer_size, BUFFER_SIZE_PER_BYZANTINE_TRAINER * byzantine_count)
    buffer_size = min(buffer_size, parameters.buffer_size)
    return replace(parameters, buffer_size=buffer_size, max_byzantine_count=byzantine_count, minimum=UNSET)


def find_seal_errors(seal: Seal, roster: Roster, started_ids: Collection[str]) -> list[str]:
    """Compare `seal` with its roster. `started_ids` may be incomplete, so a higher K or f is accepted."""
    lowest, errors = roster.parameters, []
    if roster.parameters.minimum is not UNSET:
        count, enrolments = _count_started_trainers(roster, started_ids)
        count += sum(item.trainer_count for item in enrolments if item.position not in seal.waiting_enrolments)
        lowest = _scale_parameters(roster, count)
    if seal.rollback and seal.version == roster.epoch_number:  # It merges nothing, and follows skipped numbers.
        seal = replace(seal, max_staleness=roster.parameters.max_staleness)
    for name in ("buffer_size", "max_byzantine_count", "max_staleness", "rule"):
        sealed, low, high = (getattr(item, name) for item in (seal, lowest, roster.parameters))
        if not low <= sealed <= high:
            expected = low if low == high else f"{low} to {high}"
            errors.append(f"{name} is {sealed}, but roster {roster.number} sets {expected}")
    if not errors and seal.buffer_size <= 2 * seal.max_byzantine_count:
        errors.append(f"buffer_size is {seal.buffer_size}, expected more than twice {seal.max_byzantine_count}")
    return errors
