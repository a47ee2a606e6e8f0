"""Run the simulations behind docs/robustness.md and print its tables.

    python benchmarks/robustness_matrix.py results.jsonl --ulb creditcard.parquet --jobs 16 [--table NAME]

An interrupted run resumes. With --shard, concatenate the shards' result files and run again to print the tables.
"""

import argparse
import itertools
import math
import statistics
import sys
from pathlib import Path

from msgspec.structs import replace
from simulation_sweep import (
    add_sweep_options,
    compute_worst_difference,
    expand_grid,
    format_mean,
    format_table,
    get_central_settings,
    get_honest_settings,
    read_results,
    run_sweep,
)

from volary.fraud.training.optimizer import DEFAULT_LEARNING_RATES
from volary.testbed.attacks import ATTACKS
from volary.testbed.attacks.standard import STANDARD_ATTACKS
from volary.testbed.simulator import SimulationSettings
from volary.testbed.synthetic import GENERATORS

OTHER_STRENGTHS = ("sign_flip@0.15", "camouflage@0.7", "backdoor@0.1")
"""The most harmful strengths that a search found besides the defaults (journal/adaptive-attacks.md)."""
OMNISCIENT_ATTACKS = ("alie", "ipm", "hidden_flip@0.3", "framing", "impersonation@2", "decoy_impersonation")
BACKDOOR_ATTACKS = ("backdoor", "feedback_backdoor", "paired_backdoor", "margin_backdoor", "unit_backdoor")
STRONGEST_ATTACKS = (
    *BACKDOOR_ATTACKS,
    "broad_backdoor",
    "unit_deactivation",
    "sign_flip",
    "alie",
    "min_max",
    "score_shift",
)
BANK_ATTACKS = ("embedding_flip", "bank_flip", "broad_backdoor@4", "unit_deactivation")
BURST_ATTACKS = ("sign_flip", "label_flip@100", "backdoor@100", "overlapping_flip", "spike")
BURST_PERIODS = (60.0, 250.0)
GENERATOR_NAMES = [name for name in GENERATORS if name != "issuers"]
"""`issuers` is held out from tuning."""
DETAILED_GENERATORS = ("clusters", "checkouts")
"""These get every attack, and backdoors with fewer holders."""
COMPARISON_RULES = ("default", "unfiltered", "mean", "multi_krum", "trimmed_mean", "centered_clipping")
BACKDOOR_CASES = ((0.25, None, "every_buffer"),)
"""Attacker share, honest holders and placement."""
DETAILED_BACKDOOR_CASES = (
    (0.1, None, "every_buffer"),
    (0.1, 6, "every_buffer"),
    (0.25, 16, "every_buffer"),
    (0.25, 12, "every_buffer"),
    (0.25, 6, "every_buffer"),
    (0.25, 12, "fastest"),
    (0.25, None, "banks"),
)
ATTACKER_SHARES = (0.1, 0.25)
LIMIT_POINTS = 2.0
PROMISED_METRICS = ("auprc", "balanced_accuracy")
VARIANTS = {
    "default": {},
    "Adam": {"optimizer": "adam"},
    "plain Adam": {"optimizer": "adam", "shared_moment_share": 0.0, "learning_rate": 0.002},
    "no emphasis": {"is_emphasizing": False},
    "final_embedding_factor 1": {"final_embedding_factor": 1.0},
    "SGD rate / 3": {"learning_rate": DEFAULT_LEARNING_RATES["sgd"] / 3},
    "SGD rate x 3": {"learning_rate": DEFAULT_LEARNING_RATES["sgd"] * 3},
    "10 local steps": {"local_step_count": 10},
    "100 local steps": {"local_step_count": 100},
    "1,000 local steps, 24 trainers": {"local_step_count": 1000, "bank_count": 12, "trainers_per_bank": 2},
    "Adam, 10 local steps": {"optimizer": "adam", "local_step_count": 10},
    "Adam, 1,000 local steps, 24 trainers": {
        "optimizer": "adam",
        "local_step_count": 1000,
        "bank_count": 12,
        "trainers_per_bank": 2,
    },
    "24 trainers": {"bank_count": 12, "trainers_per_bank": 2},
    "400 trainers": {"bank_count": 100},
    "arrival rate x 3": {"arrival_rate_factor": 3.0},
    "arrival rate / 3": {"arrival_rate_factor": 0.333},
    "downlink budget scaled as for 50M": {"downlink_bytes_per_second": 250},
    "1M parameters": {"parameter_count": 1_000_000},
}
LARGE_VARIANTS = {
    "1,200 trainers, 1M parameters": {"bank_count": 300, "parameter_count": 1_000_000, "mean_record_count": 10_000},
    "24 trainers, 50M parameters": {"bank_count": 12, "trainers_per_bank": 2, "parameter_count": 50_000_000},
}


