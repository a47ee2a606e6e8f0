"""One trainer for all ranks of a data-parallel job.

Invariant: after each call, every rank has rank 0's result, and rank 0's tensors if the call changed them. Only rank 0
connects to the store.
"""

import contextlib
import datetime
import functools
import os
import traceback
import weakref
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any, NamedTuple, Self, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.algorithms.join import JoinHook
from torch.nn.parallel import DistributedDataParallel

from volary.evaluation.holdout import ScoreFunction
from volary.protocol.errors import InputError, RefusalError, VolaryError
from volary.protocol.evaluation import HoldoutSplit
from volary.protocol.messages import Outcome
from volary.trainer.config import TrainerConfig
from volary.trainer.events import Observer
from volary.trainer.pytorch import TorchTrainer
from volary.trainer.torch_hooks import track_optimizers
from volary.trainer.torch_modules import is_distributed, remove_distributed_wrapper, separate_elements
from volary.trainer.torch_optimizers import OptimizerTracker

T = TypeVar("T")

_CALL_TIMEOUT = datetime.timedelta(days=1)
"""A first download can take hours. The end of rank 0's process ends the other ranks' wait at once."""


class _Reply(NamedTuple):
    result: Any = None
    error: tuple[type[Exception], tuple[Any, ...]] | None = None
    """The class and the arguments of what the other ranks raise."""
    write_count: int = 0
    version: int | None = None
    discard_count: int = 0
    has_pending_update: bool = False
    trainer_count: int = 0
    rollback_version: int = 0
    call_name: str = ""


class _RankZeroTrainer(TorchTrainer):
    write_count = 0
    on_write: Callable[[], None]

    def _has_unsynchronized_ranks(self) -> bool:
        """`DistributedTrainer` copies each write to the other ranks."""
        return False

    def _track_optimizers(self) -> None:
        """`DistributedTrainer` does that on every rank."""

    @contextlib.contextmanager
    def _write_parameters(self) -> Iterator[None]:
        self.on_write()
        with super()._write_parameters():
            yield

    @property
    def rollback_version(self) -> int:
        return self._connection.get_last_status().rollback_version

    def _record_version(self, version: int) -> None:
        super()._record_version(version)
        self.write_count += 1


