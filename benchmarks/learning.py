"""Measure learning on streams of 1 to 40 million records per trainer, in virtual time (docs/performance.md).

    python benchmarks/learning.py results.jsonl --size small seed=1,2 model=reference,mlp --jobs 4
    python benchmarks/learning.py results.jsonl --algorithm "fedadam --server-learning-rate 0.003"

Each KEY=VALUE,... names a field of SimulationSettings, or a constant such as `aggregation.step_size.MAX_MEDIAN_AGE`.
A run that the results file holds under the same label is not repeated. To measure another commit, put its `src` on
PYTHONPATH and give another `--label`. Tune on `payments` with seeds below 100; `issuers` and other seeds are held out.

Every run is judged by references that are trained once per data set and model: the same network on the pooled streams,
and with `--references`, pooled LightGBM (`pip install lightgbm`) and each bank's own model.
"""

import argparse
import ast
import itertools
import json
import math
import multiprocessing
import pkgutil
import shlex
import sys
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import comparison_baselines
import msgspec
import numpy as np
from simulation_sweep import format_table
from threadpoolctl import threadpool_limits

from volary.files import create_directory, lock_directories
from volary.testbed.data.streams import CACHE_DIRECTORY
from volary.testbed.models.baselines import train_baseline
from volary.testbed.models.metrics import measure_auprc
from volary.testbed.simulator import SimulationSettings, run_simulation
from volary.testbed.simulator.workload import create_workload

COMMON_FIELDS = {"stream": "skewed", "data": "payments", "seed": 1, "model": "reference", "checkpoint_count": 16}
SIZES = {
    "small": {"bank_count": 12, "trainers_per_bank": 2, "duration_seconds": 600},
    "medium": {"bank_count": 25, "trainers_per_bank": 4, "duration_seconds": 1800},
    "full": {"bank_count": 300, "trainers_per_bank": 4, "duration_seconds": 1800},
}
DATA_FIELDS = ("stream", "data", "seed", "bank_count", "trainers_per_bank", "slow_bank_share")
MODEL_FIELDS = ("model", "parameter_count")
CENTRAL_BATCH_SIZE = 1024
BANK_LOCAL_MARGIN, BANK_CENTRAL_SHARE = 0.02, 0.8
"""A bank gains if it holds the higher of its own model's AUPRC minus the first, and the second times central's."""


def measure_tests(compute_scores, streams):
    """Return the pooled AUPRC, then each bank's."""
    return [round(measure_auprc(compute_scores(test), test), 4) for test in (streams.test, *streams.bank_tests)]


def train_central(settings, workload):
    model_settings = msgspec.structs.replace(settings, batch_size=CENTRAL_BATCH_SIZE).create_model_settings(
        workload.schema
    )
    model = train_baseline(model_settings, [workload.streams.pool_samples()], workload.test)
    return measure_tests(model.compute_scores, workload.streams)


def train_local_models(settings, workload):
    """Return each bank's AUPRC with a model of its own streams."""
    auprcs, size = [], settings.trainers_per_bank
    for bank, test in enumerate(workload.streams.bank_tests):
        rows = workload.streams.pool_samples(range(bank * size, (bank + 1) * size))
        model = train_baseline(settings.create_model_settings(workload.schema), [rows], test)
        auprcs.append(round(measure_auprc(model.compute_scores(test), test), 4))
    return auprcs


def train_lightgbm(_, workload):
    """Each categorical column has its 1,000 most frequent values as categories."""
    import lightgbm

    rows, vocabularies = workload.streams.pool_samples(), []
    for column in rows.categorical.T:
        values, counts = np.unique(column, return_counts=True)
        vocabularies.append(np.sort(values[np.argsort(-counts)[:1000]]))

    def encode_features(dataset):
        pairs = zip(dataset.categorical.T, vocabularies, strict=True)
        codes = [np.where(np.isin(column, values), np.searchsorted(values, column), np.nan) for column, values in pairs]
        return np.column_stack([*codes, dataset.numeric]).astype(np.float32)

    parameters = {"objective": "binary", "num_leaves": 127, "min_data_in_leaf": 200, "num_threads": 1, "verbose": -1}
    parameters |= {"bagging_fraction": 0.3, "bagging_freq": 1, "feature_fraction": 0.7, "cat_smooth": 100}
    training = lightgbm.Dataset(encode_features(rows), rows.labels, categorical_feature=[*range(len(vocabularies))])
    booster = lightgbm.train(parameters, training, 500)
    return measure_tests(lambda test: booster.predict(encode_features(test), raw_score=True), workload.streams)


REFERENCES = {"central": train_central, "local": train_local_models, "lightgbm": train_lightgbm}


def load_reference(name, settings, is_training):
    """Return None if the cache lacks the reference and `is_training` is false."""
    fields = {field: getattr(settings, field) for field in (*DATA_FIELDS, *MODEL_FIELDS * (name != "lightgbm"))}
    directory = CACHE_DIRECTORY.expanduser() / "references" / "-".join(map(str, [name, *fields.values()]))
    path = directory / "auprcs.json"
    if is_training:
        create_directory(directory)
        with lock_directories([directory]):
            if not path.exists():
                plain_settings = SimulationSettings(**fields)
                path.write_text(json.dumps(REFERENCES[name](plain_settings, create_workload(plain_settings))))
    return json.loads(path.read_text()) if path.exists() else None


def convert_settings(run):
    fields = {name: value for name, value in run.items() if "." not in name and name not in ("label", "algorithm")}
    return msgspec.convert(fields, SimulationSettings, strict=False)