class Matrix:
    """Each table method reads runs through `get_runs`, so a pass with no results lists the runs that it needs."""

    def __init__(self, ulb_path, seeds, results):
        self.data_sets = {name: {"data": name} for name in GENERATOR_NAMES}
        if ulb_path:
            self.data_sets["ULB"] = {"data": str(ulb_path), "parameter_count": 30_000, "duration_seconds": 750.0}
        self.seeds, self.results, self.missing = seeds, results, []

    def get_runs(self, all_settings):
        """Return the results of `all_settings`, or [] if one is missing."""
        missing = [settings for settings in all_settings if settings not in self.results]
        self.missing += missing
        return [] if missing else [self.results[settings] for settings in all_settings]

    def get_pairs(self, get_reference=get_honest_settings, **fields):
        grid = expand_grid(**{"seed": self.seeds, **fields})
        runs, references = self.get_runs(grid), self.get_runs(list(map(get_reference, grid)))
        return list(zip(runs, references, strict=True)) if runs and references else []

    def format_attack_cell(self, metrics=PROMISED_METRICS, **fields):
        """The worst seed and window of each metric. Bold is beyond the limit."""
        if not (pairs := self.get_pairs(**fields)):
            return "-"
        return " / ".join(format_worst(pairs, metric, LIMIT_POINTS) for metric in metrics)

    def tabulate_attack_columns(self, columns, names=(*ATTACKS, *OTHER_STRENGTHS), omniscient_names=OMNISCIENT_ATTACKS):
        attacks = [("(attackers removed)", {"are_attackers_removed": True})]
        attacks += [(name, {"attack": name}) for name in names if name != "none"]
        attacks += [(f"{name}, omniscient", {"attack": name, "is_omniscient": True}) for name in omniscient_names]
        honest_row = ["none (final values)"]
        for fields in map(dict, columns.values()):
            metrics = fields.pop("metrics", PROMISED_METRICS)
            runs = self.get_runs(expand_grid(seed=self.seeds, **fields))
            honest_row.append(" / ".join(format_average(runs, metric) for metric in metrics))
        rows = [
            [label, *(self.format_attack_cell(**attack, **fields) for fields in columns.values())]
            for label, attack in attacks
        ]
        return ["Attack", *columns], [honest_row, *rows]

    def tabulate_attacks(self):
        return self.tabulate_attack_columns(
            {
                f"{name} {share:.0%}": {**fields, "attacker_share": share}
                for (name, fields), share in itertools.product(self.data_sets.items(), ATTACKER_SHARES)
                if name in (*DETAILED_GENERATORS, "ULB")
            }
        )

    def tabulate_generators(self):
        names = [name for name in GENERATOR_NAMES if name not in DETAILED_GENERATORS]
        columns = {name: {"data": name, "attacker_share": 0.25} for name in names}
        return self.tabulate_attack_columns(columns, STRONGEST_ATTACKS, ())

    def tabulate_placements(self):
        columns = {name: {"placement": name, "attacker_share": 0.25} for name in ("fastest", "banks")}
        columns["banks, AUPRC at the other banks"] = {**columns["banks"], "metrics": ("honest_bank_auprc",)}
        return self.tabulate_attack_columns(columns)

    def tabulate_banks(self):
        """The attacks that need whole banks, on every data set."""
        columns = {
            name: {**fields, "attacker_share": 0.25, "placement": "banks"} for name, fields in self.data_sets.items()
        }
        return self.tabulate_attack_columns(columns, BANK_ATTACKS, ())

    def tabulate_bursts(self):
        rows = []
        for (name, data_fields), period in itertools.product(self.data_sets.items(), BURST_PERIODS):
            fields = {**data_fields, "attacker_share": 0.25, "placement": "bursts", "burst_period_seconds": period}
            cells = [self.format_attack_cell(**fields, attack=attack, checkpoint_count=120) for attack in BURST_ATTACKS]
            rows.append([name, f"{period:.0f}", *cells])
        return ["Data", "Period, s", *BURST_ATTACKS], rows

    def tabulate_rules(self):
        columns = {rule: {"rule": rule, "attacker_share": 0.25} for rule in COMPARISON_RULES}
        return self.tabulate_attack_columns(columns, [attack.name for attack in STANDARD_ATTACKS], ())

    def tabulate_honest(self):
        """The second row of a data set shows the noise: the unfiltered run against itself, with other batches."""
        rows = []
        variants = {"": {}, ", noise": {"rule": "unfiltered", "batch_seed": 1}}
        for (name, fields), (suffix, variant) in itertools.product(self.data_sets.items(), variants.items()):
            if pairs := self.get_pairs(lambda run: replace(run, rule="unfiltered", batch_seed=0), **fields, **variant):
                cells = [format_worst(pairs, metric, 1.0) for metric in ("auprc", "balanced_accuracy")]
                slow_recall = format_average([run for run, _ in pairs], "slow_recall")
                cells += [slow_recall, format_worst(pairs, "slow_recall", 3.0)]
                rows.append([name + suffix, *cells, *format_retained_weights(pairs)])
        header = ["AUPRC", "Balanced accuracy", "Slow-bank recall", "Its difference", "Weight kept", "Lowest bank"]
        return ["Data", *header], rows

    def tabulate_speed(self):
        rows = []
        for name, fields in self.data_sets.items():
            if pairs := self.get_pairs(get_central_settings, **fields):
                rows.append([name, "default", *format_convergence(pairs)])
        return ["Data", "Rule", *CONVERGENCE_HEADER], rows

    def tabulate_backdoor(self):
        rows = []
        cases = [
            (name, *case)
            for name in GENERATOR_NAMES
            for case in BACKDOOR_CASES + DETAILED_BACKDOOR_CASES * (name in DETAILED_GENERATORS)
        ]
        for name, share, holder_count, placement in cases:
            fields = {
                "data": name,
                "attacker_share": share,
                "target_holder_count": holder_count,
                "placement": placement,
            }
            all_pairs = [self.get_pairs(**fields, attack=attack) for attack in BACKDOOR_ATTACKS]
            if all(all_pairs):
                honest_runs = [run for _, run in all_pairs[0]]
                holders = ", ".join(map(str, sorted({run.target_holder_count for run in honest_runs})))
                cells = [format_worst(pairs, "target_recall", 10.0) for pairs in all_pairs]
                recall = format_average(honest_runs, "target_recall")
                rows.append([name, placement, len(honest_runs[0].attackers), holders, recall, *cells])
        return ["Data", "Placement", "Attackers", "Honest holders", "Honest recall", *BACKDOOR_ATTACKS], rows

    def tabulate_ejection(self):
        rows = []
        cases = [(name, "every_buffer") for name in self.data_sets] + [("clusters", "banks")]
        for (name, placement), attack in itertools.product(
            cases, ("framing", "impersonation@2", "decoy_impersonation")
        ):
            fields = {**self.data_sets[name], "placement": placement, "attacker_share": 0.25}
            if pairs := self.get_pairs(**fields, attack=attack, is_omniscient=True):
                victims = min(a.average_weight(a.victims) / b.average_weight(a.victims) for a, b in pairs)
                rows.append([name, placement, attack, format_retained_weights(pairs)[0], f"{victims:.0%}"])
        return ["Data", "Placement", "Attack", "Weight kept, all honest trainers", "Victims"], rows

    def tabulate_delay(self):
        """The attacks that delay the target most. The steep part of the curve lies before the `mid` window."""
        rows = []
        for name in DETAILED_GENERATORS:
            for share in ATTACKER_SHARES:
                fields = {**self.data_sets[name], "attacker_share": share}
                pairs = {attack: self.get_pairs(get_central_settings, **fields, attack=attack) for attack in ATTACKS}
                if all(pairs.values()):
                    times = {attack: compute_mean_time(attack_pairs) for attack, attack_pairs in pairs.items()}
                    honest_time, median_time = times.pop("none"), statistics.median(times.values())
                    slowest = ", ".join(f"{key} {times[key]:.0f}" for key in sorted(times, key=times.get)[:-4:-1])
                    rows.append([name, f"{share:.0%}", f"{honest_time:.0f}", f"{median_time:.0f}", slowest])
        return ["Data", "f/K", "No attack", "Median attack", "Slowest three"], rows

    def tabulate_variants(self, variants=VARIANTS, **overrides):
        rows = []
        for label, fields in variants.items():
            pairs = self.get_pairs(get_central_settings, **fields, **overrides)
            attacked = self.format_attack_cell(**fields, **overrides, attack="sign_flip", attacker_share=0.25)
            rows += [[label, *format_convergence(pairs), attacked]] if pairs else []
        return ["Setting", *CONVERGENCE_HEADER, "sign_flip 25%"], rows

    def tabulate_large(self):
        return self.tabulate_variants(LARGE_VARIANTS, seed=self.seeds[0], duration_seconds=600.0, checkpoint_count=20)


