"""Progress bars for long transfers."""

import contextlib
import sys
import time
from collections.abc import Iterator

from volary.client.download import ProgressCallback

_DELAY_SECONDS = 1.0


@contextlib.contextmanager
def show_progress(description: str) -> Iterator[ProgressCallback]:
    """Yield a callback that draws a bar on standard error, if that is a terminal and the transfer takes a while."""
    start_time = time.monotonic()
    draw_progress: ProgressCallback | None = None

    def report_progress(transferred_size: int, total_size: int) -> None:
        nonlocal draw_progress
        is_long = transferred_size < total_size and time.monotonic() - start_time >= _DELAY_SECONDS
        if draw_progress is None and is_long and sys.stderr is not None and sys.stderr.isatty():
            draw_progress = stack.enter_context(_open_progress_bar(description))
        if draw_progress is not None:
            draw_progress(transferred_size, total_size)

    with contextlib.ExitStack() as stack:
        yield report_progress


@contextlib.contextmanager
def _open_progress_bar(description: str) -> Iterator[ProgressCallback]:
    from rich.console import Console
    from rich.progress import DownloadColumn, Progress, TransferSpeedColumn

    columns = (*Progress.get_default_columns(), DownloadColumn(), TransferSpeedColumn())
    with Progress(*columns, console=Console(stderr=True), transient=True, redirect_stdout=False) as progress:
        task_id = progress.add_task(description)
        yield lambda completed, total: progress.update(task_id, completed=completed, total=total)
