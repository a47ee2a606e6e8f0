import threading

import numpy as np
import pytest

from volary.aggregation.threads import Job, map_in_threads, run_jobs


@pytest.mark.parametrize("thread_count", [1, 2, 5])
def test_jobs_cover_each_item_once(thread_count):
    counts = [np.zeros(size, int) for size in (0, 1, 3, 1000, 17)]

    def create_job(items, cost):
        return Job(lambda start, stop: np.add(items[start:stop], 1, out=items[start:stop]), len(items), cost)

    run_jobs(list(map(create_job, counts, (10**7, 10**8, 10**8, 10**8, 0))), thread_count)
    assert (np.concatenate(counts) == 1).all()


def test_nested_calls_keep_their_order_and_do_not_deadlock():
    def compute_row(row):
        return map_in_threads(lambda column: (row, column), [range(5)], 2)

    assert map_in_threads(compute_row, [range(9)], 2) == [[(row, column) for column in range(5)] for row in range(9)]


@pytest.mark.parametrize("is_caller_failing", [False, True])
def test_error_in_either_thread_is_raised_after_both_have_ended(is_caller_failing):
    barrier, caller, ended = threading.Barrier(2, timeout=60), threading.current_thread(), []

    def run_call(_):
        barrier.wait()
        if (threading.current_thread() is caller) == is_caller_failing:
            raise MemoryError
        ended.append(True)

    with pytest.raises(MemoryError):
        map_in_threads(run_call, [range(2)], 2)
    assert ended == [True]
