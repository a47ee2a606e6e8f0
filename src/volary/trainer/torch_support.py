"""Keeps single frauds out of the updates of a PyTorch module's lookup tables (journal/category-support.md).

Invariant: an update has a row of a table only after the scores of MIN_FRAUD_COUNT distinct frauds, or of about
FREQUENT_SHARE of the legitimate records, were found to depend on it. Autograd finds that, so it does not matter how the
module reads the table. If the labels or the reads cannot be established for a table that has changed, the update raises
InputError, since it could only have every row or none.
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
from volary.trainer.array_support import is_tall
from volary.trainer.torch_batches import (
    BatchObserver,
    ObservedBatch,
    has_records,
    hash_records,
    is_eager,
    list_scores,
)
from volary.trainer.torch_eager import call_uncompiled
from volary.trainer.torch_labels import ClassBalance, UnknownLabelsError, compute_log_odds, read_signs
from volary.trainer.torch_modules import PUBLIC_ATTRIBUTE, find_tensors, use_evaluation_mode

logger = logging.getLogger(__name__)

MIN_FRAUD_COUNT = 5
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
_MAX_LOOKUPS_PER_VALUE = 4
"""A category may have several hashes."""
_DENSE_READ_SHARE = 0.9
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

    @property
    def max_lookup_count(self) -> int:
        """The categories are the integer inputs, if there are any."""
        tensors = list(filter(has_records, self.leaves))
        categories = [tensor for tensor in tensors if not tensor.is_floating_point()] or tensors
        return _MAX_LOOKUPS_PER_VALUE * sum(tensor.numel() for tensor in categories)


class _Table:
    """A row is one of an embedding layer, or a single entry of another parameter."""

    def __init__(self, tensor: torch.Tensor, row_count: int) -> None:
        self.tensor, self._row_count = tensor, row_count
        self._bucket_bits = np.zeros(row_count, np.uint32)
        self.group_counts = np.zeros(row_count, np.uint8)
        self.is_reached = False
        """Whether a differentiated score has depended on the table."""
        self.has_dense_reads = False
        """Whether one record's score has depended on more rows than it can look up, as by a mean over the table."""

    def find_rows(self, gradient: torch.Tensor | None) -> NDArray[np.int64]:
        """Random factors sum each row faster than `any`. A sum that cancels only hides a read."""
        if gradient is None:
            return np.zeros(0, np.int64)
        self.is_reached = True
        rows = gradient.to_dense().reshape(self._row_count, -1)
        factors = torch.from_numpy(np.random.default_rng(0).uniform(1, 2, rows.shape[1])).to(rows)
        return (rows @ factors).nonzero()[:, 0].cpu().numpy()

    def count_lookups(self, rows: NDArray[np.int64]) -> int:
        """Return the fewest lookups that read `rows`. Entries may be selected along any dimension."""
        shape = self.tensor.shape
        if self._row_count == shape[0]:
            return len(rows)
        counts = [np.count_nonzero(np.bincount(indices)) for indices in np.unravel_index(rows, shape)]
        return int(min([counts[0], *(count for count, size in zip(counts, shape, strict=True) if count < size)]))

    def is_read_densely(self, rows: NDArray[np.int64], max_lookup_count: int) -> bool:
        """Return whether `rows` are more than the lookups can read, or nearly all."""
        return len(rows) >= _DENSE_READ_SHARE * self._row_count or self.count_lookups(rows) > max_lookup_count

    def add_bucket(self, rows: NDArray[np.int64], bucket: int) -> None:
        self._bucket_bits[rows] |= np.uint32(1 << bucket)

    def withhold_rows(self, values: FloatArray, min_group_count: int) -> None:
        is_supported = (np.bitwise_count(self._bucket_bits) >= MIN_FRAUD_COUNT) | (self.group_counts >= min_group_count)
        rows, indices = values.reshape(self._row_count, -1), np.flatnonzero(is_supported)
        supported_rows = rows[indices]
        rows.fill(0)
        rows[indices] = supported_rows


