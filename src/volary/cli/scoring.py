"""`volary evaluate`, `score`, `calibrate` and `export-onnx`: use an exported model without the store."""

import math
import os
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import count, repeat
from pathlib import Path
from typing import Annotated, TextIO, TypeAlias

import msgspec
import numpy as np
import typer
from numpy.typing import NDArray

from volary.cli.read_options import (
    DecimalCategoriesOption,
    DecimalMarkOption,
    DifferingColumnsOption,
    EncodingOption,
    EscapeOption,
    EscapeScopeOption,
    MultilineOption,
    QuoteOption,
    TimestampFormatOption,
    parse_read_options,
)
from volary.configuration import load_config
from volary.evaluation.ranking import rank_scores
from volary.files import check_not_credential, write_output_file
from volary.fraud.evaluation.final_labels import find_final_labels
from volary.fraud.evaluation.metrics import DEFAULT_FALSE_POSITIVE_RATE
from volary.fraud.input.dataset import Dataset
from volary.fraud.input.discovery import list_files
from volary.fraud.input.range_check import RangeCheck
from volary.fraud.input.record_times import DateOrder, TimeColumn, UnorderedTimesError, select_time_column
from volary.fraud.input.tabular import stream_sourced_batches
from volary.fraud.model.files import save_model_with_metadata
from volary.fraud.model.network import Floats
from volary.fraud.model.trained_frauds import TrainedFraudCheck
from volary.fraud.records.loader import LocalData
from volary.fraud.records.timeline import MAX_MATURITY_DAYS
from volary.fraud.scoring.calibration import CALIBRATION_KEY, Calibration, fit_calibration
from volary.fraud.scoring.scorer import Scorer
from volary.model_origin import derive_metadata
from volary.protocol.errors import InputError

ModelArgument = Annotated[Path, typer.Argument(metavar="MODEL", help="Safetensors file written by `volary export`.")]
DataArgument = Annotated[Path, typer.Argument(metavar="DATA", help="Parquet or CSV file, directory or quoted glob.")]
OutputArgument = Annotated[Path, typer.Argument(metavar="OUTPUT", help="The file to write.")]

Source: TypeAlias = tuple[Path, NDArray[np.int64]]
"""A file, and the row numbers of consecutive records."""

_OUTPUT_ROW_COUNT = 65_536
_THRESHOLD_MARGIN = 2e-5
"""Relative, or absolute below 1. It exceeds the differences of float32 rounding between batch sizes and runtimes."""


def score_batches(scorer: Scorer, batches: Iterable[Dataset]) -> tuple[Floats, NDArray[np.bool_]]:
    """Return the scores and labels of every record: 5 bytes each."""
    scores, labels = bytearray(), bytearray()
    for batch in batches:
        scores += scorer.score_dataset(batch).tobytes()
        labels += batch.labels.tobytes()
    return np.frombuffer(scores, np.float32), np.frombuffer(labels, np.bool_)


@contextmanager
def guard_output(output_path: Path, model_path: Path, data_path: Path | None = None) -> Iterator[None]:
    """Refuse to overwrite an input or a credential, and report a failed write as InputError."""
    input_paths = [model_path, *(file.path for file in (list_files(data_path) if data_path else ()))]
    try:
        if output_path.is_dir():
            raise InputError(f"the output {output_path} is a directory")
        if output_path.exists() and any(map(output_path.samefile, input_paths)):
            raise InputError(f"the output {output_path} would overwrite an input file")
        check_not_credential(output_path)
        yield
    except OSError as error:
        raise InputError(f"cannot write {output_path}: {error.strerror}") from error


@contextmanager
def open_output(output_path: Path | None, model_path: Path, data_path: Path) -> Iterator[TextIO]:
    """None is standard output."""
    if output_path is not None:
        with guard_output(output_path, model_path, data_path), output_path.open("w", encoding="utf-8") as file:
            yield file
        return
    try:
        yield sys.stdout
        sys.stdout.flush()
    except BrokenPipeError:
        raise  # Typer exits without a message, as `head` expects.
    except OSError as error:
        with suppress(OSError):
            sys.stdout.close()  # Otherwise the interpreter fails to flush it again at exit.
        raise InputError(f"cannot write standard output: {error.strerror}") from error


def round_threshold(score: float) -> float:
    """Return a threshold of six decimals that no record tied with `score` exceeds, whichever runtime scores it."""
    return math.ceil((score + _THRESHOLD_MARGIN * max(1, abs(score))) * 1e6) / 1e6


