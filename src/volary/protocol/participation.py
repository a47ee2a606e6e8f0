"""The K and f of a buffer, which follow the trainers that take part and not those that are merely enrolled.

A trainer takes part from its first acknowledged update until it is revoked. Invariant: under one roster, K and f never
fall, and f covers a tenth of the trainers that have taken part, including those of the buffer itself. Silence, a
partition or an outage therefore cannot lower them, and an audit counts the same trainers in the chain's records.
"""

from collections.abc import Collection

from msgspec import UNSET
from msgspec.structs import replace

from volary.protocol.chain import Seal
from volary.protocol.roster import Parameters, Role, Roster

TRAINERS_PER_BYZANTINE_TRAINER = 10
BUFFER_SIZE_PER_BYZANTINE_TRAINER = 4


def select_parameters(roster: Roster, started_ids: Collection[str]) -> Parameters:
    """Return the parameters in force once the members in `started_ids` have sent an update."""
    parameters = roster.parameters
    if parameters.minimum is UNSET:
        return parameters
    count = sum(trainer in started_ids for trainer in roster.select_members(Role.TRAINER))
    required_count = max(count // TRAINERS_PER_BYZANTINE_TRAINER, int(count >= BUFFER_SIZE_PER_BYZANTINE_TRAINER))
    byzantine_count = min(max(required_count, parameters.minimum.max_byzantine_count), parameters.max_byzantine_count)
    buffer_size = parameters.minimum.buffer_size
    if byzantine_count > parameters.minimum.max_byzantine_count:
        buffer_size = max(buffer_size, BUFFER_SIZE_PER_BYZANTINE_TRAINER * byzantine_count)
    buffer_size = min(buffer_size, parameters.buffer_size)
    return replace(parameters, buffer_size=buffer_size, max_byzantine_count=byzantine_count, minimum=UNSET)


def find_seal_errors(seal: Seal, roster: Roster, started_ids: Collection[str]) -> list[str]:
    """Compare `seal` with its roster. `started_ids` may be incomplete, so a higher K or f is accepted."""
    lowest, errors = select_parameters(roster, started_ids), []
    for name in ("buffer_size", "max_byzantine_count", "max_staleness", "rule"):
        sealed, low, high = (getattr(item, name) for item in (seal, lowest, roster.parameters))
        if not low <= sealed <= high:
            expected = low if low == high else f"{low} to {high}"
            errors.append(f"{name} is {sealed}, but roster {roster.number} sets {expected}")
    if not errors and seal.buffer_size <= 2 * seal.max_byzantine_count:
        errors.append(f"buffer_size is {seal.buffer_size}, expected more than twice {seal.max_byzantine_count}")
    return errors
