"""`volary adapt` for a PyTorch module (docs/adaptation.md).

The components are those of the reference model. A file holds the version under `shared/`, a fine-tuned copy under
`fine_tuned/`, the private tensors of each under `shared_private/` and `fine_tuned_private/`, and the trees.
"""

import copy
import math
import os
from collections.abc import Callable, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch.optim.swa_utils import AveragedModel

from volary.codec.layout import FloatArray
from volary.evaluation.blending import Blend, check_class_counts, fit_blend
from volary.evaluation.holdout import BATCH_ROW_COUNT, convert_to_scores
from volary.evaluation.population import compute_sampling_weights
from volary.evaluation.ranking import Weight
from volary.files import write_output_file
from volary.fraud.adaptation.adaptation import select_fine_tuned
from volary.fraud.adaptation.boosting import train_trees
from volary.fraud.adaptation.label_check import check_label_alignment
from volary.fraud.adaptation.records import MAX_TRAINING_COUNTS, MAX_VALIDATION_COUNTS, BankRecords
from volary.fraud.input.dataset import NO_PATTERN, Dataset
from volary.fraud.input.holdout import HoldoutSplit
from volary.fraud.input.schema import compress_numbers, hash_categories
from volary.fraud.model.adapted import COMPONENT_NAMES, AdaptationMetadata, decode_blend, decode_trees
from volary.fraud.model.trained_frauds import compute_fraud_fingerprints, find_trained_frauds
from volary.fraud.model.trees import TreeModel
from volary.model_origin import (
    ADAPTATION_KEY,
    SHARED_PREFIX,
    derive_adapted_metadata,
    encode_adapted_file,
    read_model_file,
)
from volary.protocol.errors import InputError
from volary.tensor_files import APPLICATION_KEY, select_prefixed
from volary.trainer.pytorch import convert_to_array, list_tensors, read_shared_tensors, write_shared_tensors
from volary.trainer.torch_modules import find_tensors, remove_distributed_wrapper

Features: TypeAlias = torch.Tensor | tuple[torch.Tensor, ...]
ModuleScore: TypeAlias = Callable[..., torch.Tensor]
"""Takes a module and the features, and returns each record's log odds of fraud, or two class logits."""

_COLUMN_COUNTS_TENSOR = "column_counts"
_MAX_SAMPLED_VALUE_COUNT = 100_000_000
"""Per class. Wide records are sampled further, since the trees hold several copies of them."""
_BATCH_COUNTS = (224, 32)
"""Of legitimate records and frauds."""


def _call_module(module: torch.nn.Module, *features: torch.Tensor) -> Any:
    return module(*features)


class AdaptedModule(torch.nn.Module):
    """Scores records, without gradients. Above 0, fraud is likelier than for the bank's average record."""

    def __init__(
        self,
        networks: list[torch.nn.Module],
        trees: TreeModel,
        blend: Blend,
        column_counts: tuple[int, ...],
        score: ModuleScore,
    ) -> None:
        super().__init__()
        self.shared, self.fine_tuned = networks
        self._trees, self._blend, self._column_counts, self._score = trees, blend, column_counts, score

    def forward(self, *features: torch.Tensor) -> torch.Tensor:
        dataset = _encode_records(features, np.zeros(len(features[0]), np.bool_))
        if (counts := _count_columns(dataset)) != (expected := self._column_counts):
            raise InputError(f"features has {counts} floating-point and integer columns, expected {expected}")
        scores = [_compute_scores(network, features, self._score) for network in (self.shared, self.fine_tuned)]
        blended = self._blend.compute_scores([*scores, self._trees.compute_scores(dataset)])
        return torch.from_numpy(blended).to(features[0].device)


class _Sample(NamedTuple):
    features: tuple[torch.Tensor, ...]
    dataset: Dataset
    """The same rows, for the trees."""
    rows: NDArray[np.intp]
    """Their indices in the caller's records."""


