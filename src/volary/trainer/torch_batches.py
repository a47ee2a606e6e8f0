"""Observes the training batches of a PyTorch loop.

One hook of the process sees each call of a module that holds a watched tensor and returns scores. The labels come from
`announce_batch`, a keyword `labels`, or the gradients of the backward pass, which `torch_labels` verifies.
No module is changed, unless the loop bypasses the hook by calling `forward`.
"""

import contextlib
import functools
import inspect
import warnings
import weakref
from collections import UserDict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, is_dataclass, replace
from types import FunctionType, MethodType, SimpleNamespace
from typing import Any, NamedTuple, cast

import torch
from torch.autograd.graph import get_gradient_edge
from torch.nn.modules.module import register_module_forward_hook
from torch.utils._pytree import TreeSpec, register_pytree_node, tree_flatten, tree_leaves, tree_map
from torch.utils.hooks import RemovableHandle

from volary.trainer.torch_columns import coalesce_entries
from volary.trainer.torch_hashes import CoarseHasher, hash_records
from volary.trainer.torch_modules import remove_wrappers

_COMPILER_WARNING = r"Using `torch.compile\(module\)` when there are global hooks"
_PREFETCHED_BATCH_COUNT = 8
_KEYWORD_HOOKS = getattr(torch.nn.modules.module, "_global_forward_hooks_with_kwargs", None)
"""Before PyTorch 2.6, a global hook receives no keywords. A handle leaves its entry here, which counts as a hook."""


@dataclass(eq=False)
class ObservedBatch:
    """`function` returns one score for each record. `leaves` and `structure` are its arguments and keywords."""

    function: Callable[..., Any]
    leaves: list[Any]
    structure: TreeSpec
    hashes: torch.Tensor
    """Equal for all draws of one record."""
    coarse_hashes: torch.Tensor
    """They have few values for the draws of one record, even if the loop adds noise to each."""
    signs: torch.Tensor | None = None
    """Negative for a fraud, and positive for a legitimate record."""
    scores: torch.Tensor | None = None
    gradients: torch.Tensor | None = None
    """Of the loss by `scores`, if `signs` are unknown."""
    label_problem: str | None = None
    """Why the batch's labels cannot be known."""
    is_announced: bool = False
    """The labels are known, so they do not depend on which output is the fraud score."""
    is_superseded: bool = False
    """A module around `function` has returned scores too, or another call has had the same records."""


class _Announcement(NamedTuple):
    input_hashes: torch.Tensor
    record_hashes: torch.Tensor
    coarse_hashes: torch.Tensor
    signs: torch.Tensor


@dataclass
class _ObjectNode:
    """Flattens to the attributes of `value`, and unflattens to a new object of its class."""

    value: Any


def _wrap_objects(tree: Any) -> Any:
    """PyTorch treats a dataclass, a `UserDict` and a `SimpleNamespace` as leaves, which would hide their tensors."""

    def wrap_leaf(leaf: Any) -> Any:
        is_container = is_dataclass(type(leaf)) or isinstance(leaf, UserDict | SimpleNamespace)
        return _ObjectNode(leaf) if is_container and hasattr(leaf, "__dict__") else leaf

    return tree_map(wrap_leaf, tree)


def _create_object(children: Iterable[Any], object_class: Any) -> Any:
    vars(value := object_class.__new__(object_class)).update(*children)
    return value


register_pytree_node(_ObjectNode, lambda node: ([_wrap_objects(vars(node.value))], type(node.value)), _create_object)


