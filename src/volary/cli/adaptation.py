"""`volary adapt` and `compare`: a bank's own model, and its gain on the bank's records."""

import importlib.util
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import typer
from threadpoolctl import threadpool_limits

from volary.cli.common import JsonOption, interrupt_on_sigterm, print_json, print_table
from volary.cli.data_options import add_data_options, check_outside_data, create_data_config
from volary.cli.scoring import DataArgument, ModelArgument, OutputArgument, guard_output
from volary.cli.trainer_split import TrainerData, read_trainer_data
from volary.evaluation.comparison import Estimate
from volary.files import write_output_file
from volary.fraud.adaptation.adaptation import adapt_file
from volary.fraud.adaptation.comparison import Comparison, ComparisonOptions, compare_files
from volary.fraud.adaptation.records import sample_records, warn_of_unknown_maturity
from volary.fraud.scoring.scorer import Scorer
from volary.protocol.errors import InputError

TrainerOption = Annotated[
    Path | None, typer.Option("--trainer", metavar="CONFIG", help="Use this trainer's holdout and `data` keys.")
]


def _read_bank_data(trainer_path: Path | None, data_path: Path, data_options: dict[str, Any]) -> TrainerData:
    if trainer_path is None:
        return TrainerData(create_data_config(data_path, data_options), None)
    data = read_trainer_data(trainer_path, data_path, data_options)
    if data.state_directory is None:
        raise InputError(f"the trainer of {trainer_path} holds no record out under a privacy policy; omit --trainer")
    return data


def _describe_split(split: str, is_trainer_split: bool, maturity_days: float | None) -> str:
    if split == "none":
        return "The baseline trained on --training-data."
    if split == "random":
        text = "The split is random, which can overstate the quality on future records; set --time-column."
    else:
        scope = "" if is_trainer_split else " of the bank's own models"
        text = f"They are later than the training records{scope}, and label_maturity_days is {maturity_days or 0:g}."
    if is_trainer_split:
        return f"{text} The trainer holds them out."
    return f"{text} Whether the shared version has trained on them is unknown, since the split is not a trainer's."


@add_data_options
@interrupt_on_sigterm()
def adapt_to_bank(
    data_options: dict[str, Any],
    model_path: ModelArgument,
    data_path: DataArgument,
    output_path: OutputArgument,
    trainer_path: TrainerOption = None,
) -> None:
    """Write this bank's own model: a blend of the version, a fine-tuned copy and trees of the bank's records."""
    (config, trainer_directory), rng = _read_bank_data(trainer_path, data_path, data_options), np.random.default_rng(0)
    check_outside_data(output_path, data_path)
    with guard_output(output_path, model_path, data_path):
        output_path.parent.stat()
    schema = Scorer(model_path).schema
    records = sample_records(config, schema, rng, trainer_directory)
    warn_of_unknown_maturity(config, records)
    with threadpool_limits(1, "blas"):  # The matrices are too small for threads.
        adaptation = adapt_file(model_path, records, rng)
    with guard_output(output_path, model_path, data_path):
        write_output_file(output_path, adaptation.encode_file())
    print_table(["Model", "AUPRC"], [[name, f"{auprc:.3f}"] for name, auprc in adaptation.auprcs.items()])
    split = "time" if records.is_split_by_time else "random"
    print(
        f"Wrote {output_path}. The blend was fitted on these held-out records, with {records.validation.labels.sum()}"
        f" frauds. {_describe_split(split, records.is_trainer_split, records.maturity_days)}"
    )


@add_data_options
@interrupt_on_sigterm()
def compare_on_records(
    data_options: dict[str, Any],
    data_path: DataArgument,
    model_paths: Annotated[list[Path], typer.Argument(metavar="MODEL...", help="Exported or adapted models.")],
    trainer_path: TrainerOption = None,
    training_path: Annotated[
        Path | None, typer.Option("--training-data", help="Train the baseline on it, and compare on all of DATA.")
    ] = None,
    score_column: Annotated[str | None, typer.Option(help="Holds the scores of the bank's current model.")] = None,
    amount_column: Annotated[str | None, typer.Option(help="Weights the value recall.")] = None,
    alert_rate: Annotated[float, typer.Option(min=0, max=1, help="Share of all records that is flagged.")] = 0.005,
    daily_alert_count: Annotated[int, typer.Option("--alerts-per-day", min=1, help="k of precision at k.")] = 100,
    plot_path: Annotated[Path | None, typer.Option("--plot", help="Write the precision curves as PNG.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Compare models, a LightGBM of the bank's own records and its current scores, with confidence intervals."""
    if np.isnan(alert_rate):
        raise InputError("--alert-rate is nan, expected a share from 0 to 1")
    if plot_path and not importlib.util.find_spec("matplotlib"):
        raise InputError("--plot needs matplotlib, which the extra `full` installs")
    config, trainer_directory = _read_bank_data(trainer_path, data_path, data_options)
    options = ComparisonOptions(
        alert_rate, daily_alert_count, training_path, score_column, amount_column, trainer_directory
    )
    scorers = {path: Scorer(path) for path in model_paths}
    comparison = compare_files(scorers, config, options)
    (print_json if as_json else _print_comparison)(comparison)
    if plot_path:
        for model_path in model_paths:
            with guard_output(plot_path, model_path, training_path):
                plot_path.parent.stat()
        with guard_output(plot_path, model_paths[0], data_path):
            _write_plot(plot_path, comparison)


def _format_estimate(estimate: Estimate | None) -> str | None:
    return None if estimate is None else f"{estimate.value:.3f} [{estimate.low:.3f}, {estimate.high:.3f}]"


def _print_comparison(comparison: Comparison) -> None:
    headers = {
        "auprc": "AUPRC",
        "auprc_difference": "Minus the first",
        "recall": f"Recall at {100 * comparison.alert_rate:g}%",
        "value_recall": "Value recall",
        "daily_precision": f"Precision at {comparison.daily_alert_count} a day",
    }
    rows: list[list[object]] = [
        [name, *(_format_estimate(getattr(metrics, field)) for field in headers)]
        for name, metrics in comparison.models.items()
    ]
    print_table(["Model", *headers.values()], rows)
    print(
        f"95% intervals from {comparison.record_count} records with {comparison.fraud_count} frauds."
        f" {_describe_split(comparison.split, comparison.is_trainer_split, comparison.label_maturity_days)}"
    )


def _write_plot(path: Path, comparison: Comparison) -> None:
    from matplotlib.figure import Figure  # Optional, and slow to import.

    figure = Figure(figsize=(7, 5), layout="constrained")
    axes, lines, labels = figure.subplots(), [], []
    for name, metrics in comparison.models.items():
        precisions = metrics.precision_by_recall
        lines += axes.plot(np.arange(1, len(precisions) + 1) / len(precisions), precisions)
        labels.append(f"{name}: {_format_estimate(metrics.auprc)}")
    axes.set(xlabel="Recall", ylabel="Precision", xlim=(0, 1), ylim=(0, 1.02), title=f"{comparison.fraud_count} frauds")
    for text in axes.legend(lines, labels, title="AUPRC").get_texts():
        text.set_parse_math(False)
    figure.savefig(path, format="png", dpi=120)


def register_commands(app: typer.Typer) -> None:
    app.command("adapt")(adapt_to_bank)
    app.command("compare")(compare_on_records)
