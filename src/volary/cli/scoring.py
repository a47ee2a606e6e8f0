"""`volary evaluate` and `volary score`: use an exported model on a local file, without the store."""

import sys
from pathlib import Path
from typing import Annotated, TextIO

import msgspec
import numpy as np
import typer
from numpy.typing import NDArray

from volary.fraud.evaluation.metrics import DEFAULT_FALSE_POSITIVE_RATE, rank_scores
from volary.fraud.input.table_files import CsvOptions
from volary.fraud.input.tabular import stream_dataset
from volary.fraud.model.files import load_model
from volary.fraud.model.network import Floats
from volary.protocol.errors import InputError

ModelArgument = Annotated[Path, typer.Argument(metavar="MODEL", help="Safetensors file written by `volary export`.")]
DataArgument = Annotated[Path, typer.Argument(metavar="DATA", help="Parquet or CSV file.")]
EncodingOption = Annotated[str, typer.Option(help="Text encoding of a CSV file.")]
DecimalMarkOption = Annotated[str | None, typer.Option(help="'.' or ','. Needed only where numbers are ambiguous.")]

_OUTPUT_ROW_COUNT = 65_536


def compute_file_scores(
    model_path: Path, data_path: Path, encoding: str, decimal_mark: str | None, *, has_labels: bool
) -> tuple[Floats, NDArray[np.bool_]]:
    """Return the scores and labels of every record: 5 bytes each."""
    try:
        options = msgspec.convert({"encoding": encoding, "decimal_mark": decimal_mark}, CsvOptions)
    except msgspec.ValidationError:
        raise InputError(f"--decimal-mark is {decimal_mark!r}, expected '.' or ','") from None
    model, _ = load_model(model_path)
    scores, labels = bytearray(), bytearray()
    for batch in stream_dataset(data_path, model.specification.schema, options, has_labels=has_labels):
        batch_scores = model.compute_scores(batch)
        if not np.isfinite(batch_scores).all():
            raise InputError(f"{model_path}: the weights give scores that are not finite")
        scores += batch_scores.tobytes()
        labels += batch.labels.tobytes()
    return np.frombuffer(scores, np.float32), np.frombuffer(labels, np.bool_)


def evaluate_file(
    model_path: ModelArgument,
    data_path: DataArgument,
    false_positive_rate: Annotated[
        float, typer.Option(min=0, max=0.999, help="Share of legitimate records that may be flagged.")
    ] = DEFAULT_FALSE_POSITIVE_RATE,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
    encoding: EncodingOption = "utf-8",
    decimal_mark: DecimalMarkOption = None,
) -> None:
    """Report AUPRC and recall at a fixed false-positive rate on a labelled file."""
    ranking = rank_scores(*compute_file_scores(model_path, data_path, encoding, decimal_mark, has_labels=True))
    report = {
        "record_count": len(ranking.fraud_scores) + len(ranking.legitimate_scores),
        "fraud_count": len(ranking.fraud_scores),
        "auprc": round(ranking.compute_auprc(), 6),
        "balanced_accuracy": round(ranking.compute_balanced_accuracy(), 6),
        "false_positive_rate": false_positive_rate,
        "recall": round(ranking.compute_recall(false_positive_rate), 6),
        "threshold": round(ranking.find_threshold(false_positive_rate), 6),
    }
    print(msgspec.json.encode(report).decode() if as_json else "\n".join(f"{k:<21}{v}" for k, v in report.items()))


def write_scores(file: TextIO, scores: Floats) -> None:
    file.write("record,score\n")
    for start in range(0, len(scores), _OUTPUT_ROW_COUNT):
        numbered_scores = enumerate(scores[start : start + _OUTPUT_ROW_COUNT].tolist(), start + 1)
        file.write("".join(f"{number},{score:.6f}\n" for number, score in numbered_scores))


def score_file(
    model_path: ModelArgument,
    data_path: DataArgument,
    output_path: Annotated[Path | None, typer.Option("--output", help="Default: standard output.")] = None,
    encoding: EncodingOption = "utf-8",
    decimal_mark: DecimalMarkOption = None,
) -> None:
    """Write CSV with each record's number and score; above 0 predicts fraud. No label is needed."""
    scores, _ = compute_file_scores(model_path, data_path, encoding, decimal_mark, has_labels=False)
    if output_path is None:
        write_scores(sys.stdout, scores)
        return
    try:
        if output_path.exists() and any(map(output_path.samefile, (model_path, data_path))):
            raise InputError(f"--output {output_path} would overwrite an input file")
        with output_path.open("w", encoding="utf-8") as file:
            write_scores(file, scores)
    except OSError as error:
        raise InputError(f"--output {output_path}: {error.strerror}") from error


def register_commands(app: typer.Typer) -> None:
    app.command("evaluate")(evaluate_file)
    app.command("score")(score_file)