class BatchObserver:
    def __init__(self, add_batch: Callable[[ObservedBatch], None]) -> None:
        """`add_batch` may run on a thread of the backward pass."""
        self._add_batch = add_batch
        self._recent_batches = weakref.WeakSet[ObservedBatch]()
        """The calls whose graphs await a backward pass."""
        self._announced_batch: ObservedBatch | None = None
        self._announcements: deque[_Announcement] = deque(maxlen=_PREFETCHED_BATCH_COUNT)
        self._announced_functions: set[int] = set()
        """By `id`: the modules whose calls have used the last announcement."""
        self._last_function: Callable[..., Any] | None = None
        self._wrappers = contextlib.ExitStack()
        self.coarse_hasher: CoarseHasher | None = CoarseHasher()
        """None once the draws of a record are known to be equal."""
        self.is_paused = self._has_wrappers = False

    def watch_tensors(self, tensors: Iterable[torch.Tensor]) -> None:
        _observers.update(dict.fromkeys(map(id, tensors), self))
        _update_hook()

    def ignore_tensor(self, tensor: torch.Tensor) -> None:
        _observers.pop(id(tensor), None)
        _update_hook()

    def wrap_forward_methods(self, root: torch.nn.Module) -> bool:
        """Observe direct calls of `forward` until `close`. Return False if that is already so, or is not needed."""
        observed = self._last_function.parameters() if isinstance(self._last_function, torch.nn.Module) else ()
        if self._has_wrappers or self._announced_batch is not None or set(observed) >= set(root.parameters()):
            return False
        self._has_wrappers = True
        for module in root.modules():
            is_method = isinstance(module.forward, MethodType) and module.forward.__self__ is module
            if is_method and _find_observer(module) is self:
                self._wrappers.enter_context(_wrap_forward(module))
        return True

    def wrap_compiled_calls(self, root: torch.nn.Module) -> None:
        """Until `close`, observe the calls after `Module.compile`, which compiles the hook too."""
        for module in root.modules():
            if not isinstance(vars(module).get("_compiled_call_impl"), _ObservedCall | None):
                self._wrappers.enter_context(_wrap_compiled_call(module))

    def announce_batch(
        self,
        function: Callable[..., Any],
        features: Sequence[torch.Tensor],
        inputs: Sequence[torch.Tensor],
        labels: Any,
    ) -> None:
        """`inputs` are `features` with triggers. `function(*inputs)` stands in if no module's call is observed."""
        self.flush_announcement()
        if _needs_other_ranks(function) or not all(map(is_splittable, inputs)):
            return
        self._announced_functions.clear()
        self._announced_batch = batch = self._create_batch(function, tuple(inputs), {}, features)
        batch.signs, batch.is_announced = _convert_to_signs(labels), True
        input_hashes = batch.hashes if inputs is features else hash_records(inputs)
        self._announcements.append(_Announcement(input_hashes, batch.hashes, batch.coarse_hashes, batch.signs))

    def flush_announcement(self) -> None:
        if (batch := self._announced_batch) is not None:
            self._announced_batch = None
            self._add_batch(batch)

    def observe_call(self, module: torch.nn.Module, arguments: Any, keywords: Any, heads: list[torch.Tensor]) -> None:
        scores = heads[0]
        tensors = list_record_tensors((arguments, keywords))
        if not tensors or any(not is_splittable(tensor) or len(tensor) != len(scores) for tensor in tensors):
            return
        if type(module).__name__ == "GradSampleModuleExpandedWeights":  # Its calls give only per-sample gradients.
            module = module.get_submodule("_module")
        if _needs_other_ranks(module := remove_wrappers(module)):
            return
        if not module.training and any(tensor.is_leaf and tensor.requires_grad for tensor in tensors):
            return  # The call attributes the scores to the inputs.
        part_ids = set(map(id, module.modules())) - {id(module)}
        for other in self._recent_batches:
            other.is_superseded |= id(other.function) in part_ids
        self._recent_batches.add(batch := self._create_batch(module, arguments, keywords, tensors))
        if has_records(labels := keywords.get("labels")) and labels.numel() == len(scores):
            # Such a module computes its loss itself, perhaps not from the tensor that it returns.
            batch.signs = torch.where((labels == 0) | (labels == 1), 1 - 2 * labels.float(), torch.nan).flatten()
            self._record_labels(batch, batch.signs)
        else:
            batch.scores = scores.detach().clone()
            if sum(len(head) == len(scores) for head in heads) > 1:
                batch.label_problem = "the module returns several scores for each record"
            scores.register_hook(functools.partial(self._record_labels, batch))  # type: ignore[no-untyped-call]

    def close(self) -> None:
        for key in [key for key, observer in _observers.copy().items() if observer is self]:
            del _observers[key]
        _update_hook()
        self._wrappers.close()
        self._recent_batches.clear()
        self._announced_batch = self._last_function = None
        self._announcements.clear()
        self._announced_functions.clear()
        self._has_wrappers, self.coarse_hasher = False, CoarseHasher()

    def _create_batch(
        self, function: Callable[..., Any], arguments: Any, keywords: Any, features: Sequence[torch.Tensor]
    ) -> ObservedBatch:
        hashes = hash_records(features)
        coarse_hashes = hashes if self.coarse_hasher is None else self.coarse_hasher.hash_records(features)
        return ObservedBatch(function, *copy_arguments(arguments, keywords), hashes, coarse_hashes)

    def _record_labels(self, batch: ObservedBatch, gradients: torch.Tensor | None) -> None:
        self._recent_batches.discard(batch)
        if gradients is None or batch.is_superseded or (batch.signs is None and not _is_training_pass(batch)):
            return
        for other in self._recent_batches:  # A wrapper's call is observed twice.
            other.is_superseded |= other.function is batch.function and torch.equal(other.hashes, batch.hashes)
        announced = self._announced_batch
        if (announced is not None and announced.hashes.shape == batch.hashes.shape) or self._is_other_member(batch):
            self._announced_functions.add(id(batch.function))
            batch.hashes, batch.coarse_hashes, batch.signs = self._match_announcements(batch.hashes)
            self._announced_batch = None
            batch.is_announced, batch.label_problem = True, None
        elif self._announcements:  # Such as a second pass over an announced batch.
            return
        elif batch.signs is None:
            batch = replace(batch, gradients=gradients.detach().clone())
        self._last_function = batch.function
        self._add_batch(batch)

    def _is_other_member(self, batch: ObservedBatch) -> bool:
        """Return whether a further module has scored exactly the last announced batch, as in an ensemble."""
        if not self._announced_functions or id(batch.function) in self._announced_functions:
            return False
        return torch.equal(self._announcements[-1].input_hashes.to(batch.hashes.device), batch.hashes)

    def _match_announcements(self, input_hashes: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor, torch.Tensor]:
        """Return the records' hashes and signs. A loop may have shuffled the batch, or have announced later ones.

        A record whose inputs were never announced has been transformed, and has its index in the last announcement.
        """
        known = _Announcement(
            *(torch.cat(parts).to(input_hashes.device) for parts in zip(*self._announcements, strict=True))
        )
        sorted_hashes, order = known.input_hashes.sort()
        matches = order[torch.searchsorted(sorted_hashes, input_hashes).clamp(max=len(order) - 1)]
        indices = torch.arange(len(order) - len(input_hashes), len(order), device=order.device)
        is_moved = (known.input_hashes[indices] != input_hashes) & (known.input_hashes[matches] == input_hashes)
        indices = torch.where(is_moved, matches, indices)
        return known.record_hashes[indices], known.coarse_hashes[indices], known.signs[indices]