class DistributedTrainer:
    """A `TorchTrainer` that every rank of the default process group opens, and calls in the same order.

    Without a process group it runs in one process. Properties have their values as of the last call.
    """

    def __init__(
        self,
        config: TrainerConfig | str | os.PathLike[str],
        module: torch.nn.Module,
        observer: Observer | None = None,
        *,
        is_jump_check_enabled: bool = True,
    ) -> None:
        self._module = module
        self._create_trainer = functools.partial(
            _RankZeroTrainer, config, module, observer, is_jump_check_enabled=is_jump_check_enabled
        )
        self._trainer: _RankZeroTrainer | None = None
        self._group: Any = None
        """Carries the replies through main memory, so that a call does not wait for a GPU."""
        self._reply = _Reply()
        self._join_hooks = weakref.WeakKeyDictionary[JoinHook, DistributedDataParallel]()
        self._is_open = False

    def __enter__(self) -> Self:
        def open_trainer() -> None:
            self._trainer = stack.enter_context(self._create_trainer())
            self._trainer.on_write = self._optimizer_tracker.begin_write

        with contextlib.ExitStack() as stack:
            if is_distributed():
                self._group = dist.new_group(timeout=_CALL_TIMEOUT, backend="gloo")
                for part in self._module.modules():
                    if isinstance(part, DistributedDataParallel):
                        stack.enter_context(_observe_joins(part, self._join_hooks))
            self._is_rank_zero = self._group is None or dist.get_rank() == 0
            self._reply, self._is_open = _Reply(), True
            stack.callback(self._reset_session)
            self._optimizer_tracker = OptimizerTracker(self._module)
            stack.enter_context(track_optimizers(self._optimizer_tracker))
            self._call_rank_zero("__enter__", open_trainer)
            self._resources = stack.pop_all()
        return self

    def __exit__(self, *details: Any) -> None:
        """It makes no collective call, since other ranks may have failed."""
        self._resources.__exit__(*details)

    @property
    def version(self) -> int | None:
        return self._reply.version

    @property
    def discard_count(self) -> int:
        return self._reply.discard_count

    @property
    def has_pending_update(self) -> bool:
        return self._reply.has_pending_update

    @property
    def trainer_count(self) -> int:
        return self._reply.trainer_count

    def synchronize(self, discard_work: bool = False) -> int:
        return self._call_rank_zero("synchronize", lambda: self._get_trainer().synchronize(discard_work))

    def should_submit(self) -> bool:
        return self._call_rank_zero("should_submit", lambda: self._get_trainer().should_submit())

    def wait_for_signal(self, timeout: float) -> bool:
        return self._call_rank_zero("wait_for_signal", lambda: self._get_trainer().wait_for_signal(timeout))

    def submit(self) -> str | None:
        return self._call_rank_zero("submit", lambda: self._get_trainer().submit())

    def flush(self, timeout: float | None = None) -> Outcome | None:
        return self._call_rank_zero("flush", lambda: self._get_trainer().flush(timeout))

    def set_holdout(
        self,
        features: Any,
        labels: Any,
        score: ScoreFunction | None = None,
        legitimate_weight: float = 1.0,
        *,
        split: HoldoutSplit = "random",
    ) -> None:
        """Only rank 0's arguments are used."""
        self._call_rank_zero(
            "set_holdout",
            lambda: self._get_trainer().set_holdout(features, labels, score, legitimate_weight, split=split),
        )

    def augment_batch(self, features: Any, labels: Any) -> Any:
        """It makes no collective call, and changes only rank 0's batches."""
        return features if self._trainer is None else self._trainer.augment_batch(features, labels)

    def _get_trainer(self) -> _RankZeroTrainer:
        assert self._trainer is not None
        return self._trainer

    def _reset_session(self) -> None:
        # The last reference joins gloo's threads, which need the GIL. In PyTorch 2.4 only the backend's releases it.
        backend = self._group and self._group._get_backend(torch.device("cpu"))
        if self._group is not None and dist.is_initialized():
            dist.destroy_process_group(self._group)
        self._trainer, self._group, self._is_open = None, None, False
        del backend

    def _call_rank_zero(self, name: str, function: Callable[[], T]) -> T:
        if not self._is_open:
            raise InputError("the trainer is not open: use it in a `with DistributedTrainer(...) as trainer:` block")
        if (wrapper := next(iter(self._join_hooks.values()), None)) is not None and _has_joined_rank(wrapper):
            raise InputError(
                f"{name}() needs all ranks, but one has run out of batches inside DistributedDataParallel.join(): give"
                " all ranks the same number of batches, as DistributedSampler does"
            )
        result, error, replies = None, None, [self._reply]
        if self._is_rank_zero:
            try:
                result = function()
            except Exception as raised:
                error = raised
            replies = [self._create_reply(result, error)._replace(call_name=name)]
        if self._group is not None:
            try:
                dist.broadcast_object_list(replies, 0, self._group)
            except BaseException as cause:
                traceback.clear_frames(cause.__traceback__)  # They refer to the group.
                if not isinstance(cause, RuntimeError):
                    raise
                raise VolaryError("another rank has closed its DistributedTrainer or has ended") from error or cause
            if replies[0].call_name != name:
                raise InputError(
                    f"this rank called {name}() and rank 0 {replies[0].call_name}(): make the same calls on all ranks"
                )
            if replies[0].write_count != self._reply.write_count:
                self._optimizer_tracker.begin_write()
                broadcast_tensors(remove_distributed_wrapper(self._module))
        self._reply = reply = replies[0]
        self._optimizer_tracker.discard_count = reply.discard_count + reply.rollback_version
        if reply.error is not None:
            raise error or reply.error[0](*reply.error[1])
        return reply.result  # type: ignore[no-any-return]

    def _create_reply(self, result: Any, error: Exception | None) -> _Reply:
        description: tuple[type[Exception], tuple[Any, ...]] | None = None
        if isinstance(error, RefusalError):
            description = RefusalError, (error.reason, error.message)
        elif error is not None:
            base = next((base for base in type(error).__mro__ if base.__base__ is VolaryError), VolaryError)
            description = base, (f"rank 0 raised {error!r}",)
        if (trainer := self._trainer) is None:
            return _Reply(result, description)
        properties = trainer.version, trainer.discard_count, trainer.has_pending_update, trainer.trainer_count
        return _Reply(result, description, trainer.write_count, *properties, trainer.rollback_version)


@contextlib.contextmanager
def _observe_joins(
    wrapper: DistributedDataParallel, hooks: MutableMapping[JoinHook, DistributedDataParallel]
) -> Iterator[None]:
    """Only a `Join` refers to the hook that it has requested, so the weak `hooks` is empty outside of one."""

    def create_hook(**options: Any) -> JoinHook:
        hook: JoinHook = type(wrapper).join_hook(wrapper, **options)  # type: ignore[no-untyped-call]
        hooks[hook] = wrapper
        return hook

    vars(wrapper)["join_hook"] = create_hook
    try:
        yield
    finally:
        del vars(wrapper)["join_hook"]


def _has_joined_rank(wrapper: DistributedDataParallel) -> bool:
    """A rank that has joined waits in this collective, to which it adds 0."""
    active_count = torch.ones(1, device=wrapper.join_device)
    dist.all_reduce(active_count, group=wrapper.join_process_group)
    return bool(active_count.item() < wrapper.join_process_group.size())


def broadcast_tensors(module: torch.nn.Module) -> None:
    """Copy rank 0's parameters and persistent buffers to all ranks, as bytes, which every backend supports."""
    tensors = module.state_dict(keep_vars=True).values()
    for tensor in {id(tensor): tensor for tensor in tensors if isinstance(tensor, torch.Tensor)}.values():
        if tensor.layout == torch.strided and tensor.numel():
            values = tensor.detach().contiguous()
            is_remote = values.device.type == "cpu" and dist.get_backend() == "nccl"
            values = values.cuda() if is_remote else values
            dist.broadcast(values.view(-1).view(torch.uint8), 0)
            if dist.get_rank() != 0:
                separate_elements(tensor).detach().copy_(values)