def adapt_model(
    module: torch.nn.Module,
    model_path: str | os.PathLike[str],
    output_path: str | os.PathLike[str],
    *,
    training: tuple[Features, Any],
    validation: tuple[Features, Any],
    score: ModuleScore = _call_module,
    legitimate_weight: float = 1.0,
    learning_rate: float = 0.001,
) -> dict[str, float]:
    """Write the bank's own model, and return the AUPRC on `validation` of each component and of `adapted`.

    `module` supplies the architecture and the private tensors, and is not changed. `training` and `validation` are
    features and labels. Each legitimate record of `validation` stands for `legitimate_weight` records.
    """
    for name, value in (("legitimate_weight", legitimate_weight), ("learning_rate", learning_rate)):
        if not 0 < value < math.inf:
            raise InputError(f"{name} is {value}, expected a positive finite number")
    if Path(output_path).resolve() == Path(model_path).resolve():
        raise InputError(f"output_path is model_path, {model_path}; choose another file")
    file, rng = read_model_file(Path(model_path)), np.random.default_rng(0)
    version = select_prefixed(file.tensors, SHARED_PREFIX) if ADAPTATION_KEY in file.metadata else file.tensors
    shared = _copy_module(module)
    write_shared_tensors(shared, version, file.metadata.get(APPLICATION_KEY, ""))
    trained = _sample_records("training", *training, MAX_TRAINING_COUNTS, rng)
    held_out = _sample_records("validation", *validation, MAX_VALIDATION_COUNTS, rng)
    _check_samples(trained.dataset, held_out.dataset)
    weight = legitimate_weight * held_out.dataset.legitimate_weight
    records = BankRecords(trained.dataset, held_out.dataset, weight, HoldoutSplit(), False)

    def score_validation(network: torch.nn.Module) -> FloatArray:
        return _compute_scores(network, held_out.features, score)

    def score_rows(_: Dataset, rows: NDArray[np.intp]) -> FloatArray:
        parts = [_compute_scores(shared, sample.features, score) for sample in (trained, held_out)]
        return np.concatenate(parts)[rows]

    run_stage = _start_fine_tuning(shared, trained, score, learning_rate, rng)
    fine_tuned, trees = select_fine_tuned(shared, run_stage, score_validation, records), train_trees(records, rng)

    def score_components(sample: _Sample) -> list[FloatArray]:
        module_scores = [_compute_scores(network, sample.features, score) for network in (shared, fine_tuned)]
        return [*module_scores, trees.compute_scores(sample.dataset)]

    measured, weights = _stratify_records(*validation, held_out, score_components, rng)
    measured_records = replace(records, validation=measured.dataset, legitimate_weight=weight * weights)
    scores = score_components(measured)
    blend = fit_blend(scores, measured.dataset.labels, measured_records.legitimate_weight)
    check_label_alignment(records, score_rows)
    groups = {
        "shared": version,
        "shared_private": _read_private_tensors(shared),
        "fine_tuned": read_shared_tensors(fine_tuned),
        "fine_tuned_private": _read_private_tensors(fine_tuned),
        "trees": trees.tensors,
    }
    tensors = {f"{prefix}/{name}": values for prefix, group in groups.items() for name, values in group.items()}
    tensors[_COLUMN_COUNTS_TENSOR] = np.array(_count_columns(trained.dataset))
    metadata = derive_adapted_metadata(Path(model_path), file.metadata)
    metadata[ADAPTATION_KEY] = msgspec.json.encode(AdaptationMetadata(blend=blend)).decode()
    write_output_file(Path(output_path), encode_adapted_file(tensors, metadata))
    auprcs = map(measured_records.measure_auprc, [*scores, blend.compute_scores(scores)])
    return dict(zip((*COMPONENT_NAMES, "adapted"), auprcs, strict=True))


def load_adapted_model(
    module: torch.nn.Module, path: str | os.PathLike[str], score: ModuleScore = _call_module
) -> AdaptedModule:
    """Read a file of `adapt_model`. `module` supplies the architecture and the device, and is not changed."""
    file, networks = read_model_file(Path(path)), [_copy_module(module), _copy_module(module)]
    try:
        if ADAPTATION_KEY not in file.metadata or np.shape(file.tensors.get(_COLUMN_COUNTS_TENSOR, 0)) != (2,):
            raise InputError("expected a file written by volary.torch_adaptation.adapt_model")
        for network, prefix in zip(networks, COMPONENT_NAMES[:2], strict=True):
            tensors = select_prefixed(file.tensors, f"{prefix}/")
            write_shared_tensors(network, tensors, file.metadata.get(APPLICATION_KEY, ""))
            _write_private_tensors(network, select_prefixed(file.tensors, f"{prefix}_private/"))
        trees, column_counts = decode_trees(file.tensors), tuple(file.tensors[_COLUMN_COUNTS_TENSOR].tolist())
        trees.check_tensors(*column_counts)
        return AdaptedModule(networks, trees, decode_blend(file.metadata[ADAPTATION_KEY]), column_counts, score)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def _copy_module(module: torch.nn.Module) -> torch.nn.Module:
    """`deepcopy` refuses the result of a forward pass that a layer keeps, as `spectral_norm` does."""
    unwrapped = remove_distributed_wrapper(module)
    values = (value for layer in unwrapped.modules() for value in vars(layer).values())
    results = {id(value): value.detach().clone() for value in values if torch.is_tensor(value) and not value.is_leaf}
    return copy.deepcopy(getattr(unwrapped, "_orig_mod", unwrapped), results).eval()


