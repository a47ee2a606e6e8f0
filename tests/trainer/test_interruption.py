"""Whichever step of a call is interrupted, the block ends, and the work is on disk exactly once."""

import contextlib
import errno
import itertools
import signal
import sys
import threading

import numpy as np
import pytest

import volary
from tests.support.cluster import run_cluster
from tests.support.trainers import RecordedTrainer, create_trainer_config, poll_until
from tests.trainer.test_signal_handlers import expect_child_signal_error
from volary import files
from volary.codec.sparse import apply_delta
from volary.protocol.roster import Parameters
from volary.trainer import accumulator, base, jump_check, signals
from volary.trainer.parameters import ArrayParameters
from volary.trainer.session import Session
from volary.trainer.state import StateDirectory

pytestmark = pytest.mark.integration

TENSORS = {name: np.full(20, value, np.float32) for name, value in (("first", 50), ("second", -70))}
WORK = np.linspace(1, 2, 40, dtype=np.float32)


class FailingParameters(ArrayParameters):
    """Raises KeyboardInterrupt at the access that makes `remaining_count` 0."""

    remaining_count = -1

    def count_access(self):
        self.remaining_count -= 1
        if self.remaining_count == 0:
            raise KeyboardInterrupt

    def read_tensor(self, name):
        self.count_access()
        return super().read_tensor(name)

    def write_tensor(self, name, values):
        self.count_access()
        super().write_tensor(name, values)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """The observed trainer's updates stay in its outbox, and the others commit versions."""

    async def hold_outbox(_):
        pass

    monkeypatch.setattr("volary.trainer.sender.UpdateSender.run", hold_outbox)
    monkeypatch.setattr(base, "RESIDUAL_DECAY", 1.0)
    parameters = Parameters(buffer_size=1, max_byzantine_count=0, rule="mean", max_staleness=1000)
    with run_cluster(tmp_path, parameters=parameters, tensors=TENSORS) as cluster:
        yield cluster


def take_saved_work(cluster, trainer):
    """Return the sum of the outbox and the residual, and delete both.

    The history goes too: the next process repeats the work bit for bit, which would equal a resumed checkpoint.
    """
    (trainer.config.state_directory / jump_check.FILE_NAME).unlink(missing_ok=True)
    with contextlib.closing(StateDirectory(trainer.config.state_directory, trainer.member_id)) as directory:
        values = directory.take_residual(cluster.layout.size).values
        if (update := directory.load_outbox()) is not None:
            apply_delta(cluster.layout, values, update.payload)
        directory.clear_outbox()
    return values


def prepare_rebase(cluster, trainer):
    version = cluster.call(cluster.commit_versions()).head.version
    poll_until(lambda: trainer._session._follower.model_version == version)
    return trainer.synchronize


def prepare_scoring(cluster, trainer):
    rng = np.random.default_rng(0)
    trainer.set_holdout(rng.standard_normal((20, 2), np.float32), np.arange(20) < 5, lambda rows: rows[:, 0])
    trainer._reporter.copy_version(trainer.version, np.zeros(cluster.layout.size, np.float32))
    return trainer.synchronize


CALLS = {
    "submit": lambda _, trainer: trainer.submit,
    "flush": lambda _, trainer: trainer.flush,
    "rebase": prepare_rebase,
    "scoring": prepare_scoring,
}


def check_each_interruption(cluster, prepare_call, interrupt_step):
    """`interrupt_step(parameters, index)` is a context manager in which step `index` is interrupted."""
    for index in itertools.count(1):
        flat = np.zeros(cluster.layout.size, np.float32)
        parameters, is_interrupted = FailingParameters(cluster.layout.split(flat)), True
        trainer = volary.Trainer(create_trainer_config(cluster, 1), parameters)
        with contextlib.suppress(KeyboardInterrupt), trainer:
            trainer.synchronize()
            flat += WORK
            call = prepare_call(cluster, trainer)
            with interrupt_step(parameters, index):
                call()
            is_interrupted = False
            raise KeyboardInterrupt
        np.testing.assert_allclose(take_saved_work(cluster, trainer), WORK, atol=1e-3, err_msg=f"step {index}")
        if not is_interrupted:
            assert index > 4
            return


