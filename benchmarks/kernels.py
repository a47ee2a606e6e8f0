"""Time the codec, each kernel and the whole step; print one JSON line per model size and workload.

Workloads: `trained` is local SGD of the reference model with 8 to 128 steps per update; `uniform` is Gaussian noise,
which spreads entries over every block. `reference` has the model, data and 25 steps of scenarios/full_size.toml.
Run with OPENBLAS_NUM_THREADS=1.
"""

import argparse
import dataclasses
import json
import resource
import statistics
import time
from itertools import cycle, islice

import numpy as np

from volary.aggregation.kernels import UpdateBatch
from volary.aggregation.registry import RULE_VERSION
from volary.aggregation.step import StepInput, run_step
from volary.codec.layout import Layout
from volary.codec.sparse import (
    apply_delta,
    count_entries,
    encode_delta,
    encode_update,
    encode_with_feedback,
    validate_payload,
)
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.chain import Manifest, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.roster import Member, Parameters, Role, Roster
from volary.protocol.update import BufferEntry
from volary.testbed.synthetic import create_generator

DELTA_BYTE_BUDGET = 1_500_000
"""12 s at 125 KB/s."""
MAX_VOTER_COUNT = 480


def generate_updates(workload, parameter_count, count):
    """Yield (layout, base, trained parameters). The arrays are reused."""
    if workload == "reference":
        generator = create_generator("payments", seed=1, bank_count=max(count, 8), mean_record_count=5000)
        model = FraudModel(design_model(generator.schema, parameter_count))
    else:
        generator = create_generator(seed=1, bank_count=max(count, 8))
        model = FraudModel(design_model(generator.schema, parameter_count, max_hidden_width=896))  # The costlier step.
    layout, base, rng = Layout(model.specification.tensor_shapes), model.flat.copy(), np.random.default_rng(1)
    for bank_index in range(count):
        if workload == "uniform":
            rng.standard_normal(dtype=np.float32, out=model.flat)
        else:
            model.flat[:] = base
            optimizer = LocalOptimizer(model, generator.generate_trainer_data(bank_index, 0), rng)
            optimizer.run_steps(25 if workload == "reference" else int(2 ** rng.uniform(3, 7)))
        yield layout, base, model.flat


def measure_calls(function, repeat_count):
    """Return the last result of `function`, and its [minimum, median, maximum] wall time in milliseconds."""
    durations = []
    for _ in range(repeat_count):
        result = None
        start = time.perf_counter()
        result = function()
        durations.append(1000 * (time.perf_counter() - start))
    return result, [round(reduce(durations), 3) for reduce in (min, statistics.median, max)]


def measure_trainer(layout, base, parameters, repeat_count):
    residual, tensors = np.full(layout.size, 0, np.float32), layout.split(parameters)
    payload, encode = measure_calls(lambda: encode_with_feedback(layout, residual, tensors, base, 0.9), repeat_count)
    _, validate = measure_calls(lambda: validate_payload(layout, payload), repeat_count)
    return {"encode_with_feedback_ms": encode, "validate_ms": validate}


def measure_kernels(layout, payloads, options):
    """Run the kernels as a clip, filter and merge rule does."""
    report = {}

    def run_stage(name, function):
        result, report[f"{name}_ms"] = measure_calls(function, options.repeat_count)
        return result

    batch = run_stage("scan", lambda: UpdateBatch(layout, payloads, options.thread_count))
    limits = np.quantile(batch.statistics.max_magnitudes, 0.75, axis=0)
    norms = np.sqrt(run_stage("clipped_statistics", lambda: batch.compute_statistics(limits)).squared_norms.sum(axis=1))
    scales = np.minimum(1, np.median(norms) / norms)[:, None]
    sketches, _ = run_stage("sketch", lambda: batch.compute_sketches([b"vote", b"trend"], scales, limits, [8192, 4096]))
    voters = np.arange(min(len(payloads), MAX_VOTER_COUNT))
    run_stage("products", lambda: sketches.compute_products(sketches.select_rows(voters)))
    weights, floor = np.ones(len(payloads)), len(payloads) / 10
    merged = run_stage("merge", lambda: batch.merge(weights, scales, limits, floor, limits / 16))
    delta = run_stage("encode_delta", lambda: encode_delta(layout, merged, options.delta_byte_budget))
    report["kernels_ms"] = round(sum(durations[1] for durations in report.values()), 1)
    run_stage("apply", lambda: apply_delta(layout, merged, delta))
    return {**report, "delta_bytes": len(delta), "delta_entries": count_entries(layout, delta)}


def measure_step(layout, payloads, options):
    """Time the whole step with the default rule, from the rule state that one earlier step left."""
    count, blank_hash = len(payloads), compute_hash(b"")
    entries = [BufferEntry(f"{index:064x}", f"bank{index // 4}/trainer{index}", 0) for index in range(count)]
    members = {entry.trainer: Member(Role.TRAINER, ()) for entry in entries}
    seal = Seal(
        1, 1, b"seed", options.delta_byte_budget, blank_hash, count, count // 4, 128, "default", RULE_VERSION, 0
    )
    inputs = StepInput(
        layout=layout,
        parent_hash=blank_hash,
        parent=Manifest(0, None, blank_hash, blank_hash),
        parent_record=VersionRecord(),
        seal=seal,
        roster=Roster(0, None, Parameters(count, count // 4), members),
        entries=entries,
        payloads={entry.update_id: payload for entry, payload in zip(entries, payloads, strict=True)},
    )
    inputs = dataclasses.replace(inputs, parent_record=decode_object(run_step(inputs).record, VersionRecord))
    result, durations = measure_calls(lambda: run_step(inputs, options.thread_count), options.repeat_count)
    return {"step_ms": durations, "merged_count": len(decode_object(result.record, VersionRecord).merged)}


def run_benchmark(workload, parameter_count, options):
    distinct = []
    for layout, base, parameters in generate_updates(workload, parameter_count, options.distinct_count):
        distinct.append(encode_update(layout, parameters - base))
    report = {
        "parameters": layout.size,
        "workload": workload,
        "update_bytes": round(statistics.mean(map(len, distinct))),
        "update_entries": round(statistics.mean(count_entries(layout, payload) for payload in distinct)),
        **measure_trainer(layout, base, parameters, options.repeat_count),
    }
    del base, parameters
    payloads = [bytearray(payload) for payload in islice(cycle(distinct), options.update_count)]
    report |= measure_kernels(layout, payloads, options) | measure_step(layout, payloads, options)
    return {**report, "process_peak_megabytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameter-counts", type=int, nargs="+", default=[1_000_000, 50_000_000])
    parser.add_argument("--workloads", nargs="+", choices=["trained", "uniform"], default=["trained", "uniform"])
    parser.add_argument("--update-count", type=int, default=480)
    parser.add_argument("--distinct-count", type=int, default=32, help="the buffer holds copies of this many updates")
    parser.add_argument("--delta-byte-budget", type=int, default=DELTA_BYTE_BUDGET)
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--repeat-count", type=int, default=5)
    options = parser.parse_args()
    for parameter_count in options.parameter_counts:
        for workload in options.workloads:
            print(json.dumps(run_benchmark(workload, parameter_count, options)), flush=True)


if __name__ == "__main__":
    main()