def evaluate_files(
    context: typer.Context,
    model_path: ModelArgument,
    data_path: DataArgument,
    false_positive_rate: Annotated[
        float, typer.Option(min=0, max=0.999, help="Share of legitimate records that may be flagged.")
    ] = DEFAULT_FALSE_POSITIVE_RATE,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
    encoding: EncodingOption = "utf-8",
    decimal_mark: DecimalMarkOption = None,
    decimal_categories: DecimalCategoriesOption = None,
    quote_character: QuoteOption = '"',
    escape_character: EscapeOption = "",
    escape_scope: EscapeScopeOption = None,
    allow_multiline_fields: MultilineOption = False,
    timestamp_format: TimestampFormatOption = None,
    differing_columns: DifferingColumnsOption = None,
    time_column: Annotated[str | None, typer.Option(help="Default: the model's timestamp column.")] = None,
    date_order: Annotated[DateOrder | None, typer.Option(help="For dates such as 03/04/2024.")] = None,
    label_maturity_days: Annotated[
        float | None,
        typer.Option(
            min=0, max=MAX_MATURITY_DAYS, help="Leave out this many last days. Default: 120 if they lack frauds."
        ),
    ] = None,
) -> None:
    """Report AUPRC and recall at a fixed false-positive rate on the records whose labels are final."""
    options, scorer = parse_read_options(context), Scorer(model_path)
    range_check = RangeCheck(scorer.schema, differing_columns or ())
    trained_check = TrainedFraudCheck(model_path, scorer.model)

    def score_final_records(column: TimeColumn | None) -> tuple[Floats, NDArray[np.bool_], int]:
        batches = stream_sourced_batches(data_path, scorer.schema, options, True, column)
        times, labels = bytearray(), bytearray()

        def stream_datasets() -> Iterator[Dataset]:
            for batch in range_check.check_batches(data_path, batches):
                times.extend(batch.times.data)
                labels.extend(batch.labels.data)
                yield trained_check.add_records(batch.dataset)

        scores, is_fraud = score_batches(scorer, stream_datasets())
        is_final = find_final_labels(
            np.frombuffer(times, np.int32), np.frombuffer(labels, np.uint8), label_maturity_days
        )
        return scores[is_final], is_fraud[is_final], len(scores) - int(is_final.sum())

    try:
        column = select_time_column(scorer.schema, time_column, date_order)
        scores, is_fraud, pending_count = score_final_records(column)
    except UnorderedTimesError as error:
        if time_column or date_order or label_maturity_days:
            raise
        if label_maturity_days is None:
            typer.echo(f"warning: every label counts as final, since the records have no order: {error}", err=True)
        scores, is_fraud, pending_count = score_final_records(None)
    if problem := trained_check.find_problem():
        typer.echo(f"warning: {problem}", err=True)
    ranking = rank_scores(scores, is_fraud)
    threshold = round_threshold(ranking.find_threshold(false_positive_rate))
    report = {
        "record_count": len(ranking.fraud_scores) + len(ranking.legitimate_scores),
        "fraud_count": len(ranking.fraud_scores),
        "auprc": round(ranking.compute_auprc(), 6),
        "balanced_accuracy": round(ranking.compute_balanced_accuracy(), 6),
        "false_positive_rate": false_positive_rate,
        "recall": round(float(np.mean(ranking.fraud_scores > np.float64(threshold))), 6),
        "threshold": threshold,
    } | ({"pending_record_count": pending_count} if pending_count else {})
    print(msgspec.json.encode(report).decode() if as_json else "\n".join(f"{k:<21}{v}" for k, v in report.items()))


def format_sources(sources: Iterable[Source]) -> Iterator[str]:
    """Yield the fields `file` and `row` of each record. A spreadsheet never reads an absolute path as a formula."""
    for path, row_numbers in sources:
        name = os.fsencode(path.absolute()).decode(errors="backslashreplace").replace('"', '""')
        yield from (f',"{name}",{number}' for number in row_numbers.tolist())