@pytest.mark.parametrize(
    ("call_name", "max_base_copy_size"), [*((name, 10**6) for name in CALLS), ("rebase", 0)], ids=str
)
def test_exception_at_each_tensor_access_keeps_the_work(cluster, monkeypatch, call_name, max_base_copy_size):
    @contextlib.contextmanager
    def fail_access(parameters, index):
        parameters.remaining_count = index
        yield
        parameters.remaining_count = -1

    monkeypatch.setattr(accumulator, "MAX_BASE_COPY_SIZE", max_base_copy_size)
    check_each_interruption(cluster, CALLS[call_name], fail_access)


@pytest.mark.parametrize("call_name", ["submit", "flush"])
def test_signal_after_each_step_keeps_the_work(cluster, call_name):
    """The steps are the first returns from each function of the SDK, and from the acquisition of any Python lock."""

    @contextlib.contextmanager
    def send_signal(_, index):
        functions = set()

        def count_return(frame, event, _):
            code = frame.f_code
            is_step = "/volary/trainer/" in code.co_filename or code is threading.Condition.__enter__.__code__
            if event == "return" and is_step and code.co_name != "defer_signals":
                functions.add(code)
                if len(functions) == index:
                    sys.setprofile(None)
                    signal.raise_signal(signal.SIGINT)

        previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
        sys.setprofile(count_return)
        try:
            yield
        finally:
            sys.setprofile(None)
            signal.signal(signal.SIGINT, previous_handler)

    check_each_interruption(cluster, CALLS[call_name], send_signal)


@pytest.mark.parametrize("error", [OSError(errno.EIO, "injected"), KeyboardInterrupt()], ids=["error", "interrupt"])
@pytest.mark.parametrize("function_name", ["open", "sync_directory"], ids=["before_rename", "after_rename"])
def test_failed_write_of_the_outbox_keeps_the_work_once(cluster, monkeypatch, error, function_name):
    function = getattr(files, function_name, open)

    def raise_error(*arguments, **options):
        if threading.current_thread() is threading.main_thread():
            raise error
        return function(*arguments, **options)

    with pytest.raises((volary.VolaryError, KeyboardInterrupt)), RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat += WORK
        with monkeypatch.context() as patch:
            patch.setattr(files, function_name, raise_error, raising=False)
            trainer.submit()
    np.testing.assert_allclose(take_saved_work(cluster, trainer), WORK, atol=1e-3)


@pytest.mark.parametrize(
    ("owner", "function_name"), [(signals, "_read_action"), (Session, "stop"), (volary.Trainer, "_save_residual")]
)
def test_worker_that_dies_while_the_block_ends_keeps_the_work(cluster, monkeypatch, owner, function_name):
    """`_read_action` runs before the handlers are postponed."""
    function = getattr(owner, function_name)

    def send_signal(*arguments):
        monkeypatch.setattr(owner, function_name, function)
        signal.raise_signal(signal.SIGCHLD)
        return function(*arguments)

    with expect_child_signal_error(), RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat += WORK
        monkeypatch.setattr(owner, function_name, send_signal)
    np.testing.assert_allclose(take_saved_work(cluster, trainer), WORK, atol=1e-3)


def test_repeated_signal_interrupts_the_end_of_the_block(cluster, monkeypatch):
    def stop_with_signals(session):
        stop_session(session)
        for _ in range(2):
            signal.raise_signal(signal.SIGCHLD)
        uninterrupted_sessions.append(session)

    stop_session, uninterrupted_sessions = Session.stop, []
    monkeypatch.setattr(signals, "MAX_DEFERRAL_SECONDS", 0.0)
    with expect_child_signal_error(), RecordedTrainer(cluster, 1):
        monkeypatch.setattr(Session, "stop", stop_with_signals)
    assert not uninterrupted_sessions
