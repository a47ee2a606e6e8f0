"""What a scenario and its seed determine: the roster, each bank's link, each trainer's period, and the attackers."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from volary.identity.roster import derive_parameters
from volary.protocol.errors import InputError
from volary.protocol.roster import Parameters, get_bank
from volary.testbed.attacks import select_attackers
from volary.testbed.scenario.spec import PeriodRange, Scenario

_MIN_TRAINERS_PER_BANK, _MAX_TRAINERS_PER_BANK = 2, 6
_SLOW_BANK_SHARE = 0.2
_MIN_SLOW_BANK_COUNT = 4
_ROSTER_STREAM, _PERIOD_STREAM, _LINK_STREAM = range(100, 103)


@dataclass(frozen=True)
class Topology:
    trainers_by_bank: dict[str, list[str]]
    link_rates: dict[str, float | None]
    """Mbit/s by bank; None without shaping."""
    work_periods: dict[str, float]
    """Seconds by trainer."""
    slow_banks: list[str]
    """The banks with the longest work periods. Synthetic data has its rare patterns only there."""
    attackers: list[str]
    """Chosen for every attack, `none` included, so that runs with the same seed are paired."""
    parameters: Parameters

    @property
    def trainer_ids(self) -> list[str]:
        return [trainer_id for trainer_ids in self.trainers_by_bank.values() for trainer_id in trainer_ids]


def create_topology(scenario: Scenario, trainer_ids: Sequence[str] | None = None) -> Topology:
    """`trainer_ids` replaces the scenario's bank and trainer counts."""
    trainer_ids = trainer_ids or _create_trainer_ids(scenario)
    trainers_by_bank: dict[str, list[str]] = {}
    for trainer_id in trainer_ids:
        trainers_by_bank.setdefault(get_bank(trainer_id), []).append(trainer_id)
    banks_by_period = _shuffle(list(trainers_by_bank), scenario.seed, _PERIOD_STREAM)
    trainers_by_period = [trainer_id for bank in banks_by_period for trainer_id in trainers_by_bank[bank]]
    periods = _compute_periods(scenario.work.periods, len(trainer_ids))
    slow_bank_count = max(_MIN_SLOW_BANK_COUNT, round(_SLOW_BANK_SHARE * len(trainers_by_bank)))
    attack = scenario.attack
    attacker_count = max(int(attack.share > 0), math.floor(attack.share * len(trainer_ids) + 1e-9))
    return Topology(
        trainers_by_bank=trainers_by_bank,
        link_rates=_assign_link_rates(scenario, list(trainers_by_bank)),
        work_periods=dict(zip(trainers_by_period, periods, strict=True)),
        slow_banks=banks_by_period[-slow_bank_count:],
        attackers=select_attackers(trainer_ids, attacker_count, attack.placement, scenario.seed),
        parameters=_resolve_parameters(scenario, [len(trainers) for trainers in trainers_by_bank.values()]),
    )


def _shuffle(names: Sequence[str], seed: int, stream: int) -> list[str]:
    return [names[index] for index in np.random.default_rng([seed, stream]).permutation(len(names))]


def _create_trainer_ids(scenario: Scenario) -> list[str]:
    """Draw 2 to 6 trainers per bank, or as near to that range as the two counts allow."""
    bank_count, trainer_count = scenario.banks.count, scenario.banks.trainer_count
    minimum = min(_MIN_TRAINERS_PER_BANK, trainer_count // bank_count)
    maximum = max(_MAX_TRAINERS_PER_BANK, math.ceil(trainer_count / bank_count))
    rng = np.random.default_rng([scenario.seed, _ROSTER_STREAM])
    extra_count = trainer_count - minimum * bank_count
    counts = minimum + rng.multivariate_hypergeometric([maximum - minimum] * bank_count, extra_count)
    width = len(str(bank_count))
    return [
        f"bank-{bank:0{width}}/trainer-{index + 1}" for bank, count in enumerate(counts, 1) for index in range(count)
    ]


def _compute_periods(ranges: Sequence[PeriodRange], trainer_count: int) -> list[float]:
    ends = np.rint(np.cumsum([period.share for period in ranges]) * trainer_count).astype(int)
    return sorted(
        float(seconds)
        for period, count in zip(ranges, np.diff(ends, prepend=0), strict=True)
        for seconds in np.geomspace(period.min_seconds, period.max_seconds, count)
    )


def _assign_link_rates(scenario: Scenario, banks: Sequence[str]) -> dict[str, float | None]:
    if scenario.links is None:
        return dict.fromkeys(banks)
    rates = np.geomspace(scenario.links.min_mbps, scenario.links.max_mbps, len(banks)).tolist()
    return dict(zip(_shuffle(banks, scenario.seed, _LINK_STREAM), rates, strict=True))


def _resolve_parameters(scenario: Scenario, bank_sizes: Sequence[int]) -> Parameters:
    trainer_count = sum(bank_sizes)
    defaults = derive_parameters(trainer_count)
    parameters = msgspec.structs.replace(
        defaults,
        max_trainers_per_bank=max(defaults.max_trainers_per_bank, *bank_sizes),
        **msgspec.to_builtins(scenario.parameters),
    )
    if not 2 * parameters.max_byzantine_count < parameters.buffer_size <= trainer_count:
        raise InputError(
            f"`parameters.buffer_size` is {parameters.buffer_size}, expected more than twice"
            f" `parameters.max_byzantine_count` = {parameters.max_byzantine_count}"
            f" and at most the number of trainers, {trainer_count}"
        )
    return parameters