_observers: dict[int, BatchObserver] = {}
"""By the `id` of a watched tensor."""
_input_callbacks: dict[int, Callable[[torch.Tensor], None]] = {}
"""By the `id` of a `Linear` layer."""
_handles: list[RemovableHandle] = []


def watch_inputs(layer: torch.nn.Linear, callback: Callable[[torch.Tensor], None]) -> None:
    _input_callbacks[id(layer)] = callback
    _update_hook()


def ignore_inputs(layer: torch.nn.Linear) -> None:
    _input_callbacks.pop(id(layer), None)
    _update_hook()


def _update_hook() -> None:
    is_needed = bool(_observers or _input_callbacks)
    if is_needed and not _handles:
        warnings.filterwarnings("ignore", _COMPILER_WARNING)  # The additional call is what shows a compiled module.
        options = {} if _KEYWORD_HOOKS is None else {"with_kwargs": True}
        _handles.append(register_module_forward_hook(_dispatch_call, **options))
    elif _handles and not is_needed:
        handle = _handles.pop()
        handle.remove()
        (_KEYWORD_HOOKS or {}).pop(handle.id, None)


@contextlib.contextmanager
def _wrap_forward(module: torch.nn.Module) -> Iterator[None]:
    """A copy of `module` binds the wrapper to itself, and a pickled one gets the method of its class."""
    attributes, function = vars(module), cast(MethodType, module.forward).__func__
    dispatch_call = _dispatch_call

    def call_forward(self: torch.nn.Module, /, *arguments: Any, **keywords: Any) -> Any:
        output = function(self, *arguments, **keywords)
        dispatch_call(self, arguments, keywords, output)
        return output

    # TorchScript compiles the source of `function` with the wrapper's variables, so `call_forward` must use no global.
    namespace = getattr(function, "__globals__", globals())
    with contextlib.suppress(TypeError, ValueError):  # It is no function, or a variable has no value yet.
        namespace = namespace | dict(inspect.getclosurevars(function).nonlocals)
    rebound_function = FunctionType(call_forward.__code__, namespace, closure=call_forward.__closure__)
    previous = attributes.get("forward")
    attributes["forward"] = wrapper = MethodType(functools.wraps(function)(rebound_function), module)
    try:
        yield
    finally:
        if attributes.get("forward") is wrapper:
            del attributes["forward"]
            if previous is not None:
                attributes["forward"] = previous


@dataclass(eq=False)
class _ObservedCall:
    module: torch.nn.Module
    function: Callable[..., Any]

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        output = self.function(*arguments, **keywords)
        _dispatch_call(self.module, arguments, keywords, output)
        return output


