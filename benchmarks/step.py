"""Time `run_step` on one core, and print one JSON line per model size, workload and buffer size.

The buffer holds copies of `--distinct-count` updates. Each step continues from the previous one's rule state.
Run from the repository root with OPENBLAS_NUM_THREADS=1: python -m benchmarks.step
"""

import argparse
import json
import math
import resource
from itertools import cycle, islice

import numpy as np

from benchmarks.kernels import generate_updates, measure_calls
from tests.support.steps import StepChain, name_trainers
from volary.aggregation.registry import RULE_NAMES
from volary.aggregation.step import run_step
from volary.codec.layout import Layout
from volary.codec.sparse import encode_update

WORKLOADS = ("trained", "uniform", "dense")
MATRIX_COUNT = 12
"""Of the `dense` workload. The others use the reference model, which is mostly an embedding table."""


def measure_step(layout, distinct_payloads, update_count, options):
    chain = StepChain(layout, name_trainers(update_count * 5 // 2, 4), update_count // 4, options.rule)
    payloads = dict(enumerate(map(bytearray, islice(cycle(distinct_payloads), update_count))))
    chain.commit_input(chain.create_input(payloads))
    inputs = chain.create_input(payloads)
    del chain
    result, durations = measure_calls(lambda: run_step(inputs, options.thread_count), options.repeat_count)
    return {
        "update_count": update_count,
        "step_ms": durations,
        "payload_megabytes": sum(map(len, payloads.values())) // 10**6,
        "record_bytes": len(result.record),
        "process_peak_megabytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000,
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
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--repeat-count", type=int, default=5)
    options = parser.parse_args()
    for parameter_count in options.parameter_counts:
        for workload in options.workloads:
            layout, payloads = encode_workload(workload, parameter_count, options.distinct_count)
            for update_count in options.update_counts:
                report = measure_step(layout, payloads, update_count, options)
                print(json.dumps({"parameters": layout.size, "workload": workload, **report}), flush=True)


if __name__ == "__main__":
    main()
