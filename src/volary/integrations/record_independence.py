"""Verifies that a module treats the records of a batch independently, which the clipping of each gradient assumes.

Invariant: every outermost call in a private step is repeated with the other records replaced. One record's inputs of
the trained layers, and its outputs, must stay the same. Each repetition starts from the state that the module had
before the call, so it also finds statistics of the first batch, and state which one call leaves for the next.
"""

import contextlib
import copy
import functools
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils._pytree import TreeSpec, tree_unflatten

from volary.protocol.errors import InputError
from volary.trainer.torch_batches import copy_arguments, has_records, list_record_tensors
from volary.trainer.torch_eager import call_uncompiled

_OUTLIER_FACTOR = 1000.0
_MAX_CALL_COUNT = 4
"""Of one module in one step. A loop may call it for each record."""
_ADVICE = "replace batch statistics with LayerNorm or GroupNorm, and scale the inputs with constants"
_SHARED_ATTRIBUTES = frozenset(vars(torch.nn.Module())) - {"_buffers"}
"""The registries of hooks, parameters and submodules."""


class _Call(NamedTuple):
    module: torch.nn.Module
    leaves: list[Any]
    structure: TreeSpec
    states: dict[torch.nn.Module, dict[str, Any]]
    """The attributes and buffers of each layer before the call."""


class IndependenceCheck:
    def __init__(self, root: torch.nn.Module) -> None:
        self._root = root
        self._calls: list[_Call] = []
        self._depth = 0
        self._error: InputError | None = None
        self._hooks = contextlib.ExitStack()

    def start_recording(self) -> None:
        self.stop_recording()
        self._calls, self._depth = [], 0
        for module in _list_eager_modules(self._root):
            self._hooks.enter_context(module.register_forward_pre_hook(self._begin_call, with_kwargs=True))
            self._hooks.enter_context(module.register_forward_hook(self._end_call, always_call=True))

    def stop_recording(self) -> None:
        self._hooks.close()

    def verify_calls(self) -> None:
        """Raise InputError unless the recorded calls keep their records independent."""
        self.stop_recording()
        calls, self._calls = self._calls, []
        if self._error is not None:  # The refused call may have left statistics of its records in the module.
            raise self._error
        try:
            for call in calls:
                _verify_call(call)
        except InputError as error:
            self._error = InputError(str(error))
            raise

    @torch._disable_dynamo  # type: ignore[attr-defined]
    def _begin_call(self, module: torch.nn.Module, arguments: Any, keywords: Any) -> None:
        self._depth += 1
        if self._depth == 1 and sum(call.module is module for call in self._calls) < _MAX_CALL_COUNT:
            states = {layer: _copy_attributes(vars(layer)) for layer in _list_eager_modules(module)}
            self._calls.append(_Call(module, *copy_arguments(arguments, keywords), states))

    @torch._disable_dynamo  # type: ignore[attr-defined]
    def _end_call(self, *_: object) -> None:
        self._depth -= 1


def _verify_call(call: _Call) -> None:
    if not (row_count := next((len(leaf) for leaf in call.leaves if has_records(leaf)), 0)):
        return
    row = row_count // 2  # It has records on both sides, for a layer that reads the batch as a sequence.

    def repeat_row(tensor: torch.Tensor) -> torch.Tensor:
        return tensor[row].expand_as(tensor).clone()

    def scale_rows(tensor: torch.Tensor) -> torch.Tensor:
        return _OUTLIER_FACTOR * (tensor.abs() + 1) if tensor.is_floating_point() else tensor.clone()

    def scale_other_rows(tensor: torch.Tensor) -> torch.Tensor:
        scaled = scale_rows(tensor)
        scaled[row] = tensor[row]
        return scaled

    name, run_call = type(call.module).__name__, functools.partial(_run_call, call, row_count, row)
    try:
        with torch.no_grad(), _substitute_parameters(call.module):
            with _load_states(call):
                expected = run_call(torch.clone)
            with _load_states(call):
                results = [run_call(repeat_row), run_call(torch.clone)]
            with _load_states(call), contextlib.suppress(Exception):  # The module may validate its inputs' range.
                results.append(run_call(scale_other_rows))
            with _load_states(call), contextlib.suppress(Exception):
                run_call(scale_rows)
                results.append(run_call(torch.clone))
    except Exception as error:
        raise InputError(
            f"cannot verify that {name} treats the records independently, since a call on altered records raised"
            f" {error!r}: give every tensor argument the batch as its first dimension"
        ) from error
    for result in results:
        if len(result) != len(expected) or not all(map(_is_close, expected, result)):
            raise InputError(
                f"in {name}, a record's result depends on other records, so max_grad_norm does not bound their"
                f" influence: {_ADVICE}"
            )


