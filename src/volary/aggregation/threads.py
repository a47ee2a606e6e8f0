"""Runs a step's kernels on several cores. The threads outlive the step, since a step starts about 30 parallel parts."""

import functools
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, NamedTuple, TypeVar

R = TypeVar("R")

_TASKS_PER_THREAD = 4
_MIN_TASK_COST = 100_000
"""About 0.1 ms. A shorter task costs more to hand over than to run."""


class Job(NamedTuple):
    """Work on the items of a range, whose parts are independent. It should not hold the interpreter lock."""

    run_range: Callable[[int, int], object]
    item_count: int
    cost: int
    """Of all items, in roughly nanoseconds."""


def run_jobs(jobs: Sequence[Job], thread_count: int) -> None:
    """Split each job in proportion to its cost, and start the costliest parts first."""
    total_cost = sum(job.cost for job in jobs)
    if thread_count == 1 or total_cost < thread_count * _MIN_TASK_COST:
        for job in jobs:
            job.run_range(0, job.item_count)
        return
    task_cost = max(total_cost // (_TASKS_PER_THREAD * thread_count), _MIN_TASK_COST)
    tasks: list[tuple[float, Callable[[], object]]] = []
    for run_range, item_count, cost in jobs:
        count = min(max(1, round(cost / task_cost)), item_count)
        for index in range(count):
            start, stop = item_count * index // count, item_count * (index + 1) // count
            tasks.append((cost / count, functools.partial(run_range, start, stop)))
    tasks.sort(key=lambda task: -task[0])
    map_in_threads(lambda task: task[1](), [tasks], thread_count)


def map_in_threads(function: Callable[..., R], arguments: Sequence[Iterable[Any]], thread_count: int) -> list[R]:
    """Like `map`. The calling thread takes part and waits only for calls in progress, so `function` may call this."""
    calls = list(zip(*arguments, strict=True))
    if thread_count == 1 or len(calls) <= 1:
        return [function(*call) for call in calls]
    indices, results = iter(range(len(calls))), dict[int, R]()

    def run_calls() -> None:
        for index in indices:
            results[index] = function(*calls[index])

    futures = [_get_executor(thread_count - 1).submit(run_calls) for _ in range(min(thread_count, len(calls)) - 1)]
    try:
        run_calls()
    finally:
        wait(started := [future for future in futures if not future.cancel()])
    for future in started:
        future.result()
    return [results[index] for index in range(len(calls))]


@functools.cache
def _get_executor(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, "step")
