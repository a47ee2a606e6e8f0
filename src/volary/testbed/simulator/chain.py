"""The chain of a simulation: seals a buffer, runs the step and applies its delta."""

import pkgutil
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np

from volary.aggregation.registry import RULE_VERSION
from volary.aggregation.step import StepInput, StepResult
from volary.client.download import NO_LOOKAHEAD, ScaledDelta, create_lookahead
from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import apply_delta
from volary.protocol.chain import Manifest, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.roster import Member, Role, Roster
from volary.protocol.update import BufferEntry
from volary.store.commit.pacing import compute_delta_byte_budget
from volary.testbed.simulator.settings import SimulationSettings

StepFunction: TypeAlias = Callable[[StepInput], StepResult]


@dataclass(frozen=True)
class BufferedUpdate:
    entry: BufferEntry
    payload: bytes
    rebased_version: int = 0


class CommittedVersion(NamedTuple):
    record: VersionRecord
    delta: bytes
    lookahead: ScaledDelta = NO_LOOKAHEAD


class SimulatedChain:
    """Changes `model` in place."""

    def __init__(
        self,
        settings: SimulationSettings,
        layout: Layout,
        model: FloatArray,
        record_counts: Sequence[int],
        step_function: StepFunction | None,
    ) -> None:
        self._settings, self._layout, self._model = settings, layout, model
        self._step_function: StepFunction = step_function or pkgutil.resolve_name(settings.step_function)
        members = {
            trainer_id: Member(Role.TRAINER, (), record_count=count if settings.are_record_counts_declared else None)
            for trainer_id, count in zip(settings.get_trainer_ids(), record_counts, strict=True)
        }
        self.roster = Roster(0, None, settings.derive_parameters(), members, requires_certificates=True)
        self._roster_hash = compute_hash(encode_object(self.roster))
        self._record, self._delta = VersionRecord(), b""
        self._manifest = Manifest(0, None, compute_hash(b""), compute_hash(encode_object(self._record)))

    def commit_version(self, version: int, seal_time: float, updates: Sequence[BufferedUpdate]) -> CommittedVersion:
        inputs = StepInput(
            layout=self._layout,
            parent_hash=compute_hash(encode_object(self._manifest)),
            parent=self._manifest,
            parent_record=self._record,
            seal=self._create_seal(version, seal_time),
            roster=self.roster,
            entries=[update.entry for update in updates],
            payloads={update.entry.update_id: update.payload for update in updates},
            parent_delta=self._delta,
            rebased_versions={update.entry.update_id: update.rebased_version for update in updates},
        )
        result = self._step_function(inputs)
        self._delta = result.delta
        apply_delta(self._layout, self._model, result.delta)
        self._manifest = decode_object(result.manifest, Manifest)
        self._record = decode_object(result.record, VersionRecord)
        return CommittedVersion(self._record, result.delta, create_lookahead(self._manifest, result.delta))

    def _create_seal(self, version: int, seal_time: float) -> Seal:
        parameters = self.roster.parameters
        elapsed_seconds = seal_time - (self._manifest.seal.time if self._manifest.seal else 0.0)
        return Seal(
            version=version,
            cut=version,
            seed=np.random.default_rng([self._settings.seed, version, 2]).bytes(32),
            delta_byte_budget=compute_delta_byte_budget(elapsed_seconds, parameters.downlink_bytes_per_second),
            roster_hash=self._roster_hash,
            buffer_size=parameters.buffer_size,
            max_byzantine_count=parameters.max_byzantine_count,
            max_staleness=parameters.max_staleness,
            rule=parameters.rule,
            rule_version=RULE_VERSION,
            time=seal_time,
        )
