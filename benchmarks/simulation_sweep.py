"""Run a grid of simulations in parallel and print one table row per combination, with seeds averaged.

    python benchmarks/simulation_sweep.py results.jsonl seed=0,1,2 attacker_share=0.25 attack=sign_flip,alie@3

Each KEY=VALUE,... names a field of SimulationSettings. A run that the results file already holds is not repeated, so
use a new file after changing the code. Every attacked run is paired with the same run under attack=none.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from volary.testbed.simulator import SimulationResult, SimulationSettings, run_simulation
from volary.testbed.simulator.settings import CENTRAL

DATA_FIELDS = ("seed", "data", "model", "bank_count", "trainers_per_bank", "mean_record_count", "parameter_count")


def expand_grid(**axes):
    """Return the settings of every combination. An axis that is not a list has one value."""
    values = [axis if isinstance(axis, list) else [axis] for axis in axes.values()]
    combinations = (dict(zip(axes, combination, strict=True)) for combination in itertools.product(*values))
    return [msgspec.convert(combination, SimulationSettings, strict=False) for combination in combinations]


def get_honest_settings(settings):
    return msgspec.structs.replace(settings, attack="none", is_omniscient=False, are_attackers_removed=False)


def get_central_settings(settings):
    fields = {name: getattr(settings, name) for name in (*DATA_FIELDS, "slow_bank_share", "late_pattern_seconds")}
    return SimulationSettings(rule=CENTRAL, stream=settings.stream, **fields)


def read_results(paths):
    """Return results by settings. A line that an interrupted run left incomplete is skipped."""
    results = {}
    for line in (line for path in paths if path.exists() for line in path.read_bytes().splitlines()):
        with contextlib.suppress(msgspec.DecodeError):
            result = msgspec.json.decode(line, type=SimulationResult)
            results[result.settings] = result
    return results


def run_on_one_thread(settings):
    with threadpool_limits(1):
        return run_simulation(settings)


def run_sweep(all_settings, path, job_count, shard=(0, 1)):
    """Append the missing results of shard (index, count) to `path`. Return the number of runs that failed."""
    finished = read_results([path])
    missing = [item for item in list(dict.fromkeys(all_settings))[shard[0] :: shard[1]] if item not in finished]
    failure_count = 0
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as pool, path.open("ab", 0) as output:
        futures = {pool.submit(run_on_one_thread, settings): settings for settings in missing}
        for index, future in enumerate(as_completed(futures), 1):
            description = msgspec.json.encode(futures[future]).decode()
            if error := future.exception():
                failure_count += 1
                print(f"{index}/{len(missing)} {description} failed: {error!r}", file=sys.stderr)
            else:
                output.write(b"\n" + msgspec.json.encode(future.result()))
                print(f"{index}/{len(missing)} {description} {future.result().cpu_seconds} s", file=sys.stderr)
    return failure_count


def group_seeds(all_settings):
    groups = {}
    for settings in dict.fromkeys(all_settings):
        groups.setdefault(msgspec.structs.replace(settings, seed=0), []).append(settings)
    return groups


def compute_worst_difference(pairs, metric, window):
    """Return the lowest of (first - second) over `pairs` of results, in points."""
    return min(100 * (a.average_metric(metric, window) - b.average_metric(metric, window)) for a, b in pairs)


def format_table(header, rows):
    return "\n".join("| " + " | ".join(map(str, row)) + " |" for row in (header, ["---"] * len(header), *rows))


def format_mean(values, factor=100):
    values = list(values)
    return "-" if None in values else f"{factor * statistics.fmean(values):.1f}"


def format_row(group, results):
    runs = [results[settings] for settings in group]
    summaries = [run.summarize_metrics() for run in runs]
    pairs = [(run, results.get(get_honest_settings(run.settings), run)) for run in runs]
    cells = []
    for metric in ("auprc", "balanced_accuracy", "slow_recall", "target_recall", "honest_bank_auprc"):
        for window in ("mid", "final") if metric in ("auprc", "balanced_accuracy") else ("final",):
            cell = format_mean(summary[f"{window}_{metric}"] for summary in summaries)
            is_attacked = group[0] != get_honest_settings(group[0])
            cells.append(f"{cell} ({compute_worst_difference(pairs, metric, window):+.1f})" if is_attacked else cell)
    for name in ("honest_weight", "victim_weight", "attacker_weight"):
        cells.append(format_mean(summary[name] for summary in summaries))
    centrals = [results.get(get_central_settings(settings)) for settings in group]
    auprcs = [central and central.curve[-1].auprc for central in centrals]
    times = [auprc and run.find_time_to_target(auprc) for run, auprc in zip(runs, auprcs, strict=True)]
    return [*cells, format_mean(auprcs), format_mean(times, 1)]


def print_results(all_settings, results, varied_fields):
    header = ["AUPRC mid", "AUPRC final", "balanced mid", "balanced final", "slow recall", "target recall"]
    header += [
        "honest-bank AUPRC",
        "honest weight",
        "victim weight",
        "attacker weight",
        "central AUPRC",
        "seconds to target",
    ]
    rows = [
        [getattr(key, name) for name in varied_fields] + format_row(group, results)
        for key, group in group_seeds(settings for settings in all_settings if settings in results).items()
    ]
    print("Means over seeds x 100; in parentheses the worst seed's difference from attack=none.")
    print(format_table(varied_fields + header, rows))


def add_sweep_options(parser):
    parser.add_argument("--jobs", type=int, default=1, help="processes, one core each")
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("axes", nargs="*", metavar="KEY=VALUE,...")
    parser.add_argument("--central", action="store_true", help="also train the central model, for the time to target")
    parser.add_argument("--curves", action="store_true", help="also print each run's checkpoints")
    add_sweep_options(parser)
    arguments = parser.parse_intermixed_args()
    axes = {key: values.split(",") for key, _, values in (axis.partition("=") for axis in arguments.axes)}
    try:
        grid = expand_grid(**axes)
    except msgspec.ValidationError as error:
        parser.error(str(error))
    paired = [get_honest_settings(settings) for settings in grid] + grid
    centrals = [get_central_settings(settings) for settings in grid] if arguments.central else []
    failure_count = run_sweep(paired + centrals, arguments.results, arguments.jobs, arguments.shard)
    results = read_results([arguments.results])
    print_results(paired, results, [key for key in axes if key == "attack" or (key != "seed" and len(axes[key]) > 1)])
    for settings in dict.fromkeys(paired) if arguments.curves else ():
        print(msgspec.json.encode(settings).decode())
        for field in ("version", "auprc", "balanced_accuracy", "honest_weight", "attacker_weight"):
            print(f"  {field}:", *(getattr(point, field) for point in results[settings].curve))
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
