"""Keeps the state of a module's optimizers consistent with the SDK's changes of the parameters.

Invariant: no step uses state from before a discard or a rollback, and state that is a second sequence of weights has
moved with its parameters. Both happen just before the optimizer's next step, so all ranks of a job do the same.
"""

import inspect
import weakref
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import torch
from torch.optim import Optimizer

from volary.trainer.torch_attributes import StepAttributes

_MOMENT_KEYS = frozenset(
    {"acc_delta", "exp_avg", "exp_avg_sq", "exp_inf", "grad_avg", "max_exp_avg_sq", "momentum_buffer", "prev"}
    | {"square_avg", "step", "step_size", "sum", "variance"}
)
"""The statistics of gradients in `torch.optim`. They may resemble the parameters by chance."""
_MOMENTUM_KEYS = frozenset({"exp_avg", "grad_avg", "momentum_buffer", "prev"})
_MAX_COPY_DISTANCE = 0.5
"""New state is a copy of the weights if it is this close to them, relative to their norm."""

_step_attributes = weakref.WeakKeyDictionary[Optimizer, StepAttributes]()
"""They outlast a trainer, as the optimizer may. Those of `torch.optim` keep everything in `state`."""


@dataclass
class _OptimizerRecord:
    discard_count: int = 0
    has_lazy_state: bool = False
    """Whether the state was empty before a step."""
    known_keys: set[Any] = field(default_factory=lambda: set(_MOMENT_KEYS))
    weight_keys: set[Any] = field(default_factory=set)
    previous_values: list[torch.Tensor] | None = None
    """The parameters before the first write since the last step."""


class OptimizerTracker:
    """It handles the optimizers that hold parameters of `module`, or copies of them."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._records = weakref.WeakKeyDictionary[Optimizer, _OptimizerRecord]()
        self.discard_count = 0
        """Once it is positive, as in a chain with a rollback, the state of a resumed optimizer is discarded too."""

    def has_parameters(self, optimizer: Optimizer) -> bool:
        own_ids = set(map(id, self._module.parameters()))
        return any(id(parameter) in own_ids for parameter in _list_parameters(optimizer))

    def has_shapes(self, optimizer: Optimizer) -> bool:
        shapes = Counter(parameter.shape for parameter in _list_parameters(optimizer))
        return shapes <= Counter(parameter.shape for parameter in self._module.parameters())

    def is_tracking(self, optimizer: Optimizer) -> bool:
        return optimizer in self._records

    def begin_write(self) -> None:
        for optimizer, record in self._records.items():
            _find_weight_keys(optimizer, record)
            if record.weight_keys and record.previous_values is None:
                record.previous_values = [parameter.detach().clone() for parameter in _list_parameters(optimizer)]
            elif record.previous_values is not None:
                for parameter, previous in zip(_list_parameters(optimizer), record.previous_values, strict=False):
                    copies = _list_weight_copies(optimizer, record, parameter)
                    if all(_compare_entries(values, parameter).all() for values in copies):
                        previous.copy_(parameter.detach())

    def begin_step(self, optimizer: Optimizer) -> None:
        if (record := self._records.get(optimizer)) is None:
            record = self._records[optimizer] = _OptimizerRecord(has_lazy_state=not any(optimizer.state.values()))
            if _has_unknown_state(optimizer):  # It may hold the weights that the first `synchronize` has replaced.
                reset_optimizer(optimizer, record)
        previous_values, record.previous_values = record.previous_values, None
        if record.discard_count != self.discard_count:
            reset_optimizer(optimizer, record)
            record.discard_count = self.discard_count
        elif previous_values is not None:
            for parameter, previous in zip(_list_parameters(optimizer), previous_values, strict=False):
                for values in _list_weight_copies(optimizer, record, parameter):
                    change = (parameter.detach() - previous).to(values).reshape_as(values)
                    values.add_(change.masked_fill_(_compare_entries(values, parameter), 0))
        if not type(optimizer).__module__.startswith("torch."):
            if optimizer not in _step_attributes:
                _step_attributes[optimizer] = StepAttributes(optimizer)
            _step_attributes[optimizer].begin_step(optimizer)

    def end_step(self, optimizer: Optimizer) -> None:
        if (record := self._records.get(optimizer)) is not None:
            _find_weight_keys(optimizer, record)
            if optimizer in _step_attributes:
                _step_attributes[optimizer].end_step(optimizer)


def reset_optimizer(optimizer: Optimizer, record: _OptimizerRecord | None = None) -> bool:
    """Give `optimizer` the state of a new one. Return False if only its momentum and weight copies could be reset."""
    record, state = record or _OptimizerRecord(), {}
    if optimizer in _step_attributes:
        _step_attributes[optimizer].reset_values(optimizer)
    if any(optimizer.state.values()) and not record.has_lazy_state:
        inner = getattr(optimizer, "optimizer", optimizer)  # A framework may have wrapped it.
        try:
            state = _create_initial_state(inner if inner.state is optimizer.state else optimizer, record)
        except Exception:  # The constructor needs other arguments than `defaults`.
            _reset_known_values(optimizer, record)
            return False
    optimizer.state.clear()
    optimizer.state.update(state)
    return True


def _create_initial_state(optimizer: Optimizer, record: _OptimizerRecord) -> dict[Any, Any]:
    """The constructor receives aliases of the parameters, so any hook that it registers has no effect."""
    aliases = {
        tensor: torch.nn.Parameter(tensor.detach(), tensor.requires_grad) for tensor in _list_parameters(optimizer)
    }
    groups = [group | {"params": [aliases[tensor] for tensor in group["params"]]} for group in optimizer.param_groups]
    names, keyword_names = _list_argument_names(optimizer)
    options = {name: value for name, value in optimizer.defaults.items() if name in names}
    new_optimizer = type(optimizer)(groups, **options)
    if set().union(*new_optimizer.state.values()) - _MOMENT_KEYS:  # Such state may be from any keyword.
        names |= keyword_names
    if unknown_names := names - options.keys():
        _find_weight_keys(new_optimizer, record)  # The copies in `optimizer` may be too outdated to be recognized.
        raise ValueError(f"`defaults` lacks the constructor arguments {sorted(unknown_names)}")
    parameters: dict[Any, torch.Tensor] = {alias: tensor for tensor, alias in aliases.items()}
    return {parameters.get(key, key): state for key, state in new_optimizer.state.items()}


def _list_argument_names(optimizer: Optimizer) -> tuple[set[str], set[str]]:
    """Return the constructor's arguments after the parameters, with those of the base class, and its `**kwargs`."""
    names, keyword_names = set[str](), set[str]()
    classes = type(optimizer).__mro__
    for constructor in filter(None, (vars(base).get("__init__") for base in classes[: classes.index(Optimizer)])):
        arguments = list(inspect.signature(constructor).parameters.values())[2:]
        names |= {item.name for item in arguments if item.kind not in (item.VAR_POSITIONAL, item.VAR_KEYWORD)}
        if all(item.kind != item.VAR_KEYWORD for item in arguments):
            return names, keyword_names
        keyword_names.add(f"**{arguments[-1].name}")
    return names | optimizer.defaults.keys(), keyword_names


