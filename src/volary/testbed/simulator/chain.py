"""The store's side of a simulation: seals each scheduled buffer, runs the step and applies its delta."""

import pkgutil
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np

from volary.aggregation.step import RULE_VERSION, StepInput, StepResult
from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import apply_delta
from volary.protocol.chain import Manifest, MergedUpdate, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.roster import Member, Role, Roster
from volary.protocol.update import BufferEntry
from volary.store.commit.pacing import MAX_BUDGET_SECONDS
from volary.testbed.simulator.settings import DENSE_FEDBUFF, SimulationSettings

StepFunction: TypeAlias = Callable[[StepInput], StepResult]


@dataclass(frozen=True)
class BufferedUpdate:
    entry: BufferEntry
    content: bytes | FloatArray
    """The payload, or the dense update for `dense_fedbuff`."""


class SimulatedChain:
    """Changes `model` in place."""

    def __init__(
        self, settings: SimulationSettings, layout: Layout, model: FloatArray, step_function: StepFunction | None
    ) -> None:
        self._settings, self._layout, self._model = settings, layout, model
        self._step_function: StepFunction = step_function or pkgutil.resolve_name(settings.step_function)
        members = dict.fromkeys(settings.get_trainer_ids(), Member(Role.TRAINER, ()))
        self._roster = Roster(0, None, settings.derive_parameters(), members)
        self._roster_hash = compute_hash(encode_object(self._roster))
        self._record = VersionRecord()
        self._manifest = Manifest(0, None, compute_hash(b""), compute_hash(encode_object(self._record)))

    def commit_version(self, version: int, seal_time: float, updates: Sequence[BufferedUpdate]) -> VersionRecord:
        if self._settings.rule == DENSE_FEDBUFF:
            return self._merge_dense_updates(version, updates)
        inputs = StepInput(
            layout=self._layout,
            parent_hash=compute_hash(encode_object(self._manifest)),
            parent=self._manifest,
            parent_record=self._record,
            seal=self._create_seal(version, seal_time),
            roster=self._roster,
            entries=[update.entry for update in updates],
            payloads={update.entry.update_id: bytes(update.content) for update in updates},
        )
        result = self._step_function(inputs)
        apply_delta(self._layout, self._model, result.delta)
        self._manifest = decode_object(result.manifest, Manifest)
        self._record = decode_object(result.record, VersionRecord)
        return self._record

    def _create_seal(self, version: int, seal_time: float) -> Seal:
        parameters = self._roster.parameters
        elapsed_seconds = seal_time - (self._manifest.seal.time if self._manifest.seal else 0.0)
        return Seal(
            version=version,
            cut=version,
            seed=np.random.default_rng([self._settings.seed, version, 2]).bytes(32),
            delta_byte_budget=int(parameters.downlink_bytes_per_second * min(elapsed_seconds, MAX_BUDGET_SECONDS)),
            roster_hash=self._roster_hash,
            buffer_size=parameters.buffer_size,
            max_byzantine_count=parameters.max_byzantine_count,
            max_staleness=parameters.max_staleness,
            rule=parameters.rule,
            rule_version=RULE_VERSION,
            time=seal_time,
        )

    def _merge_dense_updates(self, version: int, updates: Sequence[BufferedUpdate]) -> VersionRecord:
        """FedBuff: the mean of the updates, each divided by sqrt(1 + staleness), times the server's learning rate."""
        merged = []
        for update in updates:
            entry = update.entry
            weight = (version - entry.base_version) ** -0.5
            with np.errstate(over="ignore", invalid="ignore"):
                factor = np.float32(weight * self._settings.server_learning_rate / len(updates))
                self._model += factor * np.asarray(update.content, np.float32)
            merged.append(MergedUpdate(entry.update_id, entry.trainer, entry.base_version, weight))
        return VersionRecord(tuple(merged))
