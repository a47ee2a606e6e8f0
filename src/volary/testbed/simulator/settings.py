"""Every input of a simulation. Runs with equal seeds share their data, first model, work periods and batches."""

from typing import Annotated, Literal

import msgspec

from volary.configuration import Section
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.training.optimizer import DEFAULT_SHARED_MOMENT_SHARE, DEFAULT_STEP_COUNT, OptimizerConfig
from volary.fraud.training.update import CorrectionShare
from volary.identity.roster import derive_parameters
from volary.protocol.encoding import Count, PositiveCount
from volary.protocol.roster import Parameters
from volary.testbed.attacks import Placement
from volary.testbed.data.streams import Consortium
from volary.testbed.models import REFERENCE_MODEL, ModelSettings
from volary.trainer.submit_interval import MIN_INTERVAL_SECONDS

Positive = Annotated[float, msgspec.Meta(gt=0)]
Share = Annotated[float, msgspec.Meta(ge=0, le=1)]

CENTRAL = "central"


class SimulationSettings(Section, frozen=True, kw_only=True):
    seed: Count = 0
    data: str = "clusters"
    """A generator's name, or the path of a Parquet file of the ULB data set."""
    bank_count: PositiveCount = 25
    trainers_per_bank: PositiveCount = 4
    mean_record_count: PositiveCount = 20_000
    stream: Consortium | None = None
    """If set, a trainer has 1 to 40 million records instead of `mean_record_count`, and some banks are unusual."""
    are_record_counts_declared: bool = True
    """In the roster. `volary consortium add` declares none unless it is given one."""
    late_pattern_seconds: Positive | None = None
    """When a new pattern appears at ten banks. The central model has it from the start."""
    model: str = REFERENCE_MODEL
    """`reference`, `mlp`, `residual`, `gru` or `module:factory`."""
    parameter_count: PositiveCount = 100_000
    batch_size: PositiveCount = OptimizerConfig().batch_size
    optimizer: Literal["sgd", "adam"] = "sgd"
    learning_rate: Positive | None = None
    shared_moment_share: Share = DEFAULT_SHARED_MOMENT_SHARE
    drift_correction_share: CorrectionShare = OptimizerConfig().drift_correction_share
    is_evaluating: bool = False
    """Trainers hold records out, score versions on them, and train against triggers and memorization.

    It doubles the CPU time, so turn it on only for the trigger attacks (journal/backdoor.md) and for few frauds.
    """
    batch_seed: Count = 0
    """Changes only the batches. Runs that differ in it alone show the noise of a comparison."""
    local_step_count: PositiveCount = DEFAULT_STEP_COUNT
    steps_per_second: Positive | None = None
    """If set, every trainer computes at this rate, so its period and not `local_step_count` sets its steps."""
    min_submit_interval_seconds: Positive | None = MIN_INTERVAL_SECONDS
    """None is the SDK's default, which is shorter in the first versions. 20 is that of a dense model of 50M values."""
    fast_transfer_seconds: Positive = 0.5
    slow_transfer_seconds: Positive = 5.0
    """One update up or one delta down. The default is a dense model of 50M parameters at 2 Mbps."""
    step_seconds: Positive = 1.0
    """From a seal to its commit."""
    is_synchronizing: bool = True
    """False omits the loop's calls of `synchronize()`, so that work stays on its first version until its submit."""

    duration_seconds: Positive = 1500.0
    slow_bank_share: Share = 0.25
    """Trainers of slow banks have work periods of 1 to 15 minutes; the others, 20 to 30 seconds."""
    arrival_rate_factor: Positive = 1.0
    """Every trainer works this many times as fast after the first quarter of the run."""
    mean_uptime_seconds: Positive | None = None
    """Between two crashes of one trainer, which lose its work, residual and optimizer state. None: no crashes."""
    restart_seconds: Positive = 20.0

    rule: str = "default"
    """A rule of the step, or `central` (one model on the pooled data)."""
    step_function: str = "volary.aggregation.step:run_step"
    buffer_size: PositiveCount | None = None
    """None: the roster's default; likewise for the next two."""
    max_byzantine_count: Count | None = None
    downlink_bytes_per_second: PositiveCount | None = None

    attack: str = "none"
    attacker_share: Share = 0.0
    """Attackers as a share of the buffer size. With `attack` = "none" they keep their schedule and are honest."""
    attack_start: Share = 0.0
    """The attackers are honest in this first share of the run."""
    placement: Placement = Placement.EVERY_BUFFER
    are_attackers_largest: bool = False
    """The attackers are the fast trainers with the most records, whatever their banks."""
    burst_period_seconds: Positive = 250.0
    """Only for `placement` = "bursts". The first burst follows half a period."""
    are_attackers_removed: bool = False
    """Drop the attackers' updates before the step, as a perfect filter would."""
    is_omniscient: bool = False
    """Attackers read the honest updates of the buffer, as a colluding aggregator could, instead of their own."""
    target_holder_count: Count | None = None
    """If set, only this many honest trainers keep their records of the backdoor's target pattern."""

    checkpoint_count: PositiveCount = 40
    """Evenly spaced evaluations, besides early ones and the reported windows. A version is evaluated at most once."""

    def create_model_settings(self, schema: FeatureSchema) -> ModelSettings:
        optimizer = OptimizerConfig(
            name=self.optimizer,
            learning_rate=self.learning_rate,
            batch_size=self.batch_size,
            shared_moment_share=self.shared_moment_share,
            drift_correction_share=self.drift_correction_share,
        )
        return ModelSettings(
            name=self.model,
            schema=schema,
            parameter_count=self.parameter_count,
            seed=self.seed,
            optimizer=optimizer,
        )

    def get_trainer_ids(self) -> list[str]:
        return [
            f"bank{bank:03}/trainer{trainer}"
            for bank in range(self.bank_count)
            for trainer in range(self.trainers_per_bank)
        ]

    def count_local_steps(self, work_period_seconds: float) -> int:
        if self.steps_per_second is None:
            return self.local_step_count
        return max(1, round(self.steps_per_second * work_period_seconds))

    def get_slow_banks(self) -> range:
        return range(self.bank_count - round(self.slow_bank_share * self.bank_count), self.bank_count)

    def derive_parameters(self) -> Parameters:
        overrides = {
            name: getattr(self, name)
            for name in ("buffer_size", "max_byzantine_count", "downlink_bytes_per_second", "rule")
            if getattr(self, name) is not None
        }
        return msgspec.structs.replace(derive_parameters(self.bank_count * self.trainers_per_bank), **overrides)
