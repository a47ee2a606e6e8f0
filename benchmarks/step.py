"""Time `run_step`, and print one JSON line per model size, workload and buffer size.

The buffer holds copies of `--distinct-count` updates. Each step continues from the previous one's rule state.
With `--held-slice-count`, it also times each exchange of a worker that holds that many slices, and of a replica that
only combines. `critical_path_ms` is the step's latency without any transport. The step of scenarios/full_size.toml is
    --workloads reference --parameter-counts 50000000 --distinct-count 480 --held-slice-count 16 --thread-count 4
Run from the repository root with OPENBLAS_NUM_THREADS=1: python -m benchmarks.step
"""

import argparse
import json
import math
import resource
import time
from itertools import cycle, islice

import numpy as np

from benchmarks.kernels import DELTA_BYTE_BUDGET, generate_updates, measure_calls
from tests.support.slices import retain_pieces, run_participants
from tests.support.steps import StepChain, name_trainers
from volary.aggregation.registry import RULE_NAMES, RULE_VERSION, RULES
from volary.aggregation.step import run_step
from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count
from volary.codec.sparse import encode_update

WORKLOADS = ("reference", "trained", "uniform", "dense")
MATRIX_COUNT = 12
"""Of the `dense` workload. The others use the reference model, which is mostly an embedding table."""
DELTA_BYTE_BUDGETS = {"reference": 300_000}


def measure_step(layout, distinct_payloads, update_count, byte_budget, options):
    trainers = name_trainers(update_count * 5 // 2, 4)
    chain = StepChain(layout, trainers, update_count // 4, options.rule, byte_budget, options.rule_version)
    payloads = dict(enumerate(map(bytearray, islice(cycle(distinct_payloads), update_count))))
    for version in range(options.earlier_step_count + 1):
        first = version * update_count
        inputs = chain.create_input({(first + index) % len(trainers): data for index, data in payloads.items()})
        if version < options.earlier_step_count:
            chain.commit_input(inputs)
    del chain
    result, durations = measure_calls(lambda: run_step(inputs, options.thread_count), options.repeat_count)
    peak_megabytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000
    return {
        "update_count": update_count,
        "step_ms": durations,
        "payload_megabytes": sum(map(len, payloads.values())) // 10**6,
        "record_bytes": len(result.record),
        "process_peak_megabytes": peak_megabytes,
        **(measure_participants(inputs, result, options) if options.held_slice_count else {}),
    }


class TimedExchange:
    """A worker whose inputs are already there or, without slices, a replica whose workers' results are."""

    def __init__(self, log, held_slices):
        self.held_slices, self._log, self.times = held_slices, log, [time.perf_counter()]

    def combine_partials(self, _, combine, is_last):
        call = len(self.times) // 2
        self.times.append(time.perf_counter())
        combined = self._log.combined[call] if self.held_slices else combine(list(self._log.partials[call].values()))
        self.times.append(time.perf_counter())
        return combined


def measure_participants(inputs, expected, options):
    slice_count = get_slice_count(inputs.layout)
    _, log = run_participants([(inputs, range(slice_count), options.thread_count)])
    held_slices = range(0, slice_count, max(1, slice_count // options.held_slice_count))
    held_inputs = retain_pieces(inputs, held_slices)

    def run_participant(slices):
        """Return the milliseconds before the first exchange, in it, before the next one, and so on."""
        exchange = TimedExchange(log, slices)
        if run_step(held_inputs, options.thread_count, exchange=exchange) != expected:
            raise RuntimeError(f"the participant with slices {slices} has another result")
        return 1000 * np.diff([*exchange.times, time.perf_counter()])

    worker, replica = (
        np.median([run_participant(slices) for _ in range(options.repeat_count)], axis=0)
        for slices in (held_slices, ())
    )
    return {
        "critical_path_ms": round(np.maximum(worker, replica)[:-1].sum() + replica[-1], 1),
        "worker_ms": worker[:-1:2].round(1).tolist(),
        "replica_ms": replica[::2].round(1).tolist(),
        "combine_ms": replica[1::2].round(1).tolist(),
        "partial_kilobytes": [sum(map(len, partials.values())) // 1000 for partials in log.partials.values()],
        "combined_kilobytes": [len(combined) // 1000 for combined in log.combined],
    }


def encode_workload(workload, parameter_count, count):
    if workload == "dense":
        width, rng = math.isqrt(parameter_count // MATRIX_COUNT), np.random.default_rng(1)
        layout = Layout((f"weight{index}", (width, width)) for index in range(MATRIX_COUNT))
        return layout, [encode_update(layout, rng.standard_normal(layout.size, np.float32)) for _ in range(count)]
    payloads = []
    for layout, base, parameters in generate_updates(workload, parameter_count, count):
        payloads.append(encode_update(layout, parameters - base))
    return layout, payloads


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameter-counts", type=int, nargs="+", default=[1_000_000, 50_000_000])
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--update-counts", type=int, nargs="+", default=[480])
    parser.add_argument("--distinct-count", type=int, default=32)
    parser.add_argument("--rule", choices=RULE_NAMES, default="default")
    parser.add_argument("--rule-version", type=int, choices=list(RULES), default=RULE_VERSION)
    parser.add_argument("--earlier-step-count", type=int, default=4, help="the rule keeps four references")
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--held-slice-count", type=int, default=0)
    parser.add_argument("--repeat-count", type=int, default=5)
    options = parser.parse_args()
    for parameter_count in options.parameter_counts:
        for workload in options.workloads:
            layout, payloads = encode_workload(workload, parameter_count, options.distinct_count)
            for update_count in options.update_counts:
                byte_budget = DELTA_BYTE_BUDGETS.get(workload, DELTA_BYTE_BUDGET)
                report = measure_step(layout, payloads, update_count, byte_budget, options)
                print(json.dumps({"parameters": layout.size, "workload": workload, **report}), flush=True)


if __name__ == "__main__":
    main()