def _run_call(
    call: _Call, row_count: int, row: int, alter_tensor: Callable[[torch.Tensor], torch.Tensor]
) -> list[torch.Tensor]:
    """Return the values of `row` at the trained layers and in the result. Each call has the same random numbers."""
    values: list[torch.Tensor] = []

    def has_rows(leaf: Any) -> bool:
        return has_records(leaf) and len(leaf) == row_count

    def select_row(tensor: torch.Tensor) -> torch.Tensor:
        """The state of a recurrent layer has the batch as its second dimension, and may have as many layers."""
        return tensor[row, row] if tensor.ndim > 2 and tensor.shape[1] == row_count else tensor[row]

    def record_values(*trees: Any) -> None:
        values.extend(select_row(tensor).clone() for tensor in list_record_tensors(trees) if has_rows(tensor))

    leaves = [alter_tensor(leaf) if has_rows(leaf) else leaf for leaf in call.leaves]
    arguments, keywords = tree_unflatten(leaves, call.structure)
    devices = {parameter.device for parameter in call.module.parameters() if parameter.is_cuda}
    with contextlib.ExitStack() as stack, torch.random.fork_rng(devices):
        for layer in _list_eager_modules(call.module):
            if any(parameter.requires_grad for parameter in layer.parameters(recurse=False)):
                stack.enter_context(layer.register_forward_hook(lambda _, *tensors: record_values(tensors)))
        record_values(call_uncompiled(functools.partial(call.module, *arguments, **keywords)))
    return values


def _copy_attributes(attributes: dict[str, Any]) -> dict[str, Any]:
    def copy_value(value: Any) -> Any:
        if isinstance(value, torch.Tensor) and not isinstance(value, torch.nn.Parameter):
            return value.detach().clone()
        return copy.copy(value) if isinstance(value, list | dict | set | np.ndarray) else value

    copies = {name: value if name in _SHARED_ATTRIBUTES else copy_value(value) for name, value in attributes.items()}
    return copies | {"_buffers": {name: copy_value(buffer) for name, buffer in attributes["_buffers"].items()}}


@contextlib.contextmanager
def _load_states(call: _Call) -> Iterator[None]:
    """Inside the block, each layer has copies of its attributes and buffers from before `call`."""
    with contextlib.ExitStack() as stack:
        for layer, attributes in call.states.items():
            stack.callback(object.__setattr__, layer, "__dict__", vars(layer))
            object.__setattr__(layer, "__dict__", _copy_attributes(attributes))
        yield


@contextlib.contextmanager
def _substitute_parameters(root: torch.nn.Module) -> Iterator[None]:
    """A parameter of zeros would hide its inputs, so it gets other values."""
    with contextlib.ExitStack() as stack:
        for parameter in root.parameters():
            if parameter.is_floating_point() and not parameter.any():
                stack.callback(setattr, parameter, "data", parameter.data)
                parameter.data = torch.linspace(0.1, 1, parameter.numel()).reshape(parameter.shape).to(parameter)
        yield


def _list_eager_modules(root: torch.nn.Module) -> list[torch.nn.Module]:
    """A scripted module accepts no hooks."""
    return [module for module in root.modules() if not isinstance(module, torch.jit.ScriptModule)]


def _is_close(expected: torch.Tensor, actual: torch.Tensor) -> bool:
    """The tolerance is for kernels that sum in a varying order."""
    if expected.shape != actual.shape or not expected.is_floating_point() or not expected.numel():
        return torch.equal(expected, actual)
    tolerance = 1e-5 * float(expected.nan_to_num(0, 0, 0).abs().max())
    return torch.allclose(expected, actual, rtol=0, atol=tolerance, equal_nan=True)