def _read_private_tensors(module: torch.nn.Module) -> dict[str, NDArray[Any]]:
    return {name: convert_to_array(tensor).copy() for name, tensor in find_tensors(module).private.items()}


def _write_private_tensors(module: torch.nn.Module, values: Mapping[str, NDArray[Any]]) -> None:
    tensors = find_tensors(module).private
    shapes, expected = ({name: tuple(item.shape) for name, item in group.items()} for group in (tensors, values))
    if shapes != expected:
        raise InputError(f"the module has the private tensors {shapes}, expected {expected}")
    for name, tensor in tensors.items():
        tensor.detach().copy_(torch.from_numpy(values[name]))


def _sample_records(
    name: str, features: Features, labels: Any, max_counts: tuple[int, int], rng: np.random.Generator
) -> _Sample:
    parts, label_array = list_tensors(features), convert_to_array(labels).ravel()
    if not np.isin(label_array, (0, 1)).all():
        raise InputError(f"the labels of `{name}` have a value other than 0 (legitimate) and 1 (fraud)")
    if not parts or any(part.shape[:1] != label_array.shape for part in parts):
        shapes = [tuple(part.shape) for part in parts]
        raise InputError(f"the features of `{name}` have the shapes {shapes}, expected {len(label_array)} rows")
    check_class_counts(label_array == 1, f"the records of `{name}`")
    max_row_count = _MAX_SAMPLED_VALUE_COUNT // max(1, sum(part[0].numel() for part in parts))
    classes = [np.flatnonzero(label_array == label) for label in (0, 1)]
    samples = [
        rng.choice(rows, min(len(rows), max_count, max_row_count), replace=False)
        for rows, max_count in zip(classes, max_counts, strict=True)
    ]
    legitimate_factor, fraud_factor = (len(rows) / len(sample) for rows, sample in zip(classes, samples, strict=True))
    return _select_rows(features, label_array == 1, np.sort(np.concatenate(samples)), legitimate_factor / fraud_factor)


def _select_rows(features: Features, is_fraud: NDArray[np.bool_], rows: NDArray[np.intp], weight: float = 1) -> _Sample:
    selected = tuple(part.detach()[torch.from_numpy(rows)] for part in list_tensors(features))
    return _Sample(selected, _encode_records(selected, is_fraud[rows], weight), rows)


def _stratify_records(
    features: Features,
    labels: Any,
    uniform: _Sample,
    score_components: Callable[[_Sample], list[FloatArray]],
    rng: np.random.Generator,
) -> tuple[_Sample, Weight]:
    """Resample the legitimate records as `BankRecords.stratify_validation` does. Weights are relative to `uniform`."""
    is_fraud, is_sampled_fraud = convert_to_array(labels).ravel() == 1, uniform.dataset.labels
    rows = np.flatnonzero(~is_fraud)
    if (max_weight := len(rows) / np.count_nonzero(~is_sampled_fraud)) == 1:
        return uniform, 1.0
    sorted_scores = [np.sort(scores[~is_sampled_fraud]) for scores in score_components(uniform)]
    weights = np.full(len(rows), max_weight)
    for start in range(0, len(rows), len(uniform.rows)):
        chunk = slice(start, start + len(uniform.rows))
        for pair in zip(score_components(_select_rows(features, is_fraud, rows[chunk])), sorted_scores, strict=True):
            weights[chunk] = np.fmin(weights[chunk], compute_sampling_weights(*pair, max_weight))
    is_kept, fraud_rows = rng.random(len(rows)) * weights < 1, uniform.rows[is_sampled_fraud]
    sample = _select_rows(features, is_fraud, np.concatenate([fraud_rows, rows[is_kept]]))
    return sample, np.concatenate([np.ones(len(fraud_rows)), weights[is_kept] / max_weight])


