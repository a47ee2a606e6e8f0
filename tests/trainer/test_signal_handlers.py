"""A signal handler may call the SDK, even if the signal arrives while the parameters hold a scored version."""

import contextlib
import faulthandler
import os
import signal
import time

import numpy as np
import pytest

from tests.evaluation.test_continuity import GOOD, LAYOUT, Bank
from volary.trainer import signals
from volary.trainer.parameters import ArrayParameters
from volary.trainer.signals import defer_signals


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGUSR1])
def test_handler_that_preserves_the_values_itself_leaves_the_work_intact(number):
    def handle_signal(*_):
        with parameters.preserve_values():
            seen_values.append(weight[0])

    weight, seen_values = np.ones(1, np.float32), []
    parameters, previous_handler = ArrayParameters({"weight": weight}), signal.signal(number, handle_signal)
    try:
        with parameters.preserve_values():
            signal.raise_signal(number)
            weight[...] = 5
    finally:
        signal.signal(number, previous_handler)
    assert (seen_values, weight[0]) == ([1], 1)


def test_postponed_handler_runs_although_an_earlier_one_raises():
    numbers = []
    handlers = {signal.SIGINT: signal.default_int_handler, signal.SIGHUP: lambda number, _: numbers.append(number)}
    previous_handlers = {number: signal.signal(number, handler) for number, handler in handlers.items()}
    try:
        with pytest.raises(KeyboardInterrupt), defer_signals():
            for number in handlers:
                signal.raise_signal(number)
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)
    assert numbers == [signal.SIGHUP]


def test_handler_that_c_code_installed_over_pythons_is_kept(tmp_path):
    previous_handler = signal.signal(signal.SIGUSR1, lambda *_: None)
    with (tmp_path / "traceback").open("w") as file:
        faulthandler.register(signal.SIGUSR1, file, all_threads=False, chain=True)
        try:
            with defer_signals():
                pass
            signal.raise_signal(signal.SIGUSR1)
        finally:
            faulthandler.unregister(signal.SIGUSR1)
            signal.signal(signal.SIGUSR1, previous_handler)
    assert "most recent call first" in (tmp_path / "traceback").read_text()


def test_child_that_is_forked_inside_the_block_runs_its_handler_at_once():
    previous_handler = signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
    try:
        with defer_signals():
            if not (process_id := os.fork()):
                try:
                    signal.raise_signal(signal.SIGTERM)
                finally:
                    os._exit(1)
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
    assert os.waitpid(process_id, 0)[1] == 0


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("is_raising", [False, True])
def test_one_signal_ends_a_score_function_that_hangs(tmp_path, monkeypatch, number, is_raising):
    """A signal to the process group ends a pool's workers, and the call that waits for them never returns."""

    class HangingBank(Bank):
        def compute_scores(self, *features):
            if not seen_values:
                signal.raise_signal(number)
                time.sleep(60)
                pytest.fail("the score function was not interrupted")
            return super().compute_scores(*features)

    def handle_signal(*_):
        seen_values.append(bool(LAYOUT.flatten(bank.tensors).any()))
        if is_raising:
            raise SystemExit

    def score_version(version):
        bank.reporter.copy_version(version, np.array(GOOD, np.float32))
        return bank.reporter.score_due_version(LAYOUT)

    monkeypatch.setattr(signals, "MAX_DEFERRAL_SECONDS", 0.05)
    monkeypatch.setattr("volary.trainer.evaluation.MAX_SCORING_SECONDS", float("inf"))
    monkeypatch.setattr("volary.trainer.scoring_budget.ScoringBudget.is_exhausted", lambda *_: False)
    seen_values, bank = [], HangingBank(tmp_path / "bank", 0)
    bank.reporter.holdout = bank.holdout
    previous_handler = signal.signal(number, handle_signal)
    try:
        with pytest.raises(SystemExit) if is_raising else contextlib.nullcontext():
            assert not score_version(400)
    finally:
        signal.signal(number, previous_handler)
    assert seen_values == [False] and score_version(401)


@contextlib.contextmanager
def expect_child_signal_error():
    """Like the handler that PyTorch's DataLoader installs, this one raises when a worker has died."""

    def raise_error(*_):
        raise RuntimeError("worker was killed")

    previous_handler = signal.signal(signal.SIGCHLD, raise_error)
    try:
        with pytest.raises(RuntimeError, match="worker was killed"):
            yield
    finally:
        signal.signal(signal.SIGCHLD, previous_handler)


def test_score_function_learns_of_a_dead_worker_at_once():
    weight, is_interrupted = np.ones(1, np.float32), True
    with expect_child_signal_error(), ArrayParameters({"weight": weight}).preserve_values():
        weight[...] = 5
        signal.raise_signal(signal.SIGCHLD)
        is_interrupted = False
    assert is_interrupted and weight[0] == 1
