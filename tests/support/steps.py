"""Drives `run_step` over a chain of versions, without a store."""

import functools

import numpy as np

from volary.aggregation.registry import RULE_VERSION
from volary.aggregation.state import RuleState, decode_state, read_histories
from volary.aggregation.step import StepInput, run_step
from volary.aggregation.trust import compute_trusts
from volary.codec.sparse import apply_delta, encode_update
from volary.protocol.chain import Manifest, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.roster import Member, Parameters, Role, Roster
from volary.protocol.update import BufferEntry


def name_trainers(trainer_count, trainers_per_bank=1):
    return [f"bank{index // trainers_per_bank:04}/trainer{index % trainers_per_bank}" for index in range(trainer_count)]


class StepChain:
    def __init__(
        self, layout, trainers, byzantine_count, rule="default", delta_byte_budget=1_500_000, rule_version=RULE_VERSION
    ):
        self.rule_version = rule_version
        self.layout, self.trainers, self.delta_byte_budget = layout, trainers, delta_byte_budget
        parameters = Parameters(2 * byzantine_count + 1, byzantine_count, max_staleness=8, rule=rule)
        members = dict.fromkeys(trainers, Member(Role.TRAINER, ()))
        self.roster = Roster(0, None, parameters, members, requires_certificates=True)
        self.record, self.delta = VersionRecord(), b""
        self.manifest = Manifest(0, None, compute_hash(b"genesis"), compute_hash(encode_object(self.record)))
        self.model = np.zeros(layout.size, np.float32)

    def reset_state(self, elapsed_rounds):
        self.record = VersionRecord(rule_state=encode_object(RuleState(0, float(len(self.trainers)), elapsed_rounds)))

    def create_input(self, payloads, staleness=None):
        """`payloads` and `staleness` are by trainer index. An update's ID is its trainer's index in decimal."""
        version, parameters = self.manifest.version, self.roster.parameters
        seal = Seal(
            version=version + 1,
            cut=version + 1,
            seed=str(version).encode(),
            delta_byte_budget=self.delta_byte_budget,
            roster_hash=compute_hash(b"roster"),
            buffer_size=parameters.buffer_size,
            max_byzantine_count=parameters.max_byzantine_count,
            max_staleness=parameters.max_staleness,
            rule=parameters.rule,
            rule_version=self.rule_version,
            time=0.0,
        )
        entries = [
            BufferEntry(str(index), self.trainers[index], version - (staleness or {}).get(index, 0))
            for index in payloads
        ]
        parent_hash = compute_hash(encode_object(self.manifest))
        payloads_by_id = {str(index): payload for index, payload in payloads.items()}
        return StepInput(
            self.layout,
            parent_hash,
            self.manifest,
            self.record,
            seal,
            self.roster,
            entries,
            payloads_by_id,
            parent_delta=self.delta,
        )

    def commit_input(self, inputs):
        """Run the step, apply its delta, and return the delta as a dense vector."""
        result = run_step(inputs)
        self.manifest = decode_object(result.manifest, Manifest)
        self.record, self.delta = decode_object(result.record, VersionRecord), result.delta
        change = np.zeros_like(self.model)
        apply_delta(self.layout, change, result.delta)
        self.model += change
        return change

    def commit_updates(self, updates, staleness=None):
        """Like `commit_input`, for dense `updates` by trainer index."""
        return self.commit_input(self.create_input(self.encode_updates(updates), staleness))

    def encode_updates(self, updates):
        return {index: encode_update(self.layout, update) for index, update in updates.items()}

    def get_weights(self):
        return {int(update.update_id): update.weight for update in self.record.merged}

    def get_reasons(self):
        return {int(update.update_id): update.reason for update in self.record.rejected}

    def get_state(self):
        return decode_state(self.record.rule_state, len(self.trainers), self.roster.parameters.max_byzantine_count)

    def get_trusts(self):
        state = self.get_state()
        return compute_trusts(read_histories(state, self.trainers), state.elapsed_rounds)


Version7Chain = functools.partial(StepChain, rule_version=7)
