"""Time and memory that the SDK adds to a training loop, in a process of its own against a one-replica store.

    python -m benchmarks.sdk_overhead [--parameter-count 50000000]

Each round trains, rebases onto the version that merged its previous update, and submits. Training is a random change.
"""

import argparse
import json
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

import volary

DELTA_BYTES_PER_SECOND = 1_500_000


def create_tensors(parameter_count):
    rng = np.random.default_rng(0)
    sizes = {"embedding0": 0.5, "embedding1": 0.3, "embedding2": 0.15, "hidden": 0.05}
    return {name: rng.standard_normal(int(share * parameter_count), np.float32) for name, share in sizes.items()}


def read_memory_size(field):
    return 1024 * int(Path("/proc/self/status").read_text().partition(f"{field}:")[2].split()[0])


def add_noise(parameters, rng):
    for tensor in parameters.values():
        for start in range(0, len(tensor), 2**18):
            block = tensor[start : start + 2**18]
            block += 0.01 * rng.standard_normal(len(block), np.float32)


def measure_call(function):
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def run_trainer(config, parameter_count, round_count):
    parameters, rng, events = create_tensors(parameter_count), np.random.default_rng(1), []
    model_size, initial_size = 4 * parameter_count, read_memory_size("VmRSS")
    seconds = {"submit": [], "lookahead": [], "rebase": [], "background_cpu": []}
    with volary.Trainer(config, parameters, events.append) as trainer:
        trainer.synchronize()
        for version in range(1, round_count + 1):
            add_noise(parameters, rng)
            time.sleep(1)
            background_start = time.process_time() - time.thread_time()
            seconds["submit"].append(measure_call(trainer.submit))
            seconds["lookahead"].append(measure_call(trainer.synchronize))
            add_noise(parameters, rng)
            while trainer.has_pending_update or not any(is_applied(event, version) for event in events):
                time.sleep(0.02)
            seconds["rebase"].append(measure_call(trainer.synchronize))
            seconds["background_cpu"].append(time.process_time() - time.thread_time() - background_start)
        idle_seconds = measure_call(lambda: [(trainer.synchronize(), trainer.should_submit()) for _ in range(10_000)])
    return {
        **{
            f"{name}_seconds_p50_max": np.percentile(values, [50, 100]).round(3).tolist()
            for name, values in seconds.items()
        },
        "idle_microseconds_per_batch": round(idle_seconds * 100, 1),
        "peak_added_memory_in_models": round((read_memory_size("VmHWM") - initial_size) / model_size, 2),
        "peak_process_megabytes": read_memory_size("VmHWM") // 10**6,
    }


def is_applied(event, version):
    return type(event).__name__ == "AppliedEvent" and event.version == version


def main():
    # Imported here so that the trainer's process does not load the store.
    from tests.support.cluster import run_cluster
    from tests.support.trainers import create_trainer_config
    from volary.protocol.roster import Parameters

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--round-count", type=int, default=10)
    arguments = parser.parse_args()
    parameters = Parameters(1, 0, downlink_bytes_per_second=DELTA_BYTES_PER_SECOND)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(
            Path(directory), tensors=create_tensors(arguments.parameter_count), parameters=parameters
        ) as cluster,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool,
    ):
        config = create_trainer_config(cluster)
        print(json.dumps(pool.submit(run_trainer, config, arguments.parameter_count, arguments.round_count).result()))


if __name__ == "__main__":
    main()
