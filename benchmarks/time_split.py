"""Compare the holdout's AUPRC and calibration with those of the next three weeks, for several ways to split.

Usage: python benchmarks/time_split.py [--seeds 1 2 3] [--day-counts 84 365] [--delay-days 0]

One model trains on one bank's generated records. Frauds come from a lasting pattern in the amount, from terminals that
are always risky or compromised for 28 days, and from a new pattern in the velocity. That begins five days before the
end, plus the mean delay of a label.
With `--brief-patterns`, each two weeks also have a pattern of their own in the distance and the balance.
With `--delay-days`, a fraud is labelled legitimate until a delay of a third of that to all of it has passed.
"""

import argparse
import contextlib
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow
import pyarrow.parquet

from volary.evaluation.ranking import rank_scores
from volary.fraud.input import holdout
from volary.fraud.input.dataset import concatenate_datasets
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import add_statistics
from volary.fraud.input.tabular import read_dataset
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.records import source, timeline
from volary.fraud.records.loader import DataConfig, LocalData
from volary.fraud.scoring.calibration import fit_calibration
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError

SCHEMA = FeatureSchema(
    numeric_columns=("amount", "velocity", "distance", "balance", "time"),
    timestamp_columns=("time",),
    categorical_columns=("terminal", "channel"),
    category_format=3,
)
DAY_ROW_COUNT = 4000
FUTURE_DAY_COUNT = 21
TERMINAL_COUNT = 3000
PLAN_WINDOW = timeline.Timeline.plan_window


def plan_window_without_gap(*arguments):
    window = PLAN_WINDOW(*arguments)
    return window and window._replace(recent_start=window.start)


NO_GAP = mock.patch.object(timeline.Timeline, "plan_window", plan_window_without_gap)
NO_COPIES = mock.patch.object(source, "NEWEST_COPY_COUNT", 0)
VARIANTS = {
    "random, no maturity": ({"time_column": ""}, []),
    "window waits": ({}, [NO_GAP, NO_COPIES, mock.patch.object(holdout, "WINDOW_RESERVED_SHARE", 1 - 1e-9)]),
    "half trains": ({}, [NO_GAP, NO_COPIES, mock.patch.object(source, "find_identifier_columns", lambda *_: [])]),
    "+ without identifiers": ({}, [NO_GAP, NO_COPIES]),
    "+ gap": ({}, [NO_COPIES]),
    "+ newest frauds repeated": ({}, []),
}


def write_records(directory, rng, day_count, options):
    """Return which future records have the new pattern."""
    days = np.sort(rng.uniform(0, day_count + FUTURE_DAY_COUNT, DAY_ROW_COUNT * (day_count + FUTURE_DAY_COUNT)))
    amount, velocity, distance, balance = rng.normal(size=(4, len(days)))
    terminal = rng.integers(TERMINAL_COUNT, size=len(days))
    compromise_days = rng.uniform(-28, 3000, TERMINAL_COUNT)[terminal]
    has_new_pattern = (rng.random(len(days)) < 0.003) & (days > day_count - 5 - options.delay_days * 2 / 3)
    velocity[has_new_pattern] = rng.normal(4.5, 0.4, has_new_pattern.sum())
    is_fraud = (amount > 2.45) | has_new_pattern | ((compromise_days < days) & (days < compromise_days + 28))
    is_fraud |= (terminal < TERMINAL_COUNT // 100) & (rng.random(len(days)) < 0.3)
    if options.brief_patterns:
        has_brief_pattern = rng.random(len(days)) < 0.003
        angles = rng.uniform(0, 2 * np.pi, 100)[(days[has_brief_pattern] // 14).astype(int)]
        distance[has_brief_pattern], balance[has_brief_pattern] = 3 * np.cos(angles), 3 * np.sin(angles)
        is_fraud |= has_brief_pattern
    is_future = days >= day_count
    is_reported = is_future | (days + rng.uniform(1 / 3, 1, len(days)) * options.delay_days < day_count)
    columns = {
        "amount": np.exp(3.5 + amount),
        "velocity": velocity,
        "distance": distance,
        "balance": balance,
        "time": np.datetime64("2025-01-01", "s") + (days * 86_400).astype(int),
        "terminal": terminal,
        "channel": rng.integers(3, size=len(days)),
        "is_fraud": is_fraud & is_reported,
    }
    for name, rows in (("past", ~is_future), ("future", is_future)):
        pyarrow.parquet.write_table(pyarrow.table(columns).filter(rows), directory / f"{name}.parquet")
    return has_new_pattern[is_future]


def measure_variant(directory, config_changes, has_new_pattern, rng):
    schema = add_statistics(SCHEMA, [future := read_dataset(directory / "future.parquet", SCHEMA)])
    data = LocalData(DataConfig(path=directory / "past.parquet", **config_changes), schema, rng)
    records, model = data.load(), FraudModel(design_model(schema, 200_000))
    optimizer, mean_parameters = LocalOptimizer(model, records.training, rng), np.zeros_like(model.flat)
    for block_index in range(20):
        optimizer.set_dataset(data.read_block(records.source))
        optimizer.run_steps(400)
        mean_parameters += model.flat * (block_index >= 10) / 10
    model.flat[:] = mean_parameters
    held_out = concatenate_datasets(list(data.stream_holdout()))
    scores, future_scores = model.compute_scores(held_out), model.compute_scores(future)
    ranking = rank_scores(future_scores, future.labels)
    predicted_count = fit_calibration(scores, held_out.labels).compute_probabilities(future_scores).sum()
    return (
        rank_scores(scores, held_out.labels).compute_auprc(),
        ranking.compute_auprc(),
        np.mean(future_scores[has_new_pattern] > ranking.find_threshold(0.01)),
        predicted_count / future.labels.sum(),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--day-counts", type=int, nargs="+", default=[84, 365])
    parser.add_argument("--delay-days", type=float, default=0)
    parser.add_argument("--brief-patterns", action="store_true")
    options = parser.parse_args()
    print(
        "days | split | holdout AUPRC | future AUPRC | worst excess | new pattern's recall | predicted / actual frauds"
    )
    for day_count in options.day_counts:
        for name, (config_changes, patches) in VARIANTS.items():
            results = []
            for seed in options.seeds:
                with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
                    has_new_pattern = write_records(
                        Path(directory), rng := np.random.default_rng(seed), day_count, options
                    )
                    for patch in patches:
                        stack.enter_context(patch)
                    with contextlib.suppress(InputError):
                        results.append(measure_variant(Path(directory), config_changes, has_new_pattern, rng))
            if len(results) < len(options.seeds):
                print(f"{day_count} | {name} | refused in {len(options.seeds) - len(results)} runs", flush=True)
                continue
            published, future, recall, ratio = np.transpose(results)
            figures = published.mean(), future.mean(), (published - future).max(), recall.mean(), ratio.mean()
            print(f"{day_count} | {name} | " + " | ".join(f"{figure:.2f}" for figure in figures), flush=True)


if __name__ == "__main__":
    main()