def get_slow_weights(result):
    """Return the mean weight of each honest trainer of a slow bank that sent an update."""
    slow_banks, size = result.settings.get_slow_banks(), result.settings.trainers_per_bank
    weights = (result.trainer_weights[index] for index in result.get_honest_trainers() if index // size in slow_banks)
    return [weight for weight in weights if weight is not None]


def measure_run(run, reference_names):
    """Constants are changed in this process, so each run needs its own."""
    settings, start_seconds = convert_settings(run), time.process_time()
    with threadpool_limits(1), np.errstate(over="ignore", invalid="ignore"):
        for name in reference_names:
            load_reference(name, settings, is_training=True)
        for path in (name for name in run if "." in name):
            module_name, _, name = path.rpartition(".")
            module = pkgutil.resolve_name(f"volary.{module_name}:")
            getattr(module, name)
            setattr(module, name, ast.literal_eval(run[path]))
        attackers, slow_weights = [], []
        if run["algorithm"] == "volary":
            result = run_simulation(settings)
            curve, attackers, slow_weights = result.curve, result.attackers, get_slow_weights(result)
        else:
            _, options = comparison_baselines.parse_arguments(shlex.split(run["algorithm"]))
            curve = comparison_baselines.measure_curve(settings, create_workload(settings), options)
    return {
        "run": run,
        "curve": [(point.time, point.auprc) for point in curve],
        "last": msgspec.structs.asdict(curve[-1]),
        "attacker_banks": sorted({trainer // settings.trainers_per_bank for trainer in attackers}),
        "slow_weights": slow_weights,
        "cpu_seconds": round(time.process_time() - start_seconds),
    }


def find_hold_time(times, values, target):
    """Return the interpolated time from which `values` stay at or above `target`, or infinity."""
    index = 1 + max((index for index, value in enumerate(values) if value < target), default=-1)
    if index == len(times):
        return math.inf
    return np.interp(target, values[max(0, index - 1) : index + 1], times[max(0, index - 1) : index + 1])


def summarize_result(result):
    settings, last = convert_settings(result["run"]), result["last"]
    central, local, lightgbm = (load_reference(name, settings, is_training=False) for name in REFERENCES)
    times, auprcs = np.array(result["curve"]).T
    is_honest = ~np.isin(np.arange(settings.bank_count), result["attacker_banks"])
    banks, central_banks = np.array(last["bank_auprcs"]), np.array(central[1:])
    floors = np.maximum(BANK_CENTRAL_SHARE * central_banks, np.array(local or 0.0) - BANK_LOCAL_MARGIN)
    slow_weights = result.get("slow_weights") or [math.nan]
    return {
        "central": f"{100 * central[0]:.1f}" + (f" (LightGBM {100 * lightgbm[0]:.1f})" if lightgbm else ""),
        "s to 80%": f"{find_hold_time(times, auprcs, 0.8 * central[0]):.0f}",
        "s to 90%": f"{find_hold_time(times, auprcs, 0.9 * central[0]):.0f}",
        "% at 1/3": f"{100 * np.interp(times[-1] / 3, times, auprcs) / central[0]:.1f}",
        "% at end": f"{100 * auprcs[-1] / central[0]:.1f}",
        "largest fall": f"{100 * (np.maximum.accumulate(auprcs) - auprcs).max():.1f}",
        "bank mean %": f"{100 * banks[is_honest].mean() / central_banks[is_honest].mean():.1f}",
        "% of banks gain": f"{100 * (banks >= floors)[is_honest].mean():.0f}" + ("" if local else "*"),
        "slow recall": f"{100 * last['slow_recall']:.0f}",
        "slow weight (lowest)": f"{np.mean(slow_weights):.2f} ({min(slow_weights):.2f})",
        "balanced accuracy": f"{100 * last['balanced_accuracy']:.1f}",
        "CPU s": result["cpu_seconds"],
    }


def print_results(results):
    """The first column has the settings in which the runs differ. * marks a floor without the banks' own models."""
    runs, summaries = [result["run"] for result in results], list(map(summarize_result, results))
    names = [name for name in dict.fromkeys(itertools.chain(*runs)) if len({str(run.get(name)) for run in runs}) > 1]
    titles = [" ".join(f"{name.rpartition('.')[2]}={run[name]}" for name in names if name in run) for run in runs]
    rows = [[title, *map(str, summary.values())] for title, summary in zip(titles, summaries, strict=True)]
    print(format_table(["run", *summaries[0]], rows))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("axes", nargs="*", metavar="KEY=VALUE,...")
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--label", default="current")
    parser.add_argument("--algorithm", nargs="+", default=["volary"], help="or arguments of comparison_baselines.py")
    parser.add_argument("--references", nargs="+", choices=REFERENCES, default=[])
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--print", action="store_true", help="print all results of the file, and run nothing")
    options = parser.parse_intermixed_args()
    axes = {"label": [options.label], "algorithm": options.algorithm}
    axes |= {name: [str(value)] for name, value in (COMMON_FIELDS | SIZES[options.size]).items()}
    axes |= {name: values.split(",") for name, _, values in (axis.partition("=") for axis in options.axes)}
    runs = [dict(zip(axes, values, strict=True)) for values in itertools.product(*axes.values()) if not options.print]
    results = list(map(json.loads, options.results.read_text().splitlines())) if options.results.exists() else []
    missing = [run for run in runs if all(run != result["run"] for result in results)]
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        futures = {pool.submit(measure_run, run, ["central", *options.references]): run for run in missing}
        for future in as_completed(futures):
            if error := future.exception():
                print(f"{futures[future]} failed: {error!r}", file=sys.stderr)
                continue
            results.append(future.result())
            with options.results.open("a") as output:
                print(json.dumps(results[-1]), file=output)
    if shown := results if options.print else [item for run in runs for item in results if item["run"] == run]:
        print_results(shown)
    sys.exit(any(future.exception() for future in futures))


if __name__ == "__main__":
    main()
