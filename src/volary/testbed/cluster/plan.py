"""The file that tells a trainer process of the test bed what to do besides its ordinary configuration."""

from pathlib import Path

from volary.configuration import Section


class AttackPlan(Section, frozen=True, kw_only=True):
    name: str
    index: int
    count: int
    coalition_size: int
    is_in_every_buffer: bool
    target_pattern: int | None = None
    start: float = 0.0


class TrainerPlan(Section, frozen=True, kw_only=True):
    member_id: str
    output_directory: Path
    seed: int
    index: int
    work_period_seconds: float
    step_count: int
    duration_seconds: float
    late_pattern_seconds: float | None = None
    is_evaluating: bool = True
    attack: AttackPlan | None = None