@contextlib.contextmanager
def _wrap_compiled_call(module: torch.nn.Module) -> Iterator[None]:
    """A copy or a pickle of `module` omits that attribute."""
    attributes = vars(module)
    attributes["_compiled_call_impl"] = wrapper = _ObservedCall(module, attributes["_compiled_call_impl"])
    try:
        yield
    finally:
        if attributes["_compiled_call_impl"] is wrapper:
            attributes["_compiled_call_impl"] = wrapper.function


def _find_observer(module: torch.nn.Module) -> BatchObserver | None:
    return next(filter(None, map(_observers.get, map(id, module.parameters()))), None)


def _dispatch_call(module: torch.nn.Module, arguments: Any, *keywords_and_output: Any) -> None:
    if not is_eager() or isinstance(module, torch.nn.Embedding | torch.nn.EmbeddingBag):
        return
    *keywords, output = keywords_and_output
    if (callback := _input_callbacks.get(id(module))) and arguments and output.requires_grad:
        callback(arguments[0])
    if (
        _observers
        and (heads := list_scores(output))
        and (observer := _find_observer(module))
        and not observer.is_paused
    ):
        observer.observe_call(module, arguments, keywords[0] if keywords else {}, heads)


def is_eager() -> bool:
    """Return whether operations run once and on plain tensors, so that their results may be kept."""
    if torch.compiler.is_compiling():
        return False
    is_captured = torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()  # type: ignore[no-untyped-call]
    return not (is_captured or torch.jit.is_tracing() or torch._C._are_functorch_transforms_active())  # type: ignore[attr-defined, no-untyped-call]


def list_scores(output: Any) -> list[torch.Tensor]:
    """Return the differentiable tensors with one logit or probability for each record, or two class logits."""
    values = filter(has_records, (output,) if isinstance(output, torch.Tensor) else tree_leaves(_wrap_objects(output)))
    return [value for value in values if value.grad_fn is not None and value.shape[1:] in ((), (1,), (2,))]


def is_splittable(tensor: torch.Tensor) -> bool:
    """Return whether `split_rows` supports `tensor`."""
    if tensor.layout in (torch.sparse_coo, torch.sparse_csr):
        return tensor.ndim == tensor.sparse_dim() == 2
    return tensor.layout == torch.strided and not tensor.is_nested


def split_rows(tensor: torch.Tensor, indices: list[int]) -> Sequence[torch.Tensor]:
    if tensor.layout == torch.strided:
        return tensor[indices].split(1)  # type: ignore[no-untyped-call, no-any-return]
    entries = coalesce_entries(tensor)
    (rows, columns), values = entries.indices(), entries.values()
    offsets = torch.searchsorted(rows, torch.arange(len(tensor) + 1, device=rows.device)).tolist()
    coordinates, shape = torch.stack([torch.zeros_like(rows), columns]), (1, tensor.shape[1])
    spans = (slice(offsets[index], offsets[index + 1]) for index in indices)  # `narrow_copy` scans all entries.
    return [
        torch.sparse_coo_tensor(coordinates[:, span].clone(), values[span].clone(), shape, check_invariants=False)
        for span in spans
    ]


def has_records(leaf: Any) -> bool:
    return isinstance(leaf, torch.Tensor) and leaf.ndim > 0


def list_record_tensors(tree: Any) -> list[torch.Tensor]:
    return list(filter(has_records, tree_leaves(_wrap_objects(tree))))


def copy_arguments(arguments: Any, keywords: Any) -> tuple[list[Any], TreeSpec]:
    """Return the flattened arguments. A loop may write the next batch into the memory of their tensors."""
    leaves, structure = tree_flatten(_wrap_objects((arguments, keywords)))
    return [leaf.detach().clone() if isinstance(leaf, torch.Tensor) else leaf for leaf in leaves], structure


def _is_training_pass(batch: ObservedBatch) -> bool:
    """Return whether the running backward pass computes a gradient of the module's parameters."""
    if torch.autograd._is_checkpoint_valid():  # type: ignore[no-untyped-call]
        return True  # The pass has no `inputs`, so it reaches every leaf.
    parameters = (tensor for tensor in cast(torch.nn.Module, batch.function).parameters() if tensor.requires_grad)
    try:
        with torch.enable_grad():
            return any(torch._C._will_engine_execute_node(get_gradient_edge(tensor).node) for tensor in parameters)
    except RuntimeError:  # PyTorch raises it for a parameter that is an input of `autograd.grad`.
        return True


def _convert_to_signs(labels: Any) -> torch.Tensor:
    return torch.where(torch.as_tensor(labels).flatten() > 0.5, -1, 1)


def _needs_other_ranks(function: Callable[..., Any]) -> bool:
    parts = function.modules() if isinstance(function, torch.nn.Module) else ()
    return any(isinstance(part, torch.nn.parallel.DistributedDataParallel) for part in parts)
