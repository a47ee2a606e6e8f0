"""What a person sees of a run: live progress, the summary and the plot."""

import asyncio
import time
from collections.abc import Sequence
from pathlib import Path

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn
from rich.table import Table

from volary.testbed.checking.history import FaultEvent
from volary.testbed.checking.record import RunRecord
from volary.testbed.cluster.monitor import ChainMonitor
from volary.testbed.reporting.evaluation import EvaluationSummary
from volary.testbed.reporting.report import TARGET_SHARE, CurvePoint, Report

_REFRESH_SECONDS = 0.5
_LOG_INTERVAL_SECONDS = 10.0
_MAX_LISTED_FAILURES = 10
_CHART_WIDTH, _CHART_HEIGHT = 60, 8
_CHART_BLOCKS = " ▁▂▃▄▅▆▇█"


def create_console() -> Console:
    """Paths and names are printed as text, never as markup."""
    return Console(markup=False, emoji=False, highlight=False)


async def show_progress(console: Console, monitor: ChainMonitor, duration_seconds: float) -> None:
    """Run until cancelled: a progress bar on a terminal, otherwise one line at intervals."""
    start_time = time.monotonic()

    def describe_progress() -> str:
        merged_count = sum(len(entry.merged) for entry in monitor.chain)
        auprc = monitor.evaluations[-1].metrics.auprc if monitor.evaluations else 0.0
        elapsed = f"{time.monotonic() - start_time:4.0f}/{duration_seconds:.0f} s"
        return f"{elapsed}  version {monitor.version}  {merged_count} updates merged  AUPRC {auprc:.3f}"

    while not console.is_terminal:
        await asyncio.sleep(_LOG_INTERVAL_SECONDS)
        console.print(describe_progress())
    with Progress(BarColumn(), TextColumn("{task.description}"), console=console, auto_refresh=False) as progress:
        task = progress.add_task("", total=duration_seconds)
        while True:
            progress.update(
                task, completed=time.monotonic() - start_time, description=describe_progress(), refresh=True
            )
            await asyncio.sleep(_REFRESH_SECONDS)


def format_figure(value: float | None, format_specification: str = ".3f", unit: str = "") -> str:
    return "n/a" if value is None else f"{value:{format_specification}}{unit}"


def print_summary(console: Console, report: Report) -> None:
    if not console.options.ascii_only:
        console.print("", *_draw_chart(report.curve, report.duration_seconds), sep="\n", no_wrap=True)
    table = Table.grid(padding=(0, 2))
    for label, text in _list_summary_rows(report):
        table.add_row(label, text)
    console.print("", table, sep="\n")
    failures = [
        f"Promise {item.promise} broken, {item.code}: {item.message}"
        + (f" (known issue: {item.known_issue})" if item.known_issue else "")
        for item in report.violations
    ]
    for failure in [*report.unexpected_exits, *report.fault_errors, *failures][:_MAX_LISTED_FAILURES]:
        console.print(failure, style="red")
    if not failures:
        console.print("Promises 1, 2, 3 and 5 held in the clients' history.", style="green")


def _list_summary_rows(report: Report) -> list[tuple[str, str]]:
    time_to_target = "not reached" if report.seconds_to_target is None else f"{report.seconds_to_target:.1f} s"
    baselines = f"central {report.central_auprc:.3f}, best single bank {report.best_single_bank_auprc:.3f}"
    outcomes = f"{sum(report.rejections.values())} rejected, {len(report.pending_update_ids)} pending"
    honest_weight, attacker_weight = (
        format_figure(weight, ".2f") for weight in (report.honest_mean_weight, report.attacker_mean_weight)
    )
    attacker_text = f", attackers {attacker_weight} ({report.attack})" if report.attackers else ""
    return [
        ("AUPRC", f"{report.auprc:.3f} ({baselines})"),
        ("AUPRC by bank", _describe_banks(report)),
        ("Balanced accuracy", f"{report.balanced_accuracy:.3f}"),
        ("Banks' holdouts", _describe_evaluation(report.federated_evaluation)),
        ("Time to target", f"{time_to_target} ({TARGET_SHARE:.0%} of central AUPRC, reached and held)"),
        ("Versions", f"{report.version_count}, longest commit gap {report.max_commit_gap_seconds:.1f} s"),
        ("Updates", f"{report.merged_count} merged ({report.merged_updates_per_second:.1f}/s), {outcomes}"),
        ("Submit to commit", format_figure(report.submit_to_commit_p99_seconds, ".2f", " s (p99)")),
        ("Mean weight", f"honest {honest_weight}{attacker_text}"),
    ]


def _describe_banks(report: Report) -> str:
    shares = [bank.auprc / bank.central_auprc for bank in report.banks.values()]
    if not shares:
        return "not measured"
    count = sum(share >= TARGET_SHARE for share in shares)
    return f"{count} of {len(shares)} banks at {TARGET_SHARE:.0%} of central or more, the lowest at {min(shares):.0%}"


def _describe_evaluation(summary: EvaluationSummary) -> str:
    if summary.best_version is None:
        return "no version was evaluated"
    alarms = ", ".join(f"{alarm.kind} alarm at {alarm.seconds:.0f} s" for alarm in summary.alarms)
    return f"best version {summary.best_version}, {alarms or 'no alarm'}"


def _draw_chart(curve: Sequence[CurvePoint], duration_seconds: float) -> list[str]:
    column_times = (duration_seconds * (column + 1) / _CHART_WIDTH for column in range(_CHART_WIDTH))
    values = [next((p.auprc for p in reversed(curve) if p.seconds <= seconds), 0.0) for seconds in column_times]
    top, level_count = max(*values, 0.01), len(_CHART_BLOCKS) - 1
    lines = ["AUPRC over time"]
    for row in reversed(range(_CHART_HEIGHT)):
        fills = (min(1.0, max(0.0, value / top * _CHART_HEIGHT - row)) for value in values)
        blocks = "".join(_CHART_BLOCKS[round(fill * level_count)] for fill in fills)
        lines.append(f"{top * (row + 1) / _CHART_HEIGHT:.2f} │{blocks}")
    return [*lines, f"      0 s{f'{duration_seconds:.0f} s':>{_CHART_WIDTH - 3}}"]


def write_plot(path: Path, report: Report, record: RunRecord) -> None:
    from matplotlib.figure import Figure  # The import takes a second, which only the end of a run should pay.

    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    seconds, auprc = [point.seconds for point in report.curve], [point.auprc for point in report.curve]
    axes.step(seconds, auprc, where="post", linewidth=2, label="Consortium model")
    axes.axhline(report.central_auprc, color="black", label="Central training")
    axes.axhline(report.target_auprc, color="black", linestyle=":", label=f"Target ({TARGET_SHARE:.0%} of central)")
    axes.axhline(report.best_single_bank_auprc, color="tab:orange", linestyle="--", label="Best single bank")
    if fault_times := sorted({event.time - record.start.time for event in record.select_events(FaultEvent)}):
        axes.vlines(fault_times, 0, 1, color="tab:red", alpha=0.3, label="Fault")
    title = f"{report.trainer_count} trainers in {report.bank_count} banks, {len(report.attackers)} attackers"
    axes.set(xlabel="Seconds", ylabel="AUPRC", xlim=(0, report.duration_seconds), ylim=(0, 1), title=title)
    axes.legend(loc="best")
    figure.savefig(path, dpi=120)