def _reset_known_values(optimizer: Optimizer, record: _OptimizerRecord) -> None:
    """Keep every key, since the next step may need it."""
    _find_weight_keys(optimizer, record)
    for parameter in _list_parameters(optimizer):
        for values in _list_weight_copies(optimizer, record, parameter):
            values.copy_(parameter.detach().reshape_as(values))
        for key in _MOMENTUM_KEYS:
            if (momentum := _get_state_values(optimizer, parameter, key)) is not None:
                momentum.zero_()


def _list_weight_copies(
    optimizer: Optimizer, record: _OptimizerRecord, parameter: torch.Tensor
) -> Iterator[torch.Tensor]:
    return (
        values for key in record.weight_keys if (values := _get_state_values(optimizer, parameter, key)) is not None
    )


def _compare_entries(values: torch.Tensor, parameter: torch.Tensor) -> torch.Tensor:
    """Return where `values` round to `parameter`, as after the loop itself has updated its master weights."""
    return values.to(parameter.dtype) == parameter.detach().to(values.device).reshape_as(values)


def _list_parameters(optimizer: Optimizer) -> list[torch.Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def _get_state_values(optimizer: Optimizer, parameter: torch.Tensor, key: Any) -> torch.Tensor | None:
    values = optimizer.state.get(parameter, {}).get(key)
    is_dense = isinstance(values, torch.Tensor) and values.layout == torch.strided and values.is_floating_point()
    return values.detach() if is_dense and values.numel() == parameter.numel() else None


def _has_unknown_state(optimizer: Optimizer) -> bool:
    parameters = [parameter for parameter in _list_parameters(optimizer) if parameter.numel() > 1]
    return any(
        _get_state_values(optimizer, parameter, key) is not None
        for parameter in parameters
        for key in optimizer.state.get(parameter, {}).keys() - _MOMENT_KEYS
    )


def _find_weight_keys(optimizer: Optimizer, record: _OptimizerRecord) -> None:
    """Each key is judged once, when its values are at most a step away from the weights that they may copy."""
    states = [state for state in optimizer.state.values() if isinstance(state, dict)]
    for key in set().union(*states) - record.known_keys:
        record.known_keys.add(key)
        squared_distance, squared_norm, has_values = 0.0, 0.0, False
        for parameter in _list_parameters(optimizer):
            if parameter.numel() > 1 and (values := _get_state_values(optimizer, parameter, key)) is not None:
                weights, has_values = parameter.detach().float().flatten(), True
                squared_distance += float((values.flatten().to(weights) - weights).square().sum())
                squared_norm += float(weights.square().sum())
        if squared_distance < _MAX_COPY_DISTANCE**2 * squared_norm:
            record.weight_keys.add(key)
        elif has_values and not (squared_distance or squared_norm):  # Zeros may be a copy or a moment.
            record.known_keys.discard(key)
