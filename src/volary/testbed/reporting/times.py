"""Where the time of a run went, as Markdown tables. docs/testbed.md defines the columns."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TypeVar

import msgspec
import numpy as np

from volary.protocol.errors import InputError
from volary.protocol.roster import get_bank
from volary.testbed.checking.history import NodeEvent, UsageEvent, WorkEvent, read_chain, read_history
from volary.testbed.checking.record import RunRecord
from volary.testbed.cluster.activities import Activity
from volary.testbed.output import RunPaths
from volary.testbed.reporting.display import format_figure
from volary.testbed.reporting.phases import PHASES, Interval, list_intervals
from volary.testbed.reporting.report import Report

Item = TypeVar("Item")
Key = TypeVar("Key")


def describe_times(paths: RunPaths, until_seconds: float | None = None) -> str:
    try:
        report = msgspec.json.decode(paths.report.read_bytes(), type=Report)
        record = RunRecord(read_history(paths.history), read_chain(paths.chain))
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{paths.directory} is not the output directory of a finished run: {error}") from error
    if until_seconds is None:
        until_seconds = report.seconds_to_target or report.duration_seconds
    tables = TimeTables(record, {site: link.mbps for site, link in report.links.items()}, until_seconds)
    target = format_figure(report.seconds_to_target, ".1f", " s")
    summary = f"Time to target: {target}. The tables cover {until_seconds:.1f} s and {tables.last_version} versions."
    texts = tables.format_phases(), tables.format_tails(), tables.format_nodes(), tables.format_activities()
    return "\n\n".join([summary, *texts])


class TimeTables:
    """Of the first `until_seconds` of a run, and of the versions that were committed by then."""

    def __init__(self, record: RunRecord, link_rates: Mapping[str, float | None], until_seconds: float) -> None:
        start_time, self._record, self._link_rates = record.start.time, record, link_rates
        end_time = start_time + until_seconds + 1e-3
        self.last_version = max((entry.version for entry in record.chain if entry.time <= end_time), default=0)
        intervals = (item for item in list_intervals(record) if item.version <= self.last_version)
        by_phase = _group_items(intervals, lambda item: item.phase)
        self._intervals = {phase: by_phase[phase] for phase in PHASES if phase in by_phase}
        self._work = [event for event in record.select_events(WorkEvent) if event.time <= end_time]
        usages = record.select_events(UsageEvent)
        self._usages = [event for event in usages if start_time <= event.time - event.seconds / 2 <= end_time]
        self._roles = {event.node: event.role.value for event in record.select_events(NodeEvent)}
        self._roles |= dict.fromkeys(record.start.attackers, "attacker")

    def format_phases(self) -> str:
        rows = []
        for phase, intervals in self._intervals.items():
            end_times = [
                np.percentile([item.end_time for item in items], [50, 90, 100])
                - (self._record.chain[version].seal_time or self._record.start.time)
                for version, items in _group_items(intervals, lambda item: item.version).items()
            ]
            durations = np.percentile([item.seconds for item in intervals], [50, 99, 100])
            rows.append([phase, *(f"{value:.2f}" for value in (*np.median(end_times, axis=0), *durations))])
        return _format_table(["Phase, in seconds", "50% done", "90% done", "Last done", "Median", "p99", "Max"], rows)

    def format_tails(self) -> str:
        """Compare the slowest tenth of each phase's intervals with all of them."""
        by_node = _group_items(self._usages, lambda event: event.node)
        stolen_shares = {
            node: np.mean([item.machine_stolen_share for item in items]) for node, items in by_node.items()
        }
        outages = (event for event in self._record.select_events(NodeEvent) if event.has_restarted)
        restart_times = _group_items(outages, lambda event: event.node)

        def describe_intervals(intervals: Sequence[Interval]) -> list[str]:
            rates = [rate for item in intervals if (rate := self._link_rates.get(get_bank(item.node)))]
            shares: list[list[float]] = [
                [self._roles[item.node] == "attacker" for item in intervals],
                [float(stolen_shares.get(item.node, 0)) for item in intervals],
                [
                    any(item.start_time <= event.time <= item.end_time for event in restart_times.get(item.node, ()))
                    for item in intervals
                ],
            ]
            return [f"{np.median(rates):.0f}" if rates else "n/a", *(f"{np.mean(values):.0%}" for values in shares)]

        rows = []
        for phase, intervals in self._intervals.items():
            tail = sorted(intervals, key=lambda item: item.seconds)[-len(intervals) // 10 :]
            pairs = zip(describe_intervals(tail), describe_intervals(intervals), strict=True)
            rows.append([phase, *(f"{slowest} ({overall})" for slowest, overall in pairs)])
        return _format_table(["Slowest 10% (all)", "Median link, Mbps", "Attackers", "CPU stolen", "Restarted"], rows)

    def format_nodes(self) -> str:
        rows = []
        for role, events in sorted(_group_items(self._usages, lambda event: self._roles[event.node]).items()):
            means = np.average(list(map(self._list_shares, events)), axis=0, weights=[item.seconds for item in events])
            rows.append([role, f"{means[0]:.2f}", *("n/a" if np.isnan(mean) else f"{mean:.0%}" for mean in means[1:])])
        header = ["Cores", "Main thread", "Computing", "On disk", "Sending", "Receiving", "Machine busy", "CPU stolen"]
        return _format_table(["Mean per node", *header], rows)

    def format_activities(self) -> str:
        rows = []
        for role, events in sorted(_group_items(self._work, lambda event: self._roles[event.trainer]).items()):
            totals = [[(item.seconds.get(key, 0), item.cpu_seconds.get(key, 0)) for key in Activity] for item in events]
            shares = np.sum(totals, axis=0) / sum(sum(item.seconds.values()) for item in events)
            rows.append([role, *(f"{wall_share:.1%} ({cpu_share:.1%})" for wall_share, cpu_share in shares)])
        return _format_table(["Training loop: wall (CPU)", *(activity.capitalize() for activity in Activity)], rows)

    def _list_shares(self, event: UsageEvent) -> list[float]:
        link_bytes = (self._link_rates.get(get_bank(event.node)) or np.nan) * 1e6 / 8 * event.seconds
        return [
            event.cpu_seconds / event.seconds,
            event.main_thread_seconds / event.seconds,
            event.running_share,
            event.disk_share,
            event.sent_bytes / link_bytes,
            event.received_bytes / link_bytes,
            event.machine_busy_share,
            event.machine_stolen_share,
        ]


def _group_items(items: Iterable[Item], get_key: Callable[[Item], Key]) -> dict[Key, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return dict(groups)


def _format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *rows))