class CategoryGuard:
    """It acts from `install_hooks` until `close`."""

    def __init__(self, module: torch.nn.Module, label_advice: str = _ANNOUNCEMENT_ADVICE) -> None:
        self._module, self._label_advice = module, label_advice
        self.observer = BatchObserver(self._queue_batch)
        self._tables: dict[int, _Table] = {}
        """By `id` of the tensor."""
        self._handles: dict[torch.Tensor, RemovableHandle] = {}
        self._unprobed: dict[int, torch.Tensor] = {}
        """By `id`: the parameters outside PyTorch's own layers on which no differentiated score has depended."""
        self._unconfirmed: dict[int, torch.Tensor] = {}
        """By `id`: the tables whose only evidence is a sparse gradient, which inactive units cause too."""
        self._dense_ids: set[int] = set()
        self._gradient_counts = Counter[int]()
        """By `id`: of the loop's own backward passes."""
        self._types: dict[int, torch.dtype] = {}
        self._sample: list[_Record] = []
        self._balance, self._label_problem = ClassBalance(), cast(str | None, None)
        self._batches: list[ObservedBatch] = []
        self._frauds: defaultdict[int, list[_Record]] = defaultdict(list)
        """By bucket: those that no backward pass has had yet."""
        self._fraud_hashes: set[int] = set()
        self._legitimate: list[_Record] = []
        self._group_count, self._rng = 0, np.random.default_rng(0)
        self._batch_count = self._counted_batch_count = 0
        self._trained_tables: dict[str, int] = {}
        self._is_open = False
        self._failure: str | None = None

    @property
    def is_observing(self) -> bool:
        return bool(self._tables or self._unprobed)

    def list_guarded_tensors(self) -> list[torch.Tensor]:
        """Return the parameters that are tables, or may turn out to be."""
        return [tensor for _, tensor in self._find_guarded_tensors()]

    def install_hooks(self) -> None:
        self._is_open = True
        for module, tensor in self._find_guarded_tensors():
            if _is_embedding_layer(module) and tensor.ndim == 2 and id(tensor) not in self._tables:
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
        for name, tensor in tensors.items():
            if self._types.get(id(tensor), tensor.dtype) != tensor.dtype and not self.has_gradient(tensor):
                self._types[id(tensor)] = tensor.dtype
                update[name].fill(0)  # A cast has rounded it.
            if id(tensor) in self._unprobed and update[name].any():
                self._check_unprobed_tensor(name, tensor, update[name])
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
        if changed_names:
            self._check_labels(changed_names[0])
            with self._enable_gradients():
                self._count_reads()
        for name in changed_names:
            self._check_reads(name, tables[name])
            tables[name].withhold_rows(update[name], max(_MIN_GROUP_COUNT, (self._group_count + 1) // 2))

    def close(self) -> None:
        self.observer.close()
        while self._handles:
            self._handles.popitem()[1].remove()
        for collection in (self._tables, self._unprobed, self._unconfirmed, self._gradient_counts, self._types):
            collection.clear()
        self._dense_ids.clear()
        self._forget_records()
        self._is_open = False

    def _forget_records(self) -> None:
        for collection in (self._batches, self._sample, self._frauds, self._fraud_hashes, self._legitimate):
            collection.clear()
        self._group_count, self._balance, self._label_problem = 0, ClassBalance(), None

    def _find_guarded_tensors(self) -> Iterator[tuple[torch.nn.Module, torch.Tensor]]:
        shared_ids = set(map(id, find_tensors(self._module).trained.values()))
        for module in self._module.modules():
            if hasattr(module, PUBLIC_ATTRIBUTE):
                shared_ids -= set(map(id, module.parameters()))
        dense_modules = set(_find_dense_modules(self._module))
        for module in itertools.filterfalse(dense_modules.__contains__, self._module.modules()):
            for tensor in module.parameters(recurse=False):
                if id(tensor) in shared_ids and tensor.numel() > 1:
                    yield module, tensor

    def _check_labels(self, name: str) -> None:
        try:
            if self._label_problem is not None:
                raise UnknownLabelsError(self._label_problem)
            self._balance.check_classes()
        except UnknownLabelsError as error:
            self._forget_records()
            for table in self._tables.values():
                table.group_counts.fill(0)
            self._label_problem = str(error)  # Until a batch is announced.
            raise _create_error(name, f"the labels are unknown: {error}", self._label_advice) from error

    def _check_unprobed_tensor(self, name: str, tensor: torch.Tensor, values: FloatArray) -> None:
        """`tensor` has changed, and no observed score shows whether it is a table."""
        if not self.has_gradient(tensor):
            cause = "it has changed without a gradient, as when the loop trains a copy, and may be a lookup table"
        elif not self._has_table_shape(tensor):
            return
        elif self._batch_count or self._gradient_counts[id(tensor)] > _MAX_UNOBSERVED_GRADIENT_COUNT:
            cause = f"it has the shape {tuple(tensor.shape)} of a lookup table, and no observed score depends on it"
        else:
            logger.warning("this update omits %r, which may be a lookup table, since no record has been observed", name)
            values.fill(0)
            return
        raise _create_error(name, cause, self._label_advice)

    def _has_table_shape(self, tensor: torch.Tensor) -> bool:
        shape = tuple(tensor.shape)
        return (is_tall(shape) or (len(shape) == 1 and shape[0] > _MAX_DENSE_VECTOR_SIZE)) and not any(
            parameter is tensor and is_dense_parameter(module, name)
            for module in self._module.modules()
            for name, parameter in module.named_parameters(recurse=False)
        )

    def _check_reads(self, name: str, table: _Table) -> None:
        gradient_count = self._gradient_counts[id(table.tensor)]
        if table.has_dense_reads:
            cause = "one record's score depends on more of its rows than the record has categories"
            advice = "Detach any mean or other function of the whole table, or give unknown categories their own row"
        elif table.is_reached:
            return
        elif not (table.tensor.requires_grad or gradient_count):
            cause, advice = "it changes without requiring a gradient", "Keep it local with `mark_private`"
        elif not self._batch_count and not 0 < gradient_count <= _MAX_UNOBSERVED_GRADIENT_COUNT:
            cause = "no call of an uncompiled module that returns one score for each record was observed"
            advice = self._label_advice
        elif self._failure or self._group_count:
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
        for tensor, gradient in zip(tensors, gradients, strict=True):
            if gradient is not None and gradient.to_dense().any():
                if not self._classify_tensor(tensor, gradient):
                    self.observer.ignore_tensor(tensor)
                self._unprobed.pop(id(tensor), None)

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

    def _classify_tensor(self, tensor: torch.Tensor, gradient: torch.Tensor) -> bool:
        """Return whether `gradient` shows that `tensor` is a table."""
        if is_table := 0 < int(gradient.to_dense().count_nonzero()) < MAX_READ_SHARE * gradient.numel():
            self._add_table(tensor, tensor.numel())
            self._unconfirmed[id(tensor)] = tensor
        return is_table

    def _add_table(self, tensor: torch.Tensor, row_count: int) -> None:
        self._tables[id(tensor)] = _Table(tensor, row_count)
        self._unprobed.pop(id(tensor), None)
        self.observer.watch_tensors([tensor])

    def _inspect_gradients(self, tensor: torch.Tensor) -> None:
        remaining_count, is_forward_checked = _INSPECTED_GRADIENT_COUNT, False

        def inspect_gradient(gradient: torch.Tensor | None) -> None:
            nonlocal remaining_count, is_forward_checked
            if gradient is None or self.observer.is_paused or not is_eager():
                return
            self._gradient_counts[id(tensor)] += 1
            if id(tensor) not in self._tables and id(tensor) not in self._dense_ids and remaining_count:
                remaining_count -= bool(gradient.to_dense().any())
                self._classify_tensor(tensor, gradient)
            if not is_forward_checked and (id(tensor) in self._tables or id(tensor) in self._unprobed):
                is_forward_checked = True
                if self.observer.wrap_forward_methods(self._module):
                    self._batch_count -= len(self._batches)
                    self._batches.clear()  # The output of an inner layer may have passed for the scores.

        if tensor.is_floating_point():
            was_trained = tensor.requires_grad  # A frozen parameter may be trained later.
            self._handles[tensor] = tensor.requires_grad_().register_hook(unserializable_hook(inspect_gradient))  # type: ignore[no-untyped-call]
            tensor.requires_grad_(was_trained)

    def _queue_batch(self, batch: ObservedBatch) -> None:
        self._batches.append(batch)
        self._batch_count += 1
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
            if (self._unprobed or self._unconfirmed) and not self._sample:
                self._sample = _split_records(batch, self._rng.permutation(len(signs))[:_SAMPLE_SIZE].tolist())
            # A known fraud is new again with a trigger, whose rows the defence has to train. Its bucket stays.
            input_hashes = hash_records(filter(has_records, batch.leaves)).cpu().numpy()
            buckets = {}
            for index in np.flatnonzero(signs < 0).tolist():
                bucket, key = int(hashes[index] % _BUCKET_COUNT), int(input_hashes[index])
                if key not in self._fraud_hashes and len(self._frauds[bucket]) < _MAX_BUCKET_SIZE:
                    self._fraud_hashes.add(key)
                    buckets[index] = bucket
            for bucket, record in zip(buckets.values(), _split_records(batch, [*buckets]), strict=True):
                self._frauds[bucket].append(record)
            missing_count = _GROUP_SIZE * max(1, 2 * _MIN_GROUP_COUNT - self._group_count) - len(self._legitimate)
            indices = self._rng.permutation(np.flatnonzero(signs > 0))
            self._legitimate += _split_records(batch, indices[: max(0, missing_count)].tolist())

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

    def _find_reads(self, records: Sequence[_Record]) -> list[tuple[_Table, NDArray[np.int64]]]:
        """Return the rows of each table on which the score of one of `records` depends."""
        if not (records and (tables := [table for table in self._tables.values() if table.tensor.requires_grad])):
            return []
        gradients = self._differentiate_scores(records, [table.tensor for table in tables])
        reads = [(table, table.find_rows(gradient)) for table, gradient in zip(tables, gradients, strict=True)]
        for table, rows in reads:
            table.has_dense_reads = table.has_dense_reads or self._has_dense_record(table, records, rows)
        return reads

    def _has_dense_record(self, table: _Table, records: Sequence[_Record], rows: NDArray[np.int64]) -> bool:
        """Bisect `records`, which read `rows`. Lookups become fewer with the records, and a dense read does not."""
        max_count = max(record.max_lookup_count for record in records)
        if not table.is_read_densely(rows, max_count * len(records)) or table.count_lookups(rows) <= max_count:
            return False
        if len(records) == 1:
            return True
        for half in (records[: len(records) // 2], records[len(records) // 2 :]):
            half_rows = table.find_rows(*self._differentiate_scores(half, [table.tensor]))
            if len(half_rows) >= _DENSE_READ_SHARE * len(rows) and self._has_dense_record(table, half, half_rows):
                return True
        return False

    def _differentiate_scores(
        self, records: Sequence[_Record], tensors: Sequence[torch.Tensor]
    ) -> list[torch.Tensor | None]:
        """Each tensor has the gradient of the first head that depends on it."""
        batches = defaultdict(list)
        for record in records:
            batches[record.signature].append(record)
        sums = []
        for batch in batches.values():
            with self._record_failure():
                sums.append(_sum_scores(batch))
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
    columns = [leaf[indices].split(1) if has_records(leaf) else [leaf] * len(indices) for leaf in batch.leaves]
    signature = str((id(batch.function), batch.structure, batch.is_announced, shapes))
    rows = map(list, zip(*columns, strict=True))
    return [_Record(signature, batch.function, batch.structure, batch.is_announced, leaves) for leaves in rows]


def _sum_scores(records: list[_Record]) -> list[torch.Tensor]:
    """Return the sum of each head, or only of the first if the labels were inferred from it.

    A single record is repeated, since a module may squeeze the dimension of the batch.
    """
    _, function, structure, is_announced, _ = records[0]
    columns = zip(*(record.leaves for record in (records if len(records) > 1 else 2 * records)), strict=True)
    arguments, keywords = tree_unflatten([torch.cat(c) if has_records(c[0]) else c[0] for c in columns], structure)
    with use_evaluation_mode(function) if isinstance(function, torch.nn.Module) else contextlib.nullcontext():
        heads = list_scores(call_uncompiled(functools.partial(function, *arguments, **keywords)))
    if not heads or len(heads[0]) != max(2, len(records)):
        raise ValueError("the result has no differentiable score for each record")
    heads = [scores for scores in heads if len(scores) == len(heads[0])] if is_announced else heads[:1]
    return [compute_log_odds(scores).float().sum() for scores in heads]
