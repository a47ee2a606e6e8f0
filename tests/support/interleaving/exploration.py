"""Runs many schedules on worker processes. `python -m tests.support.interleaving.exploration --help` runs it alone."""

import argparse
import contextlib
import gc
import multiprocessing
import os
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

from tests.support.interleaving.schedule import run_schedule


def _reduce_garbage_collection():
    gc.freeze()
    gc.set_threshold(50_000)


@contextlib.contextmanager
def start_workers(worker_count):
    """The store iterates over sets of strings, so a seed is reproducible only with a fixed PYTHONHASHSEED."""
    with (
        mock.patch.dict(os.environ, PYTHONHASHSEED="0", OPENBLAS_NUM_THREADS="1"),
        ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn"), _reduce_garbage_collection) as workers,
    ):
        yield workers


def run_schedules(workers, seeds, removed_comparison=None):
    return list(workers.map(run_schedule, seeds, [removed_comparison] * len(seeds), chunksize=10))


def find_violation(seeds, removed_comparison):
    """Return the result of the first seed that violates an invariant, or None."""
    results = (run_schedule(seed, removed_comparison) for seed in seeds)
    return next((result for result in results if result.violation), None)


def group_violations(results):
    seeds_by_violation = defaultdict(list)
    for result in results:
        if result.violation:
            seeds_by_violation[result.violation].append(result.seed)
    return dict(seeds_by_violation)


def main():
    parser = argparse.ArgumentParser(description="Run seeded schedules and list the invariants that they violate.")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--schedule-count", type=int, default=10_000)
    parser.add_argument("--worker-count", type=int, default=2)
    parser.add_argument("--remove", nargs=2, metavar=("TRANSACTION", "KEY"), help="skip one comparison")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.schedule_count)
    with start_workers(arguments.worker_count) as workers:
        results = run_schedules(workers, seeds, arguments.remove and tuple(arguments.remove))
    print(dict(sum((result.counts for result in results), Counter()).most_common()))
    violations = group_violations(results)
    for violation, failed_seeds in violations.items():
        print(f"violated in {len(failed_seeds)} of {len(seeds)} schedules: {violation}; seeds {failed_seeds[:5]}")
    raise SystemExit(bool(violations))


if __name__ == "__main__":
    main()
