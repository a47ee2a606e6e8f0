"""Run a grid of attacks, and print what each costs against the same run with the attackers' updates removed.

    python benchmarks/robustness_matrix.py results.jsonl seed=900,901 data=payments,issuers attack=sign_flip,label_flip

Each KEY=VALUE,... names a field of SimulationSettings. `attack=all` selects every attack. A cell is the worst loss over
seeds and data sets, in points. A run that the results file holds is not repeated, so use a new file after a change.
"""

import argparse
import statistics
import sys
from pathlib import Path

from msgspec.structs import replace
from simulation_sweep import add_sweep_options, expand_grid, format_table, read_results, run_sweep

from volary.testbed.attacks import ATTACKS, load_attack
from volary.testbed.attacks.triggers import TRIGGER_FACTORIES
from volary.testbed.models import REFERENCE_MODEL
from volary.testbed.simulator import SimulationSettings

DEFAULT_AXES = {"attacker_share": 0.25, "duration_seconds": 250, "checkpoint_count": 1}
COLUMNS = ("Runs", "AUPRC", "Balanced accuracy", "Honest banks", "One honest bank", "Recall", "Attackers' weight")


def get_reference_settings(settings):
    fields = {"attack": "none", "attack_start": 0.0, "is_omniscient": False, "are_attackers_removed": True}
    return replace(settings, step_function=SimulationSettings().step_function, **fields)


def is_supported(settings):
    return settings.model == REFERENCE_MODEL or not load_attack(settings.attack).needs_reference_model


def find_recall_metric(attack):
    """Return the field of `Checkpoint` with the recall on the frauds that `attack` hides, or None."""
    trigger = next((name for name in TRIGGER_FACTORIES if name in attack), None)
    return f"{trigger}_recall" if trigger else "target_recall" if "backdoor" in attack else None


def measure_losses(run, reference):
    """Return one value or None for each of the losses in COLUMNS. Only runs on streams score each bank."""
    final, expected = run.curve[-1], reference.curve[-1]
    attacker_banks = {trainer // run.settings.trainers_per_bank for trainer in run.attackers}
    bank_pairs = enumerate(zip(expected.bank_auprcs, final.bank_auprcs, strict=True))
    bank_losses = [first - second for bank, (first, second) in bank_pairs if bank not in attacker_banks]
    metrics = ("auprc", "balanced_accuracy", "honest_bank_auprc", find_recall_metric(run.settings.attack))
    *losses, recall_loss = (name and getattr(expected, name) - getattr(final, name) for name in metrics)
    return [*losses, max(bank_losses, default=None), recall_loss]


def format_row(runs, results):
    losses = [measure_losses(run, results[get_reference_settings(run.settings)]) for run in runs]
    cells = ["-" if None in column else f"{100 * max(column):.1f}" for column in zip(*losses, strict=True)]
    return [len(runs), *cells, f"{statistics.fmean(run.average_weight(run.attackers) or 0 for run in runs):.2f}"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("axes", nargs="*", metavar="KEY=VALUE,...")
    add_sweep_options(parser)
    arguments = parser.parse_intermixed_args()
    axes = {key: values.split(",") for key, _, values in (axis.partition("=") for axis in arguments.axes)}
    if axes.get("attack") == ["all"]:
        axes["attack"] = [name for name, attack in ATTACKS.items() if attack.craft_update is not None]
    grid = list(filter(is_supported, expand_grid(**DEFAULT_AXES | axes)))
    references = list(map(get_reference_settings, grid))
    failure_count = run_sweep(references + grid, arguments.results, arguments.jobs, arguments.shard)

    results, groups = read_results([arguments.results]), {}
    varied = [key for key in axes if key == "attack" or (key not in ("seed", "data") and len(axes[key]) > 1)]
    for settings, reference in zip(grid, references, strict=True):
        if settings in results and reference in results:
            groups.setdefault(tuple(getattr(settings, key) for key in varied), []).append(results[settings])
    print(format_table([*varied, *COLUMNS], [[*key, *format_row(runs, results)] for key, runs in groups.items()]))
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
