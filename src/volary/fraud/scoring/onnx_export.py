"""An ONNX file that ONNX's reference implementation has shown to give the scores of the model."""

from collections.abc import Mapping

import numpy as np
from onnx.reference import ReferenceEvaluator

from volary.fraud.scoring.onnx_graph import build_onnx_model
from volary.fraud.scoring.scorer import Scorer, name_inputs
from volary.protocol.errors import InputError, IntegrityError

CHECKED_RECORD_COUNT = 1000

_MAX_PARAMETER_COUNT = 500_000_000
"""An ONNX file holds at most 2 GiB."""
_TOLERANCE = 1e-4
"""Relative to the largest score."""


def export_onnx(scorer: Scorer, metadata: Mapping[str, str]) -> tuple[bytes, float]:
    """Return the file's content, and its largest difference from the scores of `scorer` on generated records."""
    if (parameter_count := sum(tensor.size for tensor in scorer.model.tensors.values())) > _MAX_PARAMETER_COUNT:
        raise InputError(f"the model has {parameter_count} parameters; an ONNX file holds {_MAX_PARAMETER_COUNT}")
    rng = np.random.default_rng(0)
    offsets, units = scorer.schema.list_scalings()
    numbers = offsets + units * np.sinh(rng.normal(0, 4, (CHECKED_RECORD_COUNT, len(units))))
    numbers[rng.random(numbers.shape) < 0.1] = np.nan
    keys = rng.integers(2**64, size=(CHECKED_RECORD_COUNT, len(scorer.schema.categorical_columns)), dtype=np.uint64)
    expected = scorer.score_arrays(numbers, keys)
    model = build_onnx_model(scorer, metadata)
    with np.errstate(all="ignore"):  # The graph computes with NaN, and then replaces it.
        outputs = ReferenceEvaluator(model).run(["score"], name_inputs(numbers, keys))
    difference = float(np.abs(np.asarray(outputs)[0] - expected).max())
    if not difference <= _TOLERANCE * max(1, np.abs(expected).max()):
        raise IntegrityError(f"the scores of the ONNX graph differ from the model's by up to {difference}")
    return model.SerializeToString(), difference
