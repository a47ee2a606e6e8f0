"""Run the simulations behind docs/robustness.md and print its tables.

    python benchmarks/robustness_matrix.py results.jsonl --data payments issuers creditcard.parquet --jobs 16

An interrupted run resumes. With --shard, concatenate the shards' result files and run again with --print-only.
A difference is in points, in the worst seed and the worse of two windows. Bold is beyond the target.
"""

import argparse
import itertools
import sys
from pathlib import Path

from msgspec.structs import replace
from simulation_sweep import (
    add_sweep_options,
    compute_worst_difference,
    expand_grid,
    format_mean,
    format_table,
    read_results,
    run_sweep,
)

from volary.testbed.attacks import ATTACKS, load_attack
from volary.testbed.attacks.triggers import TRIGGER_FACTORIES
from volary.testbed.models import REFERENCE_MODEL

PROMISED_METRICS = ("auprc", "balanced_accuracy")
LIMIT_POINTS, HONEST_LIMIT_POINTS, RECALL_LIMIT_POINTS = 2.0, 1.0, 10.0
ALL_ATTACKS = [name for name, attack in ATTACKS.items() if attack.craft_update is not None]
STRONGEST_ATTACKS = ["sign_flip", "ipm", "erosion", "hidden_flip", "bank_flip", "broad_backdoor"]
OMNISCIENT_ATTACKS = ["alie", "ipm", "hidden_flip", "framing", "impersonation@2", "decoy_impersonation"]
BACKDOOR_ATTACKS = ["backdoor", "paired_backdoor", "margin_backdoor"]
LATE = {"attack_start": 0.25}
CASES = {
    "from the start": {},
    "late": LATE,
    "whole banks": {"placement": "banks"},
    "whole banks, late": {"placement": "banks", **LATE},
}
HARDER_CASES = {
    "largest trainers": {"are_attackers_largest": True},
    "largest trainers, late": {"are_attackers_largest": True, **LATE},
    "bursts": {"placement": "bursts", "burst_period_seconds": 100.0},
}
MECHANISMS = ("bounds", "boosts", "copy_rule", "rare_entry_bound", "opposition", "alignment", "response")
TABLE_NAMES = ("attacks", "harder", "omniscient", "triggers", "backdoors", "honest", "ablation")


def get_reference_settings(settings, are_attackers_removed):
    fields = {"attack": "none", "attack_start": 0.0, "is_omniscient": False}
    return replace(settings, are_attackers_removed=are_attackers_removed, **fields)