def write_scores(file: TextIO, scores: Floats, calibration: Calibration | None, sources: list[Source] | None) -> None:
    header = "record,score,probability" if calibration else "record,score"
    file.write(f"{header}\n" if sources is None else f"{header},file,row\n")
    row_format = "{},{:.6f},{:.8f}{}\n" if calibration else "{},{:.6f}{}\n"
    suffixes = repeat("") if sources is None else format_sources(sources)
    for start in range(0, len(scores), _OUTPUT_ROW_COUNT):
        part = scores[start : start + _OUTPUT_ROW_COUNT]
        probabilities = [calibration.compute_probabilities(part).tolist()] if calibration else []
        file.write("".join(map(row_format.format, count(start + 1), part.tolist(), *probabilities, suffixes)))


def score_files(
    context: typer.Context,
    model_path: ModelArgument,
    data_path: DataArgument,
    output_path: Annotated[Path | None, typer.Option("--output", help="Default: standard output.")] = None,
    with_source: Annotated[bool, typer.Option("--with-source", help="Add each record's file and row.")] = False,
    encoding: EncodingOption = "utf-8",
    decimal_mark: DecimalMarkOption = None,
    decimal_categories: DecimalCategoriesOption = None,
    quote_character: QuoteOption = '"',
    escape_character: EscapeOption = "",
    escape_scope: EscapeScopeOption = None,
    allow_multiline_fields: MultilineOption = False,
    timestamp_format: TimestampFormatOption = None,
    differing_columns: DifferingColumnsOption = None,
) -> None:
    """Write CSV with each record's number, score and, for a calibrated model, probability. No label is needed."""
    options, scorer = parse_read_options(context), Scorer(model_path)
    sources: list[Source] | None = [] if with_source else None

    def stream_batches() -> Iterator[Dataset]:
        batches = stream_sourced_batches(data_path, scorer.schema, options, has_labels=False)
        for batch in RangeCheck(scorer.schema, differing_columns or ()).check_batches(data_path, batches):
            if sources is not None:
                sources.append((batch.path, batch.row_numbers))
            yield batch.dataset

    scores, _ = score_batches(scorer, stream_batches())
    with open_output(output_path, model_path, data_path) as file:
        write_scores(file, scores, scorer.calibration, sources)


def calibrate_model(
    model_path: ModelArgument,
    config_path: Annotated[Path, typer.Argument(metavar="CONFIG", help="TOML file of a trainer.")],
    output_path: OutputArgument,
) -> None:
    """Copy a model and add probabilities of fraud, fitted on the records that a trainer holds out."""
    from volary.cli.trainer_split import find_split_directory
    from volary.fraud.training.node import TrainConfig  # The other commands start faster without the store client.

    config, scorer = load_config(config_path, TrainConfig), Scorer(model_path)
    data = LocalData(config.data, scorer.schema, np.random.default_rng(), config.state_directory)
    trained_check = TrainedFraudCheck(model_path, scorer.model)
    scores, labels = score_batches(scorer, map(trained_check.add_records, data.stream_holdout()))
    trained_check.raise_problem()
    metadata = derive_metadata(model_path, scorer.metadata)
    metadata[CALIBRATION_KEY] = msgspec.json.encode(fit_calibration(scores, labels)).decode()
    with guard_output(output_path, model_path, config.data.path), guard_output(output_path, config_path):
        save_model_with_metadata(output_path, scorer.model, metadata)
    print(f"Wrote {output_path}, calibrated on {len(labels)} held-out records with {labels.sum()} frauds.")
    if find_split_directory(config) is None:
        print("Under the privacy policy they train too, so probabilities for future records can be overconfident.")
    elif data.state is not None and data.state.is_later_than_training:
        print("They are later than the training records.")
    else:
        print("The split is random, so probabilities for future records can be overconfident.")


def export_onnx_file(model_path: ModelArgument, output_path: OutputArgument) -> None:
    """Convert a model to ONNX, after checking that it gives the same scores."""
    from volary.fraud.scoring.onnx_export import CHECKED_RECORD_COUNT, export_onnx  # Slow to import.

    scorer = Scorer(model_path)
    content, difference = export_onnx(scorer, derive_metadata(model_path, scorer.metadata))
    with guard_output(output_path, model_path):
        write_output_file(output_path, content)
    print(
        f"Wrote {output_path}. On {CHECKED_RECORD_COUNT} generated records, scores differ by at most {difference:.1e}."
    )


def register_commands(app: typer.Typer) -> None:
    app.command("evaluate")(evaluate_files)
    app.command("score")(score_files)
    app.command("calibrate")(calibrate_model)
    app.command("export-onnx")(export_onnx_file)
