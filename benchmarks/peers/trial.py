"""A trial is one system with one set of settings. A trial file has one per line: `SYSTEM key=value ...`."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from volary.configuration import Section
from volary.protocol.encoding import PositiveCount
from volary.protocol.errors import InputError
from volary.testbed.reporting.report import CurvePoint, find_time_to_target
from volary.testbed.scenario.spec import Scenario

Positive = Annotated[float, msgspec.Meta(gt=0)]
Share = Annotated[float, msgspec.Meta(ge=0, le=1)]


class Trial(Section, frozen=True, kw_only=True, tag_field="system"):
    attack: str = "none"
    duration_seconds: Positive | None = None
    """None: the scenario's."""

    @property
    def system(self):
        return self.__struct_config__.tag

    def adapt_scenario(self, scenario, seed):
        """Without an attack no trainer gets an attacker's pace."""
        attack = replace(scenario.attack, name=self.attack, share=scenario.attack.share * (self.attack != "none"))
        duration_seconds = self.duration_seconds or scenario.duration_seconds
        return replace(scenario, seed=seed, attack=attack, duration_seconds=duration_seconds)


class VolaryTrial(Trial, frozen=True, kw_only=True, tag="volary"):
    """Volary runs with its defaults."""


class PeerTrial(Trial, frozen=True, kw_only=True):
    learning_rate: Positive | None = None
    """Of local SGD. None: the scenario's."""
    server_learning_rate: Positive = 1.0
    """A version adds this multiple of the mean update."""
    work_factor: Positive = 1.0
    """Work periods per update. A trainer's steps per second stay the same."""
    max_work_seconds: Positive | None = None
    """A slower trainer sends partial work after this time."""
    max_cycle_seconds: Positive | None = None
    """Selects the trainers that can download, work and upload within this time. None: all."""
    max_trainers_per_bank: PositiveCount | None = None
    is_no_op: bool = False
    """Trainers skip local work, to measure throughput."""


class FlowerTrial(PeerTrial, frozen=True, kw_only=True, tag="flower"):
    client_fraction: Share = 1.0
    round_timeout_seconds: Positive | None = None
    server_momentum: Share = 0.0
    rule: Literal["mean", "multi_krum", "trimmed_mean", "median"] = "mean"
    byzantine_share: Share = 0.2
    """Of a round's updates: the share that Multi-Krum drops, or that the trimmed mean cuts at each end."""


class AppflTrial(PeerTrial, frozen=True, kw_only=True, tag="appfl"):
    buffer_size: PositiveCount = 10
    staleness_exponent: Share = 0.5
    is_compressed: bool = False
    """APPFL's lossless upload compression."""


AnyTrial = VolaryTrial | FlowerTrial | AppflTrial


class RunRequest(msgspec.Struct, frozen=True, kw_only=True):
    scenario: Scenario
    trial: FlowerTrial | AppflTrial
    output_directory: str
    baselines_path: str
    """Caches the baselines of this scenario and seed."""


class Result(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    trial: AnyTrial
    seed: int
    duration_seconds: float
    trainer_count: int
    """Trainers that took part."""
    target_auprc: float | None
    curve: list[CurvePoint]
    updates_per_second: float
    cpu_seconds: float

    @property
    def seconds_to_target(self):
        return self.target_auprc and find_time_to_target(self.curve, self.target_auprc)

    @property
    def seconds_to_first_crossing(self):
        crossings = (point.seconds for point in self.curve if point.auprc >= self.target_auprc)
        return self.target_auprc and next(crossings, None)


def read_trials(path: Path):
    trials = []
    for line_number, line in enumerate(path.read_text().splitlines(), 1):
        if words := line.partition("#")[0].split():
            settings = {"system": words[0]} | dict(word.partition("=")[::2] for word in words[1:])
            try:
                trials.append(msgspec.convert(settings, AnyTrial, strict=False))
            except msgspec.ValidationError as error:
                raise InputError(f"{path}:{line_number}: {error}") from error
    return trials


def format_trial(trial):
    """Return the line of a trial file."""
    settings = msgspec.to_builtins(trial)
    return " ".join([settings.pop("system"), *(f"{key}={str(value).lower()}" for key, value in settings.items())])
