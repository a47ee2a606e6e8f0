"""DP-SGD with Opacus, within the trainer's privacy budget (`volary[opacus]`, docs/privacy.md)."""

import contextlib
import logging
import math
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike
from opacus.optimizers import DPOptimizer
from opacus.validators import ModuleValidator

from volary.integrations.loss_independence import LossCheck
from volary.integrations.record_independence import IndependenceCheck
from volary.integrations.waits import FLUSH_TIMEOUT_SECONDS, finish_updates
from volary.privacy.accounting import compute_noise_multiplier
from volary.privacy.budget import Claim, compute_start_times
from volary.privacy.noise import add_gaussian_noise, draw_uniform
from volary.protocol.errors import InputError
from volary.trainer.base import WaitCancelledError
from volary.trainer.pytorch import TorchTrainer
from volary.trainer.torch_modules import find_tensors
from volary.trainer.torch_optimizers import reset_optimizer

MAX_STEP_SECONDS = 20.0
"""A trainer must have work when the store asks for it."""
logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.05


class PrivateOptimizer(DPOptimizer):  # type: ignore[misc]
    """Opacus clips the records' gradients. This class draws the batches and the noise, and paces the steps.

    optimizer = PrivateOptimizer(trainer, model, torch.optim.Adam(model.parameters()), max_grad_norm=1.0)
    private_model = opacus.GradSampleModule(model, loss_reduction="sum")
    for rows in optimizer.iterate_batches(labels, fraud_rate=0.1, legitimate_rate=0.002):
        optimizer.zero_grad()
        loss_function(private_model(features[rows]), labels[rows]).sum().backward()
        optimizer.step()
    """

    def __init__(
        self,
        trainer: TorchTrainer,
        module: torch.nn.Module,
        optimizer: torch.optim.Optimizer,
        *,
        max_grad_norm: float,
        step_seconds: float = 5.0,
        flush_timeout_seconds: float = FLUSH_TIMEOUT_SECONDS,
    ) -> None:
        """One step spends `step_seconds` of the records' lifetime. The gradient is a sum, with no divisor."""
        if not 0 < step_seconds <= MAX_STEP_SECONDS:
            raise InputError(f"step_seconds is {step_seconds}, expected a number in (0, {MAX_STEP_SECONDS:g}]")
        if not 0 < max_grad_norm < math.inf:
            raise InputError(f"max_grad_norm is {max_grad_norm}, expected a positive number")
        _check_module(module, optimizer)
        _check_module(trainer.module, optimizer)
        if not reset_optimizer(optimizer):
            raise InputError("`optimizer` has state that may be from training without noise: pass one without state")
        super().__init__(
            optimizer, noise_multiplier=0.0, max_grad_norm=max_grad_norm, expected_batch_size=None, loss_reduction="sum"
        )
        self._trainer, self._step_seconds = trainer, step_seconds
        self._flush_timeout_seconds = flush_timeout_seconds
        root = torch.nn.ModuleList([trainer.module, module])
        self._independence_check, self._loss_check = IndependenceCheck(root), LossCheck(root)
        weakref.finalize(self, self._loss_check.stop_recording)  # The loop may end before a step.
        self._has_claim = self._has_unsent_step = False
        self._row_count, self._step_factor = 0, 1.0

    def iterate_batches(
        self, labels: ArrayLike, *, fraud_rate: float, legitimate_rate: float, times: ArrayLike | None = None
    ) -> Iterator[torch.Tensor]:
        """Yield the row indices of each step when it is due. It calls `synchronize` and `submit`.

        The rates are the probabilities of a record to be in a batch, and must not be computed from the records.
        `times` are the records' Unix times in seconds, or `datetime64`. It ends when the last record's lifetime does.
        """
        if not (0 < fraud_rate <= 1 and 0 < legitimate_rate <= 1):
            raise InputError(f"fraud_rate is {fraud_rate} and legitimate_rate {legitimate_rate}, expected (0, 1]")
        rates = np.where(np.ravel(labels) == 1, fraud_rate, legitimate_rate)
        record_times = np.full(len(rates), np.nan) if times is None else _convert_times(times, len(rates))
        self._trainer.pin_time_settings({"times": "None" if times is None else "an array"})
        start_times, is_paused = None, False
        while True:
            claim = self._wait_for_claim()
            if start_times is None:
                start_times = compute_start_times(claim.policy, record_times)
            if not (is_usable := claim.select_records(start_times)).any():
                if not (start_times > claim.start_time).any():
                    finish_updates(self._trainer, self._has_unsent_step, self._flush_timeout_seconds)
                    return
                if not is_paused:
                    logger.warning("%s; see docs/privacy.md", claim.describe_pause())
                    self._trainer.set_data_problem("no_records")
                is_paused = True
                continue
            if is_paused:
                is_paused = False
                self._trainer.set_data_problem(None)
            self.noise_multiplier = compute_noise_multiplier(
                claim.policy, claim.share, max(fraud_rate, legitimate_rate)
            )
            rows = np.flatnonzero(is_usable & (draw_uniform(len(rates)) <= rates))
            self._has_claim, self._row_count, self._step_factor = True, len(rows), claim.step_factor
            self._independence_check.start_recording()
            self._loss_check.start_recording(len(rows))
            yield torch.from_numpy(rows)
            if self._has_claim:
                raise InputError(
                    "optimizer.step() was not called: a skipped batch, even an empty one, reveals its size"
                )

    def step(self, closure: Callable[[], float] | None = None) -> Any:
        """Adam would undo a factor on the gradient, so the claim's factor applies to the learning rates."""
        if closure is not None:
            with torch.enable_grad():
                closure()
        if not self._has_claim:
            raise InputError("optimizer.step() needs a new batch from optimizer.iterate_batches()")
        self._loss_check.stop_recording()
        self._independence_check.verify_calls()
        self._loss_check.verify_loss()
        if not self.pre_step():
            return None
        with self._trainer.open_private_step(), contextlib.ExitStack() as stack:
            for group in self.param_groups:
                for parameter in group["params"]:
                    if not parameter.requires_grad:  # An earlier gradient would have no noise.
                        parameter.grad = None
                stack.callback(group.update, lr=group["lr"])
                group["lr"] = group["lr"] * self._step_factor
            return self.original_optimizer.step()

    def clip_and_accumulate(self) -> None:
        """Opacus clips each row of a layer's input, so a record with several rows would exceed `max_grad_norm`."""
        for parameter, gradients in zip(self.params, self.grad_samples, strict=True):
            if len(gradients) != self._row_count:
                raise InputError(
                    f"a layer has {len(gradients)} gradients for a batch of {self._row_count} records: take one"
                    " backward pass for each record, with the batch as the first dimension of every layer's input"
                )
            for part in parameter.grad_sample if isinstance(parameter.grad_sample, list) else [parameter.grad_sample]:
                part.nan_to_num_(0.0, 0.0, 0.0)  # One record's NaN would show through any noise.
        super().clip_and_accumulate()

    def add_noise(self) -> None:
        self._has_claim, self._has_unsent_step = False, True
        for parameter in self.params:
            values = parameter.summed_grad.detach().to("cpu", torch.float32).flatten().clone()
            add_gaussian_noise(values.numpy(), self.noise_multiplier * self.max_grad_norm)
            parameter.grad, parameter.summed_grad = values.to(parameter).view_as(parameter), None

    def _wait_for_claim(self) -> Claim:
        trainer, discard_count = self._trainer, self._trainer.discard_count
        while True:
            trainer.synchronize()
            if self._has_unsent_step and trainer.should_submit():
                trainer.submit()
                self._has_unsent_step = False
            if (claim := trainer.claim_budget(self._step_seconds, is_step_explicit=True)) is not None:
                break
            if trainer.stop_event.wait(min(_POLL_SECONDS, self._step_seconds)):
                raise WaitCancelledError("stop_event was set while the next step was not yet due")
        trainer.synchronize()
        if trainer.discard_count != discard_count:
            self._has_unsent_step = False
        return claim


