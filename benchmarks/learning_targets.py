"""Measure time to target, rare and new patterns, and the leave-one-out ablation of the learning, in virtual time.

    python benchmarks/learning_targets.py run results.jsonl --suite time stock --seeds 800 801 802 --jobs 8
    python benchmarks/learning_targets.py print results.jsonl

Every run has 10% sign-flipping attackers in every buffer, and trainer crashes. To compare with another commit, run
this file with that commit's `src` on PYTHONPATH and `--label NAME`.
"""

import argparse
import importlib
import itertools
import json
import math
import multiprocessing
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec
import numpy as np
from simulation_sweep import DATA_FIELDS, add_sweep_options, format_table, run_on_one_thread

from volary.testbed.simulator import SimulationSettings

FAULTS = {"attack": "sign_flip", "attacker_share": 0.25, "mean_uptime_seconds": 3600}
CENTRAL_FIELDS = (*DATA_FIELDS, "late_pattern_seconds")
REALISTIC = ["payments", "issuers"]
STOCK = ["mlp", "residual"]
ABLATIONS = {
    "record weights": {"aggregation.default_rule.compute_record_weights": lambda inputs: np.ones(len(inputs.trainers))},
    "table contributors": {"aggregation.merging.MIN_CONTRIBUTOR_SHARE": 1.0},
    "flattening": {"aggregation.default_rule.flatten_spectra": lambda *_: None},
    "averaging": {"aggregation.averaging.MAX_AVERAGED_ROUNDS": 0.0},
    "annealing": {"aggregation.step_size.ANNEALING_ROUNDS": math.inf},
    "standardization": {"testbed.simulator.workload.add_statistics": lambda schema, _: schema},
}
REFERENCE_ABLATIONS = {
    "drift correction": {"fraud.training.regularizer.MEAN_STEP_HORIZON": math.inf},
    "embedding decay": {"fraud.training.regularizer.EMBEDDING_HALVING_PASSES": math.inf},
    "fraud-share rates": {"fraud.training.regularizer.FRAUD_SHARE_FACTOR": 0.0},
    "loss slope": {"fraud.training.loss.SLOPE_PER_LOGIT": 0.0},
    "margins": {"fraud.training.batches.FRAUD_MARGIN": 0.0, "fraud.training.batches.LEGITIMATE_MARGIN": 0.0},
    "output rate": {"fraud.training.optimizer._OUTPUT_RATE_FACTOR": 1.0},
}


def list_suites(ulb_path):
    """Return lists of grids by name. `without` names an ablation."""
    old_data = ["clusters", "rules", "profiles", "journeys", "checkouts", *([ulb_path] if ulb_path else [])]
    short = {"duration_seconds": 600}
    return {
        "time": [{"data": REALISTIC, "duration_seconds": 3600}, {"data": old_data, "duration_seconds": 900}],
        "stock": [{"data": REALISTIC, "model": STOCK, "duration_seconds": 1200}],
        "full": [{"data": REALISTIC, "bank_count": 300, "duration_seconds": 1800}],
        "late": [{"data": REALISTIC, "bank_count": 100, "duration_seconds": 1500, "late_pattern_seconds": 900}],
        "stale": [{"data": REALISTIC, "model": ["reference", "mlp"], "is_synchronizing": False, **short}],
        "ablation": [
            {"data": REALISTIC, "model": STOCK, "without": ["nothing", *ABLATIONS], **short},
            {"data": [*REALISTIC, "clusters"], "without": ["nothing", *ABLATIONS, *REFERENCE_ABLATIONS], **short},
        ],
    }


def expand_runs(grids, seeds):
    """The stock models' loop has 32 steps per update in every release."""
    runs = []
    for grid in grids:
        axes = {"seed": seeds, "model": "reference", "mean_record_count": 30_000, **FAULTS, **grid}
        for values in itertools.product(*(axis if isinstance(axis, list) else [axis] for axis in axes.values())):
            run = dict(zip(axes, values, strict=True))
            runs.append(run | ({"local_step_count": 32} if run["model"] in STOCK else {}))
    runs += map(get_central_run, runs.copy())
    return list({json.dumps(run, sort_keys=True): run for run in runs}.values())


