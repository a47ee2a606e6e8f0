"""Keeps single frauds out of the updates of a PyTorch module's lookup tables (journal/category-support.md).

Invariant: an update has a row of a table only after the scores of MIN_FRAUD_COUNT distinct frauds, or of about
FREQUENT_SHARE of the legitimate records, were found to depend on it. Autograd finds that, so it does not matter how the
module reads the table. If the labels or the reads cannot be established for a table that has changed, the update raises
InputError, since it could only have every row or none. A `Linear` layer with one-hot inputs then omits the rare ones.
"""

import contextlib
import functools
import itertools
import logging
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.utils import parametrize
from torch.utils._pytree import TreeSpec, tree_unflatten
from torch.utils.checkpoint import CheckpointFunction
from torch.utils.hooks import RemovableHandle, unserializable_hook

from volary.codec.layout import FloatArray
from volary.privacy.support import FREQUENT_SHARE
from volary.protocol.errors import InputError
from volary.trainer.array_support import MIN_TABLE_ROW_COUNT, clear_rounding_errors, is_tall
from volary.trainer.torch_batches import (
    BatchObserver,
    ObservedBatch,
    has_records,
    ignore_inputs,
    is_eager,
    is_splittable,
    list_record_tensors,
    list_scores,
    split_rows,
    watch_inputs,
)
from volary.trainer.torch_columns import (
    MIN_DENSE_RECORD_COUNT,
    InputColumns,
    create_columns,
    find_weight,
    follows_linear_layer,
)
from volary.trainer.torch_eager import call_uncompiled
from volary.trainer.torch_hashes import hash_inputs
from volary.trainer.torch_labels import ClassBalance, UnknownLabelsError, compute_log_odds, read_signs
from volary.trainer.torch_modules import PUBLIC_ATTRIBUTE, find_tensors, preserve_attributes, use_evaluation_mode
from volary.trainer.torch_tables import DENSE_READ_SHARE, ColumnTable, Table

logger = logging.getLogger(__name__)

MAX_READ_SHARE = 0.5
"""A parameter outside PyTorch's own layers is a table if a gradient reaches less than this share of its entries."""

_INSPECTED_GRADIENT_COUNT = 8
_MAX_UNOBSERVED_GRADIENT_COUNT = 3
"""A direct call of `forward` is observed only after the first, and one backward pass may yield several."""
_BUCKET_COUNT = 31
"""A fraud's hash selects its bucket. A row counts each bucket once, so repeated draws of a fraud count once."""
_GROUP_SIZE = round(1 / FREQUENT_SHARE)
"""Of legitimate records. A row is frequent if half of these groups read it, and at least _MIN_GROUP_COUNT."""
_MIN_GROUP_COUNT, _MAX_GROUP_COUNT = 8, 64
_MAX_BUCKET_SIZE = 256
_MAX_KNOWN_FRAUD_COUNT = 2**18
_QUEUED_BATCH_COUNT = 16
"""Reading labels waits for a GPU, so it is done for this many batches at once."""
_MIN_PASS_COUNT, _BATCHES_PER_PASS = 8, 4
"""Of the backward passes for frauds in one update, which take the fullest buckets."""
_GRADIENT_ENTRY_BUDGET = 2**26
"""Per update, in main memory: each backward pass writes a gradient of the tables' size."""
_SAMPLE_SIZE = 16
"""Of the records whose scores show whether a parameter is a table, whatever else the loss reads."""
_SIGN_FLIP_COUNT = 8
"""Of the random sign patterns of the weights that tell inactive units from unread rows."""
_MAX_DENSE_VECTOR_SIZE = 1024
_MIN_LOOKUP_SHARE = 0.99
"""Of the squared norm of a record's gradient. A mean over 512 rows takes 0.2%."""
_MAX_LOOKUPS_PER_VALUE = 4
"""A category may have several hashes."""
_ANNOUNCEMENT_ADVICE = (
    "Call `features = trainer.augment_batch(features, labels)` before each forward pass, with the label 1 for fraud"
)
_SETTINGS_LOCK = threading.Lock()


class _Record(NamedTuple):
    signature: str
    """Records with equal signatures can form a batch."""
    function: Callable[..., Any]
    structure: TreeSpec
    is_announced: bool
    leaves: list[Any]
    record_hash: int

    @property
    def max_lookup_count(self) -> int:
        """The categories are the integer inputs, if there are any."""
        tensors = list(filter(has_records, self.leaves))
        categories = [tensor for tensor in tensors if not tensor.is_floating_point()] or tensors
        return _MAX_LOOKUPS_PER_VALUE * sum(tensor.numel() for tensor in categories)

    @property
    def number_count(self) -> int:
        return sum(leaf.numel() for leaf in self.leaves if has_records(leaf) and leaf.is_floating_point())


