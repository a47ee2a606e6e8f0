import contextlib
import threading

import numpy as np
import pytest

from volary.client.download import NO_LOOKAHEAD, ScaledDelta
from volary.codec.layout import Layout
from volary.codec.sparse import apply_delta, encode_delta
from volary.trainer import accumulator, decoded_deltas, passes
from volary.trainer.parameters import ArrayParameters

SIZE = 2 * passes.MIN_PARALLEL_SIZE + 3


@pytest.fixture
def runner(monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(passes.MAX_THREAD_COUNT))
    with contextlib.closing(passes.PassRunner(is_parallel=True)) as runner:
        yield runner


def test_checksum_detects_changes_that_keep_the_sum(runner):
    values = np.ones(SIZE + 1, np.float32)[1:]
    checksums = {runner.compute_checksum(values), runner.compute_checksum(values.copy())}
    assert len(checksums) == 1
    for first, second in [(0, 2), (1, 3), (0, 2048), (SIZE // 2, SIZE - 9), (SIZE - 2, SIZE - 1)]:
        changed = values.copy()
        changed.view(np.int32)[[first, second]] += (1, -1)
        checksums.add(runner.compute_checksum(changed))
    assert len(checksums) == 6


def test_exception_waits_for_the_other_parts(runner):
    def fill_part(part):
        if threading.current_thread() is caller:
            has_raised.set()
            raise KeyError
        has_raised.wait()
        values[part] = 1

    values, has_raised, caller = np.zeros(SIZE), threading.Event(), threading.current_thread()
    with pytest.raises(KeyError):
        runner.map_parts(fill_part, SIZE)
    assert values[SIZE // passes.MAX_THREAD_COUNT + 1 :].all()


def run_periods():
    layout, rng = Layout([("matrix", (SIZE, 2)), ("scalar", ()), ("vector", (SIZE,))]), np.random.default_rng(0)
    model, flat = rng.standard_normal((2, layout.size), np.float32)
    with contextlib.closing(accumulator.WorkAccumulator(layout, ArrayParameters(layout.split(flat)))) as work:
        work.load_model(model)
        lookahead, results = NO_LOOKAHEAD, []
        for _ in range(3):
            assert work.rebase_work(model, [], lookahead) and not work.has_work()
            flat += rng.standard_normal(layout.size, np.float32)
            delta = encode_delta(layout, rng.standard_normal(layout.size, np.float32), layout.size // 25)
            decoded_deltas.prepare_delta(layout, delta)
            apply_delta(layout, model, delta)
            assert work.rebase_work(model, [delta], lookahead := ScaledDelta(delta, 2.0)) and work.has_work()
            with work.collect_work(model, accumulator.RESIDUAL_DECAY) as values:
                results += [values.copy(), flat.copy()]
    return results


def test_threads_and_cached_deltas_change_no_bit(runner, monkeypatch):
    monkeypatch.setattr(accumulator, "MAX_BASE_COPY_SIZE", 0)
    results = run_periods()
    decoded_deltas.release_deltas()
    monkeypatch.setattr(passes, "MIN_PARALLEL_SIZE", 2**40)
    monkeypatch.setattr(decoded_deltas, "_MIN_PARAMETERS_PER_BYTE", 2**40)
    np.testing.assert_array_equal(results, run_periods())
