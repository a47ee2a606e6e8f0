"""Pooled synchronous training at the trainers' own step rate: a scenario's time to target if coordination were free.

    python -m benchmarks.yardstick scenarios/full_size.toml --target-auprc 0.57 --learning-rate 0.03

Each step has one batch of every trainer, and steps follow each other at the trainers' mean rate.
"""

import argparse
import statistics
from pathlib import Path

import numpy as np

from volary.configuration import load_config
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.testbed.data.workload import create_workload
from volary.testbed.models.metrics import measure_auprc
from volary.testbed.models.reference import ReferenceModel
from volary.testbed.scenario.spec import Scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path, help="It must have `data.stream` and the reference model.")
    parser.add_argument("--target-auprc", type=float, required=True)
    parser.add_argument("--learning-rate", type=float, help="Of Adam.")
    parser.add_argument("--step-count", type=int, default=60)
    arguments = parser.parse_args()
    scenario = load_config(arguments.scenario, Scenario)
    workload = create_workload(scenario)
    if workload.streams is None:
        parser.error(f"{arguments.scenario} has no `data.stream`")
    step_rates = [scenario.work.step_count / period for period in workload.topology.work_periods.values()]
    batch_size, step_rate = len(step_rates) * scenario.work.optimizer.batch_size, statistics.mean(step_rates)
    print(f"{step_rate:.2f} steps of {batch_size} records per second")
    model, test = ReferenceModel(workload.model_settings), workload.test_data
    config = OptimizerConfig(name="adam", learning_rate=arguments.learning_rate, batch_size=batch_size)
    rng = np.random.default_rng(scenario.seed)
    optimizer, last_missed_step = LocalOptimizer(model.network, workload.streams.pool_samples(), rng, config), 0
    for step in range(1, arguments.step_count + 1):
        optimizer.run_steps(1)
        if (auprc := measure_auprc(model.compute_scores(test), test)) < arguments.target_auprc:
            last_missed_step = step
        print(f"step {step}, {step / step_rate:.1f} s: AUPRC {auprc:.3f}", flush=True)
    if last_missed_step < arguments.step_count:
        print(f"Holds the target from step {last_missed_step + 1}, or {(last_missed_step + 1) / step_rate:.1f} s.")


if __name__ == "__main__":
    main()