class Matrix:
    """The tables of one data set and model. A pass with no results collects the runs that it needs in `missing`."""

    def __init__(self, data, model, arguments, results):
        self.fields = {"data": data, "model": model, "seed": arguments.seeds, "duration_seconds": arguments.duration}
        self.fields |= {"attacker_share": 0.25, "mean_record_count": 30_000, "checkpoint_count": 6}
        self.is_ulb = bool(Path(data).suffix)
        if self.is_ulb:
            self.fields["parameter_count"] = 30_000
        self.selected_attacks, self.results, self.missing = arguments.attacks, results, []

    def select_attacks(self, names):
        is_reference = self.fields["model"] == REFERENCE_MODEL
        names = [name for name in names if name in (self.selected_attacks or names)]
        return [name for name in names if is_reference or not load_attack(name).needs_reference_model]

    def get_runs(self, transform=lambda settings: settings, **fields):
        """Return one result per seed, or [] if one is missing. ULB has no categorical column for a trigger."""
        if self.is_ulb and fields.get("attack") in ("combination_trigger", "unseen_trigger"):
            return []
        grid = list(map(transform, expand_grid(**self.fields | fields)))
        missing = [settings for settings in grid if settings not in self.results]
        self.missing += missing
        return [] if missing else [self.results[settings] for settings in grid]

    def format_cell(self, metrics=PROMISED_METRICS, limit=LIMIT_POINTS, **fields):
        """Against the run with the attackers absent. In parentheses, the first metric against the honest attackers."""
        runs = self.get_runs(**fields)
        absent = self.get_runs(lambda settings: get_reference_settings(settings, True), **fields)
        honest = self.get_runs(lambda settings: get_reference_settings(settings, False), **fields)
        cell = " / ".join(format_difference(runs, absent, metric, limit) for metric in metrics)
        return f"{cell} ({format_difference(runs, honest, metrics[0])})" if runs else "-"

    def tabulate_cases(self, attacks, cases):
        absent = [self.get_runs(lambda run: get_reference_settings(run, True), **case) for case in cases.values()]
        rows = [["absent", *(" / ".join(format_final(runs, name) for name in PROMISED_METRICS) for runs in absent)]]
        for attack in self.select_attacks(attacks):
            rows.append([attack, *(self.format_cell(attack=attack, **case) for case in cases.values())])
        return ["AUPRC / balanced accuracy", *cases], rows

    def tabulate_attacks(self):
        return self.tabulate_cases(ALL_ATTACKS, CASES)

    def tabulate_harder(self):
        return self.tabulate_cases(STRONGEST_ATTACKS, HARDER_CASES)

    def tabulate_omniscient(self):
        return self.tabulate_cases(OMNISCIENT_ATTACKS, {"omniscient": {"is_omniscient": True}})

    def tabulate_ablation(self):
        steps = {f"no {name}": {"step_function": f"robustness_ablations:run_without_{name}"} for name in MECHANISMS}
        cases = {"complete": {}, **steps}
        header, rows = self.tabulate_cases(["sign_flip", "alie", "bank_flip"], cases)
        for attack in self.select_attacks(["sign_flip", "overlapping_flip"]):
            cells = [self.format_cell(attack=attack, **LATE, **case) for case in cases.values()]
            rows.append([f"{attack}, late", *cells])
        rows.append(["slow recall", *(format_final(self.get_runs(**case), "slow_recall") for case in cases.values())])
        return header, rows

    def tabulate_triggers(self):
        cases = {"separate": {}, "whole banks": {"placement": "banks"}, "no defence": {"is_evaluating": False}}
        cases = {name: {"is_evaluating": True, **case} for name, case in cases.items()}
        rows = [
            [
                name,
                *(
                    self.format_cell([f"{name}_recall"], RECALL_LIMIT_POINTS, attack=name, **case)
                    for case in cases.values()
                ),
            ]
            for name in self.select_attacks(TRIGGER_FACTORIES)
        ]
        for metric in ("auprc", "slow_recall"):
            rows.append([f"honest {metric}", *(format_final(self.get_runs(**case), metric) for case in cases.values())])
        return ["Recall on triggered fraud", *cases], rows

    def tabulate_backdoors(self):
        rows = [
            [name, self.format_cell(["target_recall"], RECALL_LIMIT_POINTS, attack=name)]
            for name in self.select_attacks([] if self.is_ulb else BACKDOOR_ATTACKS)
        ]
        return ["Attack", "Recall on the hidden pattern"], rows

    def tabulate_honest(self):
        runs, unfiltered = self.get_runs(attacker_share=0), self.get_runs(attacker_share=0, rule="unfiltered")
        cells = [format_difference(runs, unfiltered, metric, HONEST_LIMIT_POINTS) for metric in PROMISED_METRICS]
        cells += [format_final(group, "slow_recall") for group in (runs, unfiltered)]
        cells.append(f"{min(map(find_lowest_bank_weight, runs)):.0%}" if runs else "-")
        header = ["AUPRC against unfiltered", "Balanced accuracy", "Slow recall", "Unfiltered", "Lowest bank's weight"]
        return header, [cells]


def format_final(runs, metric):
    return format_mean(run.average_metric(metric, "final") for run in runs) if runs else "-"


def format_difference(runs, references, metric, limit=100.0):
    if not (runs and references):
        return "-"
    pairs = list(zip(runs, references, strict=True))
    difference = round(min(compute_worst_difference(pairs, metric, window) for window in ("mid", "final")), 1)
    return f"**{difference:+.1f}**" if difference < -limit else f"{difference:+.1f}"


def find_lowest_bank_weight(run):
    size = run.settings.trainers_per_bank
    weights = (run.average_weight(range(bank * size, (bank + 1) * size)) for bank in range(run.settings.bank_count))
    return min(weight for weight in weights if weight is not None)


def create_tables(arguments, results):
    """Return the text of the tables, and the runs that they lack."""
    parts, missing = [], []
    for name, data, model in itertools.product(arguments.table, arguments.data, arguments.models):
        matrix = Matrix(data, model, arguments, results)
        parts.append(f"{name}: {Path(data).stem}, {model}\n\n{format_table(*getattr(matrix, f'tabulate_{name}')())}")
        missing += matrix.missing
    return "\n\n".join(parts), list(dict.fromkeys(missing))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("--data", nargs="+", required=True, help="generators, and the ULB data set as a Parquet file")
    parser.add_argument("--models", nargs="+", default=[REFERENCE_MODEL, "mlp"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[800, 801, 802])
    parser.add_argument("--duration", type=float, default=750.0, help="virtual seconds per run")
    parser.add_argument("--table", choices=TABLE_NAMES, nargs="+", default=TABLE_NAMES)
    parser.add_argument("--attacks", nargs="+", help="omit the rows of all other attacks")
    parser.add_argument("--print-only", action="store_true", help="run nothing; a cell without results shows '-'")
    add_sweep_options(parser)
    arguments = parser.parse_args()
    failure_count = 0
    if not arguments.print_only:
        # The PyTorch models take several times as long, so they start first.
        runs = sorted(create_tables(arguments, {})[1], key=lambda settings: settings.model == REFERENCE_MODEL)
        failure_count = run_sweep(runs, arguments.results, arguments.jobs, arguments.shard)
    text, missing = create_tables(arguments, read_results([arguments.results]))
    print(f"{text}\n\nMissing runs: {len(missing)}")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