def _check_samples(training: Dataset, validation: Dataset) -> None:
    if (counts := _count_columns(validation)) != (expected := _count_columns(training)):
        raise InputError(f"`validation` has {counts} floating-point and integer columns, but `training` has {expected}")
    if share := find_trained_frauds(np.sort(compute_fraud_fingerprints(training)), validation):
        raise InputError(f"{share:.0%} of the frauds of `validation` are in `training`; hold out later records")


def _count_columns(dataset: Dataset) -> tuple[int, ...]:
    return dataset.numeric.shape[1], dataset.categorical.shape[1]


def _encode_records(features: tuple[torch.Tensor, ...], labels: NDArray[np.bool_], weight: float = 1.0) -> Dataset:
    """Each floating-point value of a record is a numeric column, and each other value a category."""
    numeric, categorical = [np.empty((len(labels), 0), np.float32)], [np.empty((len(labels), 0), np.uint32)]
    for part in list_tensors(features):
        values = convert_to_array(part).reshape(len(labels), math.prod(part.shape[1:]))
        if part.is_floating_point():
            numeric.append(compress_numbers(values.astype(np.float64), 0.0, 1.0))
        else:
            for keys in values.T:
                categorical.append(hash_categories(str(len(categorical)), keys)[:, None])
    patterns = np.full(len(labels), NO_PATTERN, np.int16)
    return Dataset(np.hstack(numeric), np.hstack(categorical), labels, patterns, weight)


def _compute_logits(network: torch.nn.Module, features: list[torch.Tensor], score: ModuleScore) -> torch.Tensor:
    device = next(network.parameters()).device
    logits: torch.Tensor = convert_to_scores(score(network, *(part.to(device) for part in features)), len(features[0]))
    return logits.float()


def _compute_scores(network: torch.nn.Module, features: tuple[torch.Tensor, ...], score: ModuleScore) -> FloatArray:
    network.eval()
    batch_count = max(1, math.ceil(len(features[0]) / BATCH_ROW_COUNT))
    batches = zip(*(part.tensor_split(batch_count) for part in features), strict=True)
    with torch.no_grad():
        return np.concatenate([convert_to_array(_compute_logits(network, list(batch), score)) for batch in batches])


def _start_fine_tuning(
    shared: torch.nn.Module, sample: _Sample, score: ModuleScore, learning_rate: float, rng: np.random.Generator
) -> Callable[[int, int], torch.nn.Module]:
    """Return the `run_stage` of `select_fine_tuned`."""
    network = _copy_module(shared).train()
    for layer in network.modules():
        if getattr(layer, "track_running_stats", False):
            layer.eval()  # The statistics of class-balanced batches are not those of the bank's records.
    parameters = [parameter for parameter in network.parameters() if parameter.requires_grad]
    if not parameters:
        raise InputError("module has no parameter with requires_grad=True, so it cannot be fine-tuned")
    # A 16-bit parameter would round most steps away. For any other, this is a view.
    masters = [parameter.detach().to(torch.promote_types(parameter.dtype, torch.float32)) for parameter in parameters]
    optimizer = torch.optim.Adam(masters, learning_rate, fused=True)
    classes = [np.flatnonzero(sample.dataset.labels == label) for label in (False, True)]
    labels = torch.from_numpy(np.repeat(np.arange(2, dtype=np.float32), _BATCH_COUNTS))

    def run_step() -> None:
        rows = np.concatenate([rng.choice(part, count) for part, count in zip(classes, _BATCH_COUNTS, strict=True)])
        logits = _compute_logits(network, [part[torch.from_numpy(rows)] for part in sample.features], score)
        torch.autograd.backward(torch.nn.functional.binary_cross_entropy_with_logits(logits, labels.to(logits.device)))
        for parameter, master in zip(parameters, masters, strict=True):
            master.grad, parameter.grad = None if parameter.grad is None else parameter.grad.to_dense().to(master), None
        optimizer.step()
        for parameter, master in zip(parameters, masters, strict=True):
            if parameter.dtype != master.dtype:
                parameter.detach().copy_(master)

    def run_stage(iterate_count: int, step_count: int) -> torch.nn.Module:
        mean = AveragedModel(_copy_module(network))
        with torch.enable_grad():
            for _ in range(iterate_count):
                for _ in range(step_count):
                    run_step()
                mean.update_parameters(network)
        return mean.module

    return run_stage