def get_central_run(run):
    return {"rule": "central"} | {name: run[name] for name in CENTRAL_FIELDS if name in run}


def measure_run(run):
    """Evaluate every version. An ablation changes this process, so each run needs its own."""
    fields = {"checkpoint_count": 100_000, **run}
    for path, value in (ABLATIONS | REFERENCE_ABLATIONS).get(fields.pop("without", None), {}).items():
        module_name, _, name = f"volary.{path}".rpartition(".")
        module = importlib.import_module(module_name)
        assert hasattr(module, name), path
        setattr(module, name, value)
    result = run_on_one_thread(msgspec.convert(fields, SimulationSettings))
    metrics = ("time", "auprc", "balanced_accuracy", "slow_recall", "late_recall")
    return {"run": run, **{name: [getattr(point, name) for point in result.curve] for name in metrics}}


def find_hold_time(times, values, target):
    """Return the time from which `values` stay at or above `target`, or infinity."""
    index = 1 + max((index for index, value in enumerate(values) if value < target), default=-1)
    return times[index] if index < len(times) else math.inf


def summarize_result(result, central):
    times, auprcs, central_auprc = result["time"], np.array(result["auprc"]), central["auprc"][0]
    best_auprcs = np.maximum.accumulate(auprcs)
    summary = {
        "central AUPRC": 100 * central_auprc,
        "s to 80%": find_hold_time(times, auprcs, 0.8 * central_auprc),
        "s to 90%": find_hold_time(times, auprcs, 0.9 * central_auprc),
        "% at 900 s": 100 * np.interp(900, times, auprcs) / central_auprc,
        "% at end": 100 * auprcs[-1] / central_auprc,
        "largest fall": 100 * (best_auprcs - auprcs)[best_auprcs >= 0.8 * central_auprc].max(initial=0),
        "slow recall %": 100 * result["slow_recall"][-1] / (central["slow_recall"][0] or math.nan),
    }
    if start := result["run"].get("late_pattern_seconds"):
        recall = np.interp(start + 300, times, result["late_recall"])
        summary["new recall % after 300 s"] = 100 * recall / central["late_recall"][0]
    return summary


def print_results(paths, central_label):
    """One row per setting, with one figure per seed."""
    results = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    by_run = {(result["label"], json.dumps(result["run"], sort_keys=True)): result for result in results}
    groups = defaultdict(list)
    for result in sorted(by_run.values(), key=lambda result: result["run"]["seed"]):
        run, label = result["run"], result["label"]
        central = by_run.get((central_label or label, json.dumps(get_central_run(run), sort_keys=True)))
        if "rule" not in run and central:
            omitted = {"seed", "data", "model", "mean_record_count", "local_step_count", *FAULTS}
            details = " ".join(f"{name}={value}" for name, value in sorted(run.items()) if name not in omitted)
            groups[run["model"], Path(run["data"]).stem, details, label].append(summarize_result(result, central))
    names = list(dict.fromkeys(name for group in groups.values() for name in group[0]))
    rows = [
        [
            *key,
            *(" / ".join(f"{item[name]:.{name[:4] != 's to':d}f}" for item in group if name in item) for name in names),
        ]
        for key, group in sorted(groups.items())
    ]
    print(format_table(["model", "data", "settings", "label", *names], rows))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["run", "print"])
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("--suite", nargs="+", choices=list_suites(None), default=["time"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[800, 801, 802])
    parser.add_argument("--ulb", help="the ULB data set as a Parquet file")
    parser.add_argument("--label", default="current")
    parser.add_argument("--central-label", help="judge every run by the central model of this label")
    add_sweep_options(parser)
    arguments = parser.parse_args()
    if arguments.action == "print":
        print_results(arguments.results, arguments.central_label)
        return
    runs = expand_runs([grid for name in arguments.suite for grid in list_suites(arguments.ulb)[name]], arguments.seeds)
    has_failed = False
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        futures = {pool.submit(measure_run, run): run for run in runs[arguments.shard[0] :: arguments.shard[1]]}
        for future in as_completed(futures):
            if error := future.exception():
                has_failed = True
                print(f"{futures[future]} failed: {error!r}", file=sys.stderr)
                continue
            with arguments.results[0].open("a") as output:
                print(json.dumps({"label": arguments.label, **future.result()}), file=output)
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
