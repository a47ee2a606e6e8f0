"""A layout with several slices, and a step whose participants are threads."""

import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from volary.aggregation.step import run_step
from volary.codec.layout import Layout
from volary.codec.slicing import split_payload
from volary.codec.sparse import encode_update
from volary.protocol.errors import RefusalError

SLICED_LAYOUT = Layout(
    [
        ("table", (230_000, 8)),
        ("empty", (0, 3)),
        ("small.weight", (50, 41)),
        ("large.weight", (401, 500)),
        ("large.bias", (401,)),
        ("norm.running_mean", (40_000,)),
        ("narrow.weight", (2000, 5, 7)),
        ("scalar", ()),
    ]
)
"""Four slices. `large.weight` spans three, and `narrow.weight` two."""
SPARSE_LAYOUTS = [
    Layout(
        [
            ("first", (row_count, 7)),
            ("bias", (5,)),
            ("second", (4683, 7)),
            ("weight", (201, 170)),
            ("unused", (999, 3)),
            ("table:state", (300, 2)),
        ]
    )
    for row_count in (20_001, 300_001)
]
"""With one slice and with four. The last block of `second` has 13 values."""


def generate_sparse_payload(layout, rng):
    """An update of a few rows of each table, some of which most updates share, and of all other tensors."""
    values = np.zeros(layout.size, np.float32)
    for name, tensor in layout.split(values).items():
        if name in ("first", "second"):
            rows = [*rng.integers(len(tensor), size=40), *rng.integers(-3, 3, size=4)]
            tensor[rows] = rng.choice([-0.01, 0.01, 0.3], (len(rows), 1)) * rng.integers(0, 2, tensor[rows].shape)
        elif name != "unused":
            tensor[:] = 1e-3 * rng.standard_normal(tensor.shape) * (rng.random(tensor.shape) < 0.05)
    return encode_update(layout, values)


class ExchangeLog:
    """What the participants of one step sent and received, by call."""

    def __init__(self, participant_count):
        self.barrier = threading.Barrier(participant_count, timeout=600)
        self.partials, self.combined = {}, []


class ThreadExchange:
    def __init__(self, log, held_slices, is_combining):
        self.held_slices, self._log, self._is_combining, self._call_count = held_slices, log, is_combining, 0

    def combine_partials(self, partials, combine, is_last):
        call, self._call_count = self._call_count, self._call_count + 1
        assert sorted(partials) == sorted(self.held_slices)
        all_partials = self._log.partials.setdefault(call, {})
        for index, partial in partials.items():
            assert all_partials.setdefault(index, partial) == partial, f"holders of slice {index} differ in call {call}"
        self._log.barrier.wait()
        if self._is_combining:
            self._log.combined.append(combine([all_partials[index] for index in range(len(all_partials))]))
        self._log.barrier.wait()
        return self._log.combined[call]


class ReplayExchange:
    """A participant that runs after the others, and must send what the log has."""

    def __init__(self, log, held_slices):
        self.held_slices, self._log, self.call_count = held_slices, log, 0

    def combine_partials(self, partials, combine, is_last):
        assert partials == {index: self._log.partials[self.call_count][index] for index in self.held_slices}
        self.call_count += 1
        return self._log.combined[self.call_count - 1]


def retain_pieces(inputs, held_slices, whole_ids=()):
    """Return `inputs` with only the pieces of `held_slices`. A payload that does not split stays whole."""

    def select_pieces(payload):
        try:
            pieces = split_payload(inputs.layout, payload)
        except RefusalError:
            return payload
        return {index: pieces[index] for index in held_slices}

    payloads = {name: data if name in whole_ids else select_pieces(data) for name, data in inputs.payloads.items()}
    return dataclasses.replace(inputs, payloads=payloads)


def run_participants(participants):
    """Each is (inputs, held_slices, thread_count), and the first combines. Return their results and the log."""
    log = ExchangeLog(len(participants))

    def run_participant(index):
        inputs, held_slices, thread_count = participants[index]
        try:
            return run_step(inputs, thread_count, exchange=ThreadExchange(log, held_slices, index == 0))
        except threading.BrokenBarrierError:
            return None
        except BaseException:
            log.barrier.abort()
            raise

    with ThreadPoolExecutor(len(participants)) as executor:
        return list(executor.map(run_participant, range(len(participants)))), log