def _convert_times(times: ArrayLike, row_count: int) -> Any:
    array = np.asarray(times)
    if array.shape != (row_count,) or array.dtype.kind not in "Mif":
        raise InputError(f"times has shape {array.shape} and type {array.dtype}, expected {row_count} times")
    return (array - np.datetime64(0, "s")) / np.timedelta64(1, "s") if array.dtype.kind == "M" else array


def _check_module(module: torch.nn.Module, optimizer: torch.optim.Optimizer) -> None:
    """Refuse what is known before the first batch. The trainer and `IndependenceCheck` verify each step."""
    for name in find_tensors(module).private:
        raise InputError(f"tensor {name!r} is marked private: it may have learned records, which no noise would cover")
    for name, layer in module.named_modules():
        if layer.training and getattr(layer, "track_running_stats", False):
            raise InputError(f"layer {name!r} has running statistics, which no noise would cover: use LayerNorm")
    optimized_ids = {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}
    for name, parameter in module.named_parameters():
        if parameter.requires_grad and id(parameter) not in optimized_ids:
            raise InputError(f"parameter {name!r} would train without noise: add it to `optimizer`, or freeze it")
        if parameter.requires_grad and parameter.element_size() < 4:
            raise InputError(f"parameter {name!r} has type {parameter.dtype}, whose rounding exceeds max_grad_norm")
    for error in ModuleValidator.validate(module):
        raise InputError(f"the module cannot be trained privately: {error}")
