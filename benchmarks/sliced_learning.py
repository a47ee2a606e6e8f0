"""Simulate training with the layout's slices and with one slice, and print one JSON line per run.

Both matrices of the reference model span two slices at the default size. Run with OPENBLAS_NUM_THREADS=1.
"""

import argparse
import contextlib
import itertools
import json
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

from volary.aggregation import step
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.simulator.simulation import run_simulation


def simulate_run(options, seed, attack, is_sliced):
    settings = SimulationSettings(
        seed=seed,
        parameter_count=options.parameter_count,
        bank_count=12,
        trainers_per_bank=2,
        buffer_size=12,
        max_byzantine_count=3,
        duration_seconds=options.duration_seconds,
        attack=attack,
        attacker_share=0.0 if attack == "none" else 0.25,
        checkpoint_count=8,
    )
    with contextlib.nullcontext() if is_sliced else mock.patch.object(step, "get_slice_count", return_value=1):
        result = run_simulation(settings)
    return {
        "seed": seed,
        "attack": attack,
        "is_sliced": is_sliced,
        "auprc": [round(point.auprc, 4) for point in result.curve[-3:]],
        "honest_weight": result.average_weight(result.get_honest_trainers()),
        "attacker_weight": result.average_weight(result.attackers),
        "cpu_seconds": result.cpu_seconds,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameter-count", type=int, default=8_400_000)
    parser.add_argument("--duration-seconds", type=float, default=150)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    parser.add_argument("--attacks", nargs="+", default=["none", "sign_flip", "alie"])
    parser.add_argument("--process-count", type=int, default=6)
    options = parser.parse_args()
    runs = itertools.product([options], options.seeds, options.attacks, (True, False))
    with ProcessPoolExecutor(options.process_count) as executor:
        for future in [executor.submit(simulate_run, *run) for run in runs]:
            print(json.dumps(future.result()), flush=True)


if __name__ == "__main__":
    main()