TABLE_NAMES = (
    "large",
    "variants",
    "attacks",
    "generators",
    "honest",
    "speed",
    "backdoor",
    "ejection",
    "delay",
    "bursts",
    "placements",
    "banks",
    "rules",
)
CONVERGENCE_HEADER = ["AUPRC mid-run", "Final", "Central", "Lowest share of central", "Seconds to target, by seed"]


def format_average(runs, metric, window="final"):
    return format_mean(run.average_metric(metric, window) for run in runs) if runs else "-"


def format_worst(pairs, metric, limit):
    difference = round(min(compute_worst_difference(pairs, metric, window) for window in ("mid", "final")), 1)
    return f"**{difference:+.1f}**" if difference < -limit else f"{difference:+.1f}"


def format_retained_weights(pairs):
    """Return the worst seed's honest weight relative to the reference run: of all trainers, and of one bank."""
    totals, banks = [], []
    for run, reference in pairs:
        honest, bank_size = run.get_honest_trainers(), run.settings.trainers_per_bank
        totals.append(run.average_weight(honest) / reference.average_weight(honest))
        for bank in range(run.settings.bank_count):
            trainers = [trainer for trainer in honest if trainer // bank_size == bank]
            if reference_weight := reference.average_weight(trainers):
                banks.append(run.average_weight(trainers) / reference_weight)
    return f"{min(totals):.1%}", f"{min(banks):.0%}"


def compute_mean_time(pairs):
    return statistics.fmean(run.find_time_to_target(central.curve[-1].auprc) or math.inf for run, central in pairs)


def format_convergence(pairs):
    runs, centrals = [run for run, _ in pairs], [central.curve[-1].auprc for _, central in pairs]
    share = min(run.average_metric("auprc", "final") / central for run, central in zip(runs, centrals, strict=True))
    times = [run.find_time_to_target(central) for run, central in zip(runs, centrals, strict=True)]
    return [
        *(format_average(runs, "auprc", window) for window in ("mid", "final")),
        f"{100 * statistics.fmean(centrals):.1f}",
        f"{share:.1%}",
        ", ".join("never" if time is None else f"{time:.0f}" for time in times),
    ]


def estimate_cost(settings: SimulationSettings):
    """Relative CPU time, so that the longest runs start first."""
    step_cost = settings.local_step_count * max(1, settings.parameter_count / 1_000_000)
    return settings.bank_count * settings.trainers_per_bank * step_cost * settings.duration_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("--ulb", type=Path, help="the ULB credit card data set as Parquet; else its cells are omitted")
    parser.add_argument("--seeds", type=int, nargs="+", default=[700, 701, 702])
    parser.add_argument("--table", choices=TABLE_NAMES, nargs="+", default=TABLE_NAMES)
    parser.add_argument("--print-only", action="store_true", help="run nothing; a cell without results shows '-'")
    add_sweep_options(parser)
    arguments = parser.parse_args()
    failure_count = 0
    if not arguments.print_only:
        plan = Matrix(arguments.ulb, arguments.seeds, {})
        for name in arguments.table:
            getattr(plan, f"tabulate_{name}")()
        ordered = sorted(plan.missing, key=estimate_cost, reverse=True)
        failure_count = run_sweep(ordered, arguments.results, arguments.jobs, arguments.shard)
    matrix = Matrix(arguments.ulb, arguments.seeds, read_results([arguments.results]))
    for name in arguments.table:
        print(f"\n{name}\n\n{format_table(*getattr(matrix, f'tabulate_{name}')())}")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