class CategoryGuard:
    """It acts from `install_hooks` until `close`."""

    def __init__(self, module: torch.nn.Module, label_advice: str = _ANNOUNCEMENT_ADVICE) -> None:
        self._module, self._label_advice = module, label_advice
        self.observer = BatchObserver(self._queue_batch)
        self._tables: dict[int, Table] = {}
        """By `id` of the tensor."""
        self._handles: dict[torch.Tensor, RemovableHandle] = {}
        self._unprobed: dict[int, torch.Tensor] = {}
        """By `id`: the parameters outside PyTorch's own layers on which no differentiated score has depended."""
        self._unconfirmed: dict[int, torch.Tensor] = {}
        """By `id`: the tables whose only evidence is a sparse gradient, which inactive units cause too."""
        self._dense_ids: set[int] = set()
        self._linear_layers: dict[torch.nn.Linear, InputColumns | None] = {}
        """Those whose inputs are or may be one-hot. None: before the first call."""
        self._unobserved_layers: dict[torch.nn.Linear, int] = {}
        """Those that train without a call, as if compiled, with the number of the first gradient with a zero column."""
        self._repeated_batches: list[ObservedBatch] = []
        """For the next uncompiled calls, which show the inputs of those layers."""
        self._is_repeating = False
        self._gradient_counts = Counter[int]()
        """By `id`: of the loop's own backward passes."""
        self._types: dict[int, torch.dtype] = {}
        self._sample: list[_Record] = []
        self._balance, self._label_problem = ClassBalance(), cast(str | None, None)
        self._batches: list[ObservedBatch] = []
        self._frauds: defaultdict[int, list[_Record]] = defaultdict(list)
        """By bucket: those that no backward pass has had yet."""
        self._fraud_hashes: set[tuple[int, int]] = set()
        self._legitimate: list[_Record] = []
        self._group_count, self._rng = 0, np.random.default_rng(0)
        self._batch_count = self._counted_batch_count = 0
        self._trained_tables: dict[str, int] = {}
        self._is_open = False
        self._failure: str | None = None

    @property
    def is_observing(self) -> bool:
        return bool(self._tables or self._unprobed or self._linear_layers)

    def list_guarded_tensors(self) -> list[torch.Tensor]:
        """Return the parameters that are tables, or may turn out to be."""
        return [tensor for _, tensor in self._find_guarded_tensors()]

    def list_tables(self) -> list[torch.Tensor]:
        """Return the tables so far, with the weights of the `Linear` layers that have had a rare one-hot input."""
        self._classify_layers()
        return [table.tensor for table in self._tables.values()]

    def describe_linear_weights(self) -> dict[int, bool]:
        """Return whether each is a table so far, by `id` of the `Linear` weights that are still observed."""
        return {(key := id(find_weight(layer))): key in self._tables for layer in self._linear_layers}

    def install_hooks(self) -> None:
        if not self._is_open:
            self._watch_linear_layers()
        self._is_open = True
        embedding_layers = set(filter(_is_embedding_layer, self._module.modules()))
        embedding_layers |= {
            layer.get_submodule("parametrizations.weight")
            for layer in embedding_layers
            if parametrize.is_parametrized(layer, "weight")
        }
        for module, tensor in self._find_guarded_tensors():
            if module in embedding_layers and tensor.ndim == 2 and id(tensor) not in self._tables:
                self._add_table(tensor, len(tensor))
            if tensor not in self._handles:
                self._inspect_gradients(tensor)
                self._types[id(tensor)] = tensor.dtype
                if id(tensor) not in self._tables:
                    self._unprobed[id(tensor)] = tensor
                    self.observer.watch_tensors([tensor])

    def withhold_rows(self, tensors: Mapping[str, torch.Tensor], update: Mapping[str, FloatArray]) -> None:
        """Zero the unsupported rows in the contiguous arrays of `update`. Both mappings have the layout's names."""
        if self._is_open:
            self.install_hooks()  # An assignment may have replaced a parameter.
        self.observer.flush_announcement()
        self._select_records()
        self._probe_parameters()
        self._confirm_tables()
        self._sample = []
        self._classify_layers()
        self._follow_scales()
        pending_ids = {id(find_weight(layer)) for layer in self._unobserved_layers if not self._linear_layers[layer]}
        columns_by_id = {id(find_weight(layer)): columns for layer, columns in self._linear_layers.items()}
        buffer_ids = self._find_shared_ids(find_tensors(self._module).buffers)
        for name, tensor in tensors.items():
            if id(tensor) in buffer_ids:
                _check_buffer(name, tensor, update[name])
            if id(tensor) in self._types and not self.has_gradient(tensor):
                clear_rounding_errors(update[name], tensor.detach())
            if self._types.get(id(tensor), tensor.dtype) != tensor.dtype and not self.has_gradient(tensor):
                self._types[id(tensor)] = tensor.dtype
                update[name].fill(0)  # A cast has rounded it.
            if id(tensor) in self._unprobed and update[name].any():
                self._check_unprobed_tensor(name, tensor, update[name])
            if id(tensor) in pending_ids and update[name].any():
                _omit_tensor(name, update[name])
            if (columns := columns_by_id.get(id(tensor))) is not None and id(tensor) not in self._tables:
                update[name][:, columns.find_undecided_indicators()] = 0
        tables = {name: self._tables[id(tensor)] for name, tensor in tensors.items() if id(tensor) in self._tables}
        if not tables:
            return
        trained = {name: id(table) for name, table in tables.items() if table.tensor.requires_grad}
        if trained != self._trained_tables:  # A new table has to see the known records too.
            self._trained_tables, self._group_count = trained, 0
            self._fraud_hashes.clear()
            for table in tables.values():
                table.group_counts.fill(0)
        changed_names = [name for name in tables if update[name].any()]
        if changed_names and self._verify_labels():
            with self._enable_gradients():
                self._count_reads()
        for name in changed_names:
            if isinstance(table := tables[name], ColumnTable) and (self._label_problem or not table.is_reached):
                self._withhold_rare_columns(name, table, update[name])
            else:
                self._check_reads(name, table)
                table.withhold_rows(update[name], max(_MIN_GROUP_COUNT, (self._group_count + 1) // 2))

    def close(self) -> None:
        self.observer.close()
        for layer in list(self._linear_layers):
            self._ignore_layer(layer)
        while self._handles:
            self._handles.popitem()[1].remove()
        for collection in (self._tables, self._unprobed, self._unconfirmed, self._gradient_counts, self._types):
            collection.clear()
        self._dense_ids.clear()
        self._repeated_batches.clear()
        self._forget_records()
        self._is_open = False

    def _forget_records(self) -> None:
        for collection in (self._batches, self._sample, self._frauds, self._fraud_hashes, self._legitimate):
            collection.clear()
        self._group_count, self._balance, self._label_problem = 0, ClassBalance(), None

    def _find_shared_ids(self, tensors: Mapping[str, torch.Tensor]) -> set[int]:
        """Return the `id` of each of `tensors` that `mark_public` has not exempted."""
        shared_ids = set(map(id, tensors.values()))
        for module in self._module.modules():
            if hasattr(module, PUBLIC_ATTRIBUTE):
                shared_ids -= set(map(id, itertools.chain(module.parameters(), module.buffers())))
        return shared_ids

    def _find_guarded_tensors(self) -> Iterator[tuple[torch.nn.Module, torch.Tensor]]:
        shared_ids = self._find_shared_ids(find_tensors(self._module).trained)
        dense_modules = set(_find_dense_modules(self._module))
        for module in itertools.filterfalse(dense_modules.__contains__, self._module.modules()):
            for tensor in module.parameters(recurse=False):
                if id(tensor) in shared_ids and tensor.numel() > 1:
                    yield module, tensor

    def _watch_linear_layers(self) -> None:
        shared_ids = self._find_shared_ids(find_tensors(self._module).trained)
        shared_ids -= set(map(id, self.list_guarded_tensors()))
        for layer in self._module.modules():
            weight = find_weight(layer) if isinstance(layer, torch.nn.Linear) else None
            if isinstance(layer, torch.nn.Linear) and weight is not None and id(weight) in shared_ids:
                self._linear_layers[layer] = None
                watch_inputs(layer, functools.partial(self._inspect_inputs, layer))
                self._dense_ids.add(id(weight))
                self._inspect_gradients(weight, layer)

    def _ignore_layer(self, layer: torch.nn.Linear) -> None:
        self._linear_layers.pop(layer, None)
        self._unobserved_layers.pop(layer, None)
        ignore_inputs(layer)
        if (weight := find_weight(layer)) is not None and weight in self._handles and id(weight) not in self._tables:
            self._handles.pop(weight).remove()
            self.observer.ignore_tensor(weight)

    def _inspect_inputs(self, layer: torch.nn.Linear, inputs: torch.Tensor) -> None:
        if not (is_splittable(inputs) and inputs.numel()):
            return
        if self.observer.is_paused and not (self._is_repeating and layer in self._unobserved_layers):
            if isinstance(table := self._tables.get(id(find_weight(layer))), ColumnTable):
                table.is_read |= table.columns.find_reads(inputs)
                table.has_probed_call = True
            return
        if (columns := self._linear_layers.get(layer) or create_columns(inputs)) is None:
            self._ignore_layer(layer)
            return
        self._linear_layers[layer] = columns
        columns.add_inputs(inputs, layer.training)
        if columns.call_count.bit_count() == 1 and not self._is_repeating:  # It waits for a GPU.
            self._classify_layer(layer)

    def _inspect_unobserved_gradient(
        self, layer: torch.nn.Linear, weight: torch.Tensor, gradient: torch.Tensor
    ) -> None:
        """A category that the batch lacks leaves a column at zero. So does an inactive unit of an earlier layer."""
        is_read = gradient.to_dense().any(0)
        if is_read.any() and not is_read.all() and not follows_linear_layer(self._module, layer):
            self._unobserved_layers.setdefault(layer, self._gradient_counts[id(weight)])
            self.observer.watch_tensors([weight])
            self.observer.wrap_compiled_calls(self._module)

    def _classify_layers(self) -> None:
        self.observer.flush_announcement()
        batches, self._repeated_batches = self._repeated_batches, []
        if batches and self._unobserved_layers:
            self._repeat_calls(batches)
        for layer in list(self._linear_layers):
            self._classify_layer(layer)

    def _repeat_calls(self, batches: Sequence[ObservedBatch]) -> None:
        self._is_repeating = True
        try:
            with self._enable_gradients():
                for batch in batches:
                    with self._record_failure():
                        _call_with_leaves(batch.function, batch.leaves, batch.structure)
        finally:
            self._is_repeating = False

    def _classify_layer(self, layer: torch.nn.Linear) -> None:
        if not isinstance(weight := find_weight(layer), torch.nn.Parameter) or id(weight) in self._tables:
            return  # During `functional_call`, another tensor stands in for the parameter.
        is_unobserved = layer in self._unobserved_layers
        if (columns := self._linear_layers[layer]) is None:
            max_count = self._unobserved_layers[layer] + _MAX_UNOBSERVED_GRADIENT_COUNT - 1 if is_unobserved else 0
            if self._gradient_counts[id(weight)] > max_count:
                self._ignore_layer(layer)  # It trains without an observable call.
                if is_unobserved:
                    message = "updates have every column of %s, since its inputs are unknown and may be one-hot. %s"
                    logger.warning(message, layer, self._label_advice)
        elif columns.has_rare_category():
            self._tables[id(weight)] = ColumnTable(weight, columns)
            self._unobserved_layers.pop(layer, None)
            self.observer.watch_tensors([weight])
            self._inspect_gradients(weight)
        elif columns.is_dense() or (is_unobserved and columns.record_count >= MIN_DENSE_RECORD_COUNT):
            self._ignore_layer(layer)

    def _follow_scales(self) -> None:
        """The kept records may have the earlier scale, and each fraud now has another hash."""
        if any([table.columns.follow_scale() for table in self._tables.values() if isinstance(table, ColumnTable)]):  # noqa: C419
            for collection in (self._frauds, self._fraud_hashes, self._legitimate):
                collection.clear()
            for table in self._tables.values():
                table.clear_partial_support()
            logger.warning("the scale of one-hot inputs has changed, so unsupported categories count from zero again")

    def _withhold_rare_columns(self, name: str, table: ColumnTable, values: FloatArray) -> None:
        values[:, table.columns.find_rare_indicators()] = 0
        if not table.has_warned:
            table.has_warned, cause = True, self._label_problem or "no score of enough records was observed"
            message = "updates omit the columns of %r whose one-hot inputs are rare, since %s. %s"
            logger.warning(message, name, cause, self._label_advice)

    def _verify_labels(self) -> bool:
        try:
            if self._label_problem is not None:
                raise UnknownLabelsError(self._label_problem)
            self._balance.check_classes()
        except UnknownLabelsError as error:
            self._forget_records()
            for table in self._tables.values():
                table.group_counts.fill(0)
            self._label_problem = str(error)  # Until a batch is announced.
        return self._label_problem is None

    def _check_unprobed_tensor(self, name: str, tensor: torch.Tensor, values: FloatArray) -> None:
        """`tensor` has changed, and no observed score shows whether it is a table."""
        if not tensor.requires_grad and tensor.numel() == max(tensor.shape) < MIN_TABLE_ROW_COUNT:
            return  # A running statistic, which would pass as a buffer too.
        if not self.has_gradient(tensor):
            cause = "it has changed without a gradient, as when the loop trains a copy, and may be a lookup table"
        elif not self._has_table_shape(tensor):
            return
        elif self._batch_count or self._gradient_counts[id(tensor)] > _MAX_UNOBSERVED_GRADIENT_COUNT:
            cause = f"it has the shape {tuple(tensor.shape)} of a lookup table, and no observed score depends on it"
        else:
            _omit_tensor(name, values)
            return
        raise _create_error(name, cause, self._label_advice)

    def _has_table_shape(self, tensor: torch.Tensor) -> bool:
        shape = tuple(tensor.shape)
        return (is_tall(shape) or (len(shape) == 1 and shape[0] > _MAX_DENSE_VECTOR_SIZE)) and not any(
            parameter is tensor and is_dense_parameter(module, name)
            for module in self._module.modules()
            for name, parameter in module.named_parameters(recurse=False)
        )

    def _check_reads(self, name: str, table: Table) -> None:
        gradient_count = self._gradient_counts[id(table.tensor)]
        if self._label_problem is not None:
            cause, advice = f"the labels are unknown: {self._label_problem}", self._label_advice
        elif table.has_dense_reads:
            cause = "one record's score depends on more of its rows than the record has categories"
            advice = "Detach any mean or other function of the whole table, or give unknown categories their own row"
        elif table.is_reached:
            return
        elif not (table.tensor.requires_grad or gradient_count):
            cause, advice = "it changes without requiring a gradient", "Keep it local with `mark_private`"
        elif not self._batch_count and not 0 < gradient_count <= _MAX_UNOBSERVED_GRADIENT_COUNT:
            cause = "no call of an uncompiled module that returns one score for each record was observed"
            advice = self._label_advice
        elif self._failure or (self._group_count and gradient_count != 1):  # The first batch may be unobserved.
            cause = self._failure or "the first score that the module returns does not depend on it"
            advice = (
                "Call `augment_batch` before each forward pass, and let the module return a differentiable score that"
                " depends on the table. If it returns no score, pass such a score function to `set_holdout`"
            )
        else:
            logger.warning("this update omits the lookup table %r, since too few records have been observed", name)
            return
        raise _create_error(name, cause, advice)

    def has_gradient(self, tensor: torch.Tensor) -> bool:
        return self._gradient_counts[id(tensor)] > 0

    def _probe_parameters(self) -> None:
        """A penalty in the loss, or training on a copy, hides a table from `_inspect_gradients`."""
        tensors = [tensor for tensor in self._unprobed.values() if tensor.requires_grad]
        if not (tensors and self._sample):
            return
        with self._enable_gradients():
            gradients = self._differentiate_scores(self._sample, tensors)
            record_gradients = self._differentiate_scores(_copy_first_categories(self._sample), tensors)
            other_tensors = [tensor for tensor, gradient in zip(tensors, gradients, strict=True) if gradient is None]
            other_gradients = self._differentiate_scores(self._sample, other_tensors, _sum_other_outputs)
        for tensor, gradient, record_gradient in zip(tensors, gradients, record_gradients, strict=True):
            share = _compute_read_share(gradient)
            # The sample reads most rows of a small table, but not those of rare categories.
            is_small_table = MAX_READ_SHARE <= share < 1 and self._has_single_lookups(tensor)
            if share and not self._classify_tensor(tensor, record_gradient if is_small_table else gradient):
                self._ignore_tensor(tensor)
        for tensor, gradient in zip(other_tensors, other_gradients, strict=True):
            if _compute_read_share(gradient) >= MAX_READ_SHARE:
                self._ignore_tensor(tensor)

    def _has_single_lookups(self, tensor: torch.Tensor) -> bool:
        """Return whether each record reads no more rows than one category does, unlike a sequence's positions."""
        table = Table(tensor, tensor.numel())
        with self._enable_gradients():
            reads = (table.find_rows(*self._differentiate_scores([record], [tensor])) for record in self._sample)
            return all(table.count_lookups(rows) <= _MAX_LOOKUPS_PER_VALUE for rows in reads)

    def _ignore_tensor(self, tensor: torch.Tensor) -> None:
        """`tensor` has a dense gradient. A table has one too, if the module also reads its mean."""
        if self._has_table_shape(tensor) and self._has_lookups(tensor):
            self._add_table(tensor, len(tensor))
        else:
            del self._unprobed[id(tensor)]
            self.observer.ignore_tensor(tensor)

    def _has_lookups(self, tensor: torch.Tensor) -> bool:
        """Return whether the gradients of single records lie in a few rows, which differ between the records."""
        largest_rows = set()
        with self._enable_gradients():
            for record in self._sample:
                [gradient] = self._differentiate_scores([record], [tensor])
                if gradient is not None:
                    norms, rows = (
                        gradient.to_dense().float().reshape(len(tensor), -1).square().sum(1).sort(descending=True)
                    )
                    lookup_count = min(record.max_lookup_count, int(FREQUENT_SHARE * len(tensor)))
                    if norms[:lookup_count].sum() > _MIN_LOOKUP_SHARE * norms.sum():
                        largest_rows.add(int(rows[0]))
        return len(largest_rows) > 1

    def _confirm_tables(self) -> None:
        """The rows that a record reads do not depend on the signs of the weights. The inactive units of a layer do."""
        tensors = [tensor for tensor in self._unconfirmed.values() if tensor.requires_grad]
        if not (tensors and self._sample):
            return

        def find_entries() -> list[torch.Tensor]:
            gradients = self._differentiate_scores(self._sample[:1], tensors)
            return [
                torch.zeros_like(tensor, dtype=torch.bool) if gradient is None else gradient.to_dense().abs() > 0
                for tensor, gradient in zip(tensors, gradients, strict=True)
            ]

        with self._enable_gradients():
            unions = find_entries()
            initial_counts = [int(union.count_nonzero()) for union in unions]
            for seed in range(_SIGN_FLIP_COUNT):
                with _flip_signs(self._module, seed):
                    unions = list(map(torch.logical_or, unions, find_entries()))
        for tensor, initial_count, union in zip(tensors, initial_counts, unions, strict=True):
            del self._unconfirmed[id(tensor)]
            if int(union.count_nonzero()) > max(initial_count, MAX_READ_SHARE * tensor.numel()):
                del self._tables[id(tensor)]
                self._dense_ids.add(id(tensor))
                self.observer.ignore_tensor(tensor)

    def _classify_tensor(self, tensor: torch.Tensor, gradient: torch.Tensor | None) -> bool:
        """Return whether `gradient` shows that `tensor` is a table."""
        if is_table := 0 < _compute_read_share(gradient) < MAX_READ_SHARE:
            self._add_table(tensor, tensor.numel())
            self._unconfirmed[id(tensor)] = tensor
        return is_table

    def _add_table(self, tensor: torch.Tensor, row_count: int) -> None:
        self._tables[id(tensor)] = Table(tensor, row_count)
        self._unprobed.pop(id(tensor), None)
        self.observer.watch_tensors([tensor])

    def _inspect_gradients(self, tensor: torch.Tensor, layer: torch.nn.Linear | None = None) -> None:
        """`layer` is the `Linear` layer whose weight is `tensor`."""
        remaining_count, is_forward_checked = _INSPECTED_GRADIENT_COUNT, False

        def inspect_gradient(gradient: torch.Tensor | None) -> None:
            nonlocal remaining_count, is_forward_checked
            if gradient is None or self.observer.is_paused or not is_eager():
                return
            self._gradient_counts[id(tensor)] += 1
            if id(tensor) not in self._tables and id(tensor) not in self._dense_ids and remaining_count:
                remaining_count -= bool(gradient.to_dense().any())
                self._classify_tensor(tensor, gradient)
            is_early = self._gradient_counts[id(tensor)] <= _INSPECTED_GRADIENT_COUNT
            if layer is not None and is_early and layer in self._linear_layers and not self._linear_layers[layer]:
                self._inspect_unobserved_gradient(layer, tensor, gradient)
            if not is_forward_checked and (id(tensor) in self._tables or id(tensor) in self._unprobed):
                is_forward_checked = True
                if self.observer.wrap_forward_methods(self._module):
                    self._batch_count -= len(self._batches)
                    self._batches.clear()  # The output of an inner layer may have passed for the scores.

        if tensor.is_floating_point() and tensor not in self._handles:
            was_trained = tensor.requires_grad  # A frozen parameter may be trained later.
            self._handles[tensor] = tensor.requires_grad_().register_hook(unserializable_hook(inspect_gradient))  # type: ignore[no-untyped-call]
            tensor.requires_grad_(was_trained)

    def _queue_batch(self, batch: ObservedBatch) -> None:
        self._batches.append(batch)
        self._batch_count += 1
        if self._unobserved_layers and sum(len(b.hashes) for b in self._repeated_batches) < MIN_DENSE_RECORD_COUNT:
            self._repeated_batches.append(batch)
        if len(self._batches) >= _QUEUED_BATCH_COUNT:
            self._select_records()

    def _select_records(self) -> None:
        """Keep the new frauds of the queued batches, and enough legitimate records for the next groups."""
        batches, self._batches = self._batches, []
        if len(self._fraud_hashes) > _MAX_KNOWN_FRAUD_COUNT:
            self._fraud_hashes.clear()
        for batch in batches:
            signs, hashes = self._read_signs(batch), batch.hashes.cpu().numpy()
            self._balance.add_batch(signs, hashes, batch.is_announced)
            if self._balance.has_equal_draws and self.observer.coarse_hasher is not None:
                self._use_exact_buckets()
            if self.observer.coarse_hasher is not None:
                hashes = batch.coarse_hashes.cpu().numpy()
            if (self._unprobed or self._unconfirmed) and not self._sample:
                self._sample = _split_records(batch, self._rng.permutation(len(signs))[:_SAMPLE_SIZE].tolist())
            # A known fraud is new again with a trigger, whose rows the defence has to train. Its bucket stays.
            input_hashes = hash_inputs(filter(has_records, batch.leaves)).cpu().numpy()
            is_member = isinstance(batch.function, torch.nn.Module) and batch.function is not self._module
            buckets, member_id = {}, id(batch.function) if is_member else 0  # Each may have its own tables.
            for index in np.flatnonzero(signs < 0).tolist():
                bucket, key = int(hashes[index] % _BUCKET_COUNT), (member_id, int(input_hashes[index]))
                if key not in self._fraud_hashes and len(self._frauds[bucket]) < _MAX_BUCKET_SIZE:
                    self._fraud_hashes.add(key)
                    buckets[index] = bucket
            for bucket, record in zip(buckets.values(), _split_records(batch, [*buckets]), strict=True):
                self._frauds[bucket].append(record)
            missing_count = _GROUP_SIZE * max(1, 2 * _MIN_GROUP_COUNT - self._group_count) - len(self._legitimate)
            indices = self._rng.permutation(np.flatnonzero(signs > 0))
            self._legitimate += _split_records(batch, indices[: max(0, missing_count)].tolist())

    def _use_exact_buckets(self) -> None:
        records = list(itertools.chain.from_iterable(self._frauds.values()))
        self.observer.coarse_hasher = None
        self._frauds.clear()
        self._fraud_hashes.clear()
        for record in records:
            self._frauds[record.record_hash % _BUCKET_COUNT].append(record)
        for table in self._tables.values():
            table.clear_partial_support()

    def _read_signs(self, batch: ObservedBatch) -> NDArray[np.float32]:
        """Return zeros if the labels are unknown. Any earlier records may then have false labels too."""
        try:
            if batch.label_problem is not None:
                raise UnknownLabelsError(batch.label_problem)
            if (signs := batch.signs) is None:
                assert batch.scores is not None and batch.gradients is not None
                signs = read_signs(batch.scores, batch.gradients)
            if (signs := signs.float().cpu()).isnan().any():
                raise UnknownLabelsError("the keyword `labels` has other values than 0 and 1")
        except UnknownLabelsError as error:
            self._label_problem = str(error)
            return np.zeros(len(batch.hashes), np.float32)
        if batch.is_announced and self._label_problem is not None:
            self._forget_records()
        return signs.numpy()

    def _count_reads(self) -> None:
        while len(self._legitimate) >= _GROUP_SIZE:
            group, self._legitimate = self._legitimate[:_GROUP_SIZE], self._legitimate[_GROUP_SIZE:]
            self._group_count += 1
            for table, rows in self._find_reads(group):
                table.group_counts[rows] += 1
        if self._group_count >= _MAX_GROUP_COUNT:
            self._group_count -= self._group_count // 2
            for table in self._tables.values():
                table.group_counts //= 2
        entry_count = sum(table.tensor.numel() for table in self._tables.values() if table.tensor.is_cpu)
        pass_count = _MIN_PASS_COUNT + (self._batch_count - self._counted_batch_count) // _BATCHES_PER_PASS
        pass_count = min(pass_count, 1 + _GRADIENT_ENTRY_BUDGET // max(1, entry_count))
        self._counted_batch_count = self._batch_count
        for bucket in sorted(self._frauds, key=lambda bucket: -len(self._frauds[bucket]))[:pass_count]:
            for table, rows in self._find_reads(self._frauds.pop(bucket)):
                table.add_bucket(rows, bucket)

    def _find_reads(self, records: Sequence[_Record]) -> list[tuple[Table, NDArray[np.int64]]]:
        """Return the rows of each table on which the score of one of `records` depends."""
        if not (records and (tables := [table for table in self._tables.values() if table.tensor.requires_grad])):
            return []
        for table in tables:
            if isinstance(table, ColumnTable):
                table.is_read.fill(False)
        gradients = self._differentiate_scores(records, [table.tensor for table in tables])
        reads = [(table, table.find_rows(gradient)) for table, gradient in zip(tables, gradients, strict=True)]
        for table, rows in reads:
            table.has_dense_reads = table.has_dense_reads or self._has_dense_record(table, records, rows)
        return reads

    def _has_dense_record(self, table: Table, records: Sequence[_Record], rows: NDArray[np.int64]) -> bool:
        """Bisect `records`, which read `rows`. Lookups become fewer with the records, and a dense read does not."""
        max_count = max(table.limit_lookups(record.max_lookup_count, record.number_count) for record in records)
        if not table.is_read_densely(rows, max_count * len(records)) or table.count_lookups(rows) <= max_count:
            return False
        if len(records) == 1:
            return True
        for half in (records[: len(records) // 2], records[len(records) // 2 :]):
            half_rows = table.find_rows(*self._differentiate_scores(half, [table.tensor]))
            if len(half_rows) >= DENSE_READ_SHARE * len(rows) and self._has_dense_record(table, half, half_rows):
                return True
        return False

    def _differentiate_scores(
        self,
        records: Sequence[_Record],
        tensors: Sequence[torch.Tensor],
        sum_outputs: Callable[[list[_Record]], list[torch.Tensor]] | None = None,
    ) -> list[torch.Tensor | None]:
        """Each tensor has the gradient of the first head that depends on it."""
        batches = defaultdict(list)
        for record in records if tensors else ():
            batches[record.signature].append(record)
        sums = []
        for batch in batches.values():
            with self._record_failure():
                sums.append((sum_outputs or _sum_scores)(batch))
        gradients: dict[torch.Tensor, torch.Tensor | None] = dict.fromkeys(tensors)
        for head in itertools.zip_longest(*sums):
            if not (tensors := [tensor for tensor in tensors if gradients[tensor] is None]):
                break
            outputs = [total for total in head if total is not None]
            with self._record_failure():
                results = torch.autograd.grad(outputs, tensors, retain_graph=True, allow_unused=True)
                gradients.update(zip(tensors, results, strict=True))
        return list(gradients.values())

    @contextlib.contextmanager
    def _record_failure(self) -> Iterator[None]:
        """The module's code may raise anything, and perhaps only for some records."""
        try:
            yield
        except Exception as error:
            if self._failure is None:
                self._failure = f"differentiating the scores in evaluation mode raised {error!r}"
                logger.warning("some records support no row of a lookup table, since %s", self._failure)

    @contextlib.contextmanager
    def _enable_gradients(self) -> Iterator[None]:
        self.observer.is_paused = True
        try:
            with (
                use_evaluation_mode(self._module),
                preserve_attributes(self._module),
                torch.inference_mode(False),
                torch.enable_grad(),
                torch.random.fork_rng([]),
                _use_plain_operations(),
            ):
                yield
        finally:
            self.observer.is_paused = False


@contextlib.contextmanager
def _use_plain_operations() -> Iterator[None]:
    """Turn off what `autograd.grad` cannot differentiate in evaluation mode, in the whole process.

    That is cuDNN's recurrent layers and reentrant checkpoints. Their replacements compute the same gradients.
    """
    with _SETTINGS_LOCK:
        was_cudnn_enabled, torch.backends.cudnn.enabled = torch.backends.cudnn.enabled, False
        CheckpointFunction.apply = lambda function, _, *arguments: function(*arguments)  # type: ignore[method-assign]
        try:
            yield
        finally:
            del CheckpointFunction.apply
            torch.backends.cudnn.enabled = was_cudnn_enabled


@contextlib.contextmanager
def _flip_signs(module: torch.nn.Module, seed: int) -> Iterator[None]:
    """Inside the block, each trained parameter of `module` is a copy with random signs."""
    generator = torch.Generator().manual_seed(seed)
    with contextlib.ExitStack() as stack:
        for tensor in module.parameters():
            if tensor.requires_grad:
                is_flipped = torch.randint(2, tensor.shape, generator=generator, dtype=torch.bool, device="cpu")
                stack.callback(setattr, tensor, "data", tensor.data)
                tensor.data = torch.where(is_flipped.to(tensor.device), -tensor.data, tensor.data)
        yield


def _create_error(name: str, cause: str, advice: str) -> InputError:
    return InputError(
        f"no update can have the rows of {name!r}, since {cause}. {advice}. To send every row instead, which reveals"
        " single frauds of a table of categories, call `volary.trainer.pytorch.mark_public` on its layer or on the"
        " model before you open the trainer (docs/privacy.md#lookup-tables-in-pytorch)"
    )


def _omit_tensor(name: str, values: FloatArray) -> None:
    logger.warning("this update omits %r, which may be a lookup table, since no record has been observed", name)
    values.fill(0)


def _is_embedding_layer(module: torch.nn.Module) -> bool:
    """A scripted or traced module keeps only the name of its class."""
    if isinstance(module, torch.jit.ScriptModule):
        return getattr(module, "original_name", None) in ("Embedding", "EmbeddingBag")
    return isinstance(module, torch.nn.Embedding | torch.nn.EmbeddingBag)


def _find_dense_modules(root: torch.nn.Module) -> Iterator[torch.nn.Module]:
    """Return PyTorch's dense layers with their parametrizations. That of an orthogonal weight has a sparse gradient."""
    for module in root.modules():
        is_parametrized = parametrize.is_parametrized(module)
        if _is_dense_class(type(module).__bases__[0] if is_parametrized else type(module)):
            yield module
            if is_parametrized:
                yield from module.get_submodule("parametrizations").modules()


def is_dense_parameter(module: torch.nn.Module, name: str) -> bool:
    """Return whether `name` is a parameter of one of PyTorch's dense layers, or one that a subclass inherits."""
    classes = type(module).__mro__ if name in ("weight", "bias") else (type(module),)
    return any(map(_is_dense_class, classes))


def _is_dense_class(module_class: type) -> bool:
    """Return whether PyTorch's own code uses every entry of the parameters of `module_class`."""
    package, _, name = module_class.__module__.rpartition(".")
    return package == "torch.nn.modules" and name not in ("module", "container", "sparse")


def _split_records(batch: ObservedBatch, indices: list[int]) -> list[_Record]:
    if not indices:
        return []
    shapes = tuple(leaf.shape[1:] if has_records(leaf) else None for leaf in batch.leaves)
    columns = [split_rows(leaf, indices) if has_records(leaf) else [leaf] * len(indices) for leaf in batch.leaves]
    signature = str((id(batch.function), batch.structure, batch.is_announced, shapes))
    rows = map(list, zip(*columns, strict=True))
    fields = signature, batch.function, batch.structure, batch.is_announced
    return [_Record(*fields, *row) for row in zip(rows, batch.hashes[indices].tolist(), strict=True)]


def _copy_first_categories(records: list[_Record]) -> list[_Record]:
    """Return `records` with the integer inputs of the first. They read few rows of a table, unlike a dense layer's."""

    def select_leaf(leaf: Any, first_leaf: Any) -> Any:
        return first_leaf if has_records(leaf) and not leaf.is_floating_point() else leaf

    return [record._replace(leaves=list(map(select_leaf, record.leaves, records[0].leaves))) for record in records]


def _call_function(records: list[_Record]) -> Any:
    """A single record is repeated, since a module may squeeze the dimension of the batch."""
    columns = zip(*(record.leaves for record in (records if len(records) > 1 else 2 * records)), strict=True)
    leaves = [torch.cat(column) if has_records(column[0]) else column[0] for column in columns]
    return _call_with_leaves(records[0].function, leaves, records[0].structure)


def _call_with_leaves(function: Callable[..., Any], leaves: list[Any], structure: TreeSpec) -> Any:
    arguments, keywords = tree_unflatten(leaves, structure)
    with use_evaluation_mode(function) if isinstance(function, torch.nn.Module) else contextlib.nullcontext():
        return call_uncompiled(functools.partial(function, *arguments, **keywords))


def _sum_scores(records: list[_Record]) -> list[torch.Tensor]:
    """Return the sum of each head, or only of the first if the labels were inferred from it."""
    heads = list_scores(_call_function(records))
    if not heads or len(heads[0]) != max(2, len(records)):
        raise ValueError("the result has no differentiable score for each record")
    heads = [scores for scores in heads if len(scores) == len(heads[0])] if records[0].is_announced else heads[:1]
    return [compute_log_odds(scores).float().sum() for scores in heads]


def _sum_other_outputs(records: list[_Record]) -> list[torch.Tensor]:
    """Return a sum of each output with over two values per record, such as a reconstruction of the features."""
    row_count, outputs = max(2, len(records)), list_record_tensors(_call_function(records))
    outputs = [output for output in outputs if len(output) == row_count and output.numel() > 2 * row_count]
    return [(output.float() * torch.rand_like(output.float())).sum() for output in outputs if output.requires_grad]


def _compute_read_share(gradient: torch.Tensor | None) -> float:
    return 0.0 if gradient is None else int(gradient.to_dense().count_nonzero()) / gradient.numel()


def _check_buffer(name: str, tensor: torch.Tensor, values: FloatArray) -> None:
    """A statistic of a layer's units changes in every entry, and one of categories only where a batch has them."""
    is_partial_vector = values.ndim == 1 and len(values) >= MIN_TABLE_ROW_COUNT and not values.all()
    if not ((is_tall(values.shape) or is_partial_vector) and values.any()):
        return
    magnitudes = tensor.detach().float().abs().cpu().numpy() + torch.finfo(torch.float16).tiny
    if (np.abs(values) > torch.finfo(torch.bfloat16).eps * magnitudes).any():  # More than the rounding of a cast.
        cause = f"it is a buffer with the shape {values.shape} of a lookup table, and training changes it"
        raise _create_error(name, cause, "Register it with persistent=False to keep it local")
    values.fill(0)
