"""Merges the machines' results into the output files of an ordinary run."""

import heapq
import shutil
import statistics
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from volary.files import write_file_atomically
from volary.testbed.checking.history import (
    AckEvent,
    FaultEndEvent,
    FaultEvent,
    HistoryEvent,
    NodeEvent,
    ReadEvent,
    StartEvent,
    StopEvent,
    SubmitEvent,
    get_ordering_time,
)
from volary.testbed.checking.record import RunRecord
from volary.testbed.cluster.cluster import get_link_rates
from volary.testbed.machines.outages import mark_restarts
from volary.testbed.machines.plan import Plan, load_plan
from volary.testbed.machines.results import MachineResult, extract_logs, read_results, restore_update_ids
from volary.testbed.models.baselines import Baselines
from volary.testbed.output import RunPaths, claim_output_directory
from volary.testbed.reporting.report import Measurements, Report
from volary.testbed.runner import create_start_event, write_report


def load_baselines(prepared_directory: Path) -> Baselines:
    """Train the baselines unless `prepared_directory` holds their metrics already."""
    if not (path := prepared_directory / "baselines.json").exists():
        with threadpool_limits(1):
            baselines = load_plan(prepared_directory).load_workload().train_baselines()
        write_file_atomically(path, msgspec.json.encode(baselines))
    return msgspec.json.decode(path.read_bytes(), type=Baselines)


def correct_clock_offset(history: Sequence[HistoryEvent], reference: Sequence[HistoryEvent]) -> list[HistoryEvent]:
    """Move submits and acknowledgements, which the checker orders across machines, to the clock of `reference`.

    A replica answers all waiting polls at a commit, so the machines' first reads of a version are nearly simultaneous.
    """
    read_times, reference_times = (
        {event.version: event.time for event in reversed(events) if isinstance(event, ReadEvent) and event.version}
        for events in (history, reference)
    )
    differences = [read_times[version] - reference_times[version] for version in read_times.keys() & reference_times]
    offset = statistics.median(differences or [0.0])
    return [
        replace(event, time=event.time - offset) if isinstance(event, SubmitEvent | AckEvent) else event
        for event in history
    ]


def merge_histories(
    histories: Sequence[Sequence[HistoryEvent]], start: StartEvent, stop: StopEvent
) -> list[HistoryEvent]:
    """Keep each machine's order. Nodes wait for the start, so they count as up only from then on."""
    bounds: list[HistoryEvent] = [start, stop]
    return [
        replace(event, time=max(event.time, start.time)) if isinstance(event, NodeEvent) else event
        for event in heapq.merge(*map(mark_restarts, histories), bounds, key=get_ordering_time)
    ]


def find_omitted_faults(plan: Plan, results: Sequence[MachineResult]) -> Iterator[FaultEndEvent]:
    """Yield an error for each fault at the leader that found none, although all replicas' machines were up."""
    events = (event for result in results for event in result.history)
    numbers = {event.number for event in events if isinstance(event, FaultEvent | FaultEndEvent)}
    outages = [outage for result in results[: plan.scenario.store.replica_count] for outage in result.outages]
    for fault in plan.faults:
        spec, due_time = fault.spec, results[0].start_time + fault.spec.at_seconds
        is_during_outage = any(start <= due_time <= end for start, end in outages)
        if fault.is_at_leader and fault.number not in numbers and not is_during_outage:
            yield FaultEndEvent(spec.kind, spec.target, fault.number, error="no leader was available", time=due_time)


def report_run(prepared_directory: Path, results_directory: Path, output_directory: Path) -> Report:
    plan, paths = load_plan(prepared_directory), RunPaths(output_directory)
    results_by_path = read_results(plan, results_directory)
    scenario, results = plan.scenario, list(results_by_path.values())
    workload, observer = plan.load_workload(), results[plan.observer_index]
    histories = [correct_clock_offset(result.history, observer.history) for result in results]
    history = merge_histories(
        [*histories, list(find_omitted_faults(plan, results))],
        replace(create_start_event(scenario, workload.topology), time=observer.start_time),
        StopEvent(time=observer.start_time + scenario.duration_seconds),
    )
    chain = restore_update_ids(observer.chain, (event.update_id for event in history if isinstance(event, SubmitEvent)))
    measurements = Measurements(
        record=RunRecord(history, chain),
        evaluations=observer.evaluations,
        evaluation_status=observer.evaluation_status,
        baselines=load_baselines(prepared_directory),
        nodes=[node for result in results for node in result.nodes],
        link_rates=get_link_rates(scenario, workload.topology),
        traffic={site: traffic for result in results for site, traffic in result.traffic.items()},
        unexpected_exits=[description for result in results for description in result.unexpected_exits],
    )
    with claim_output_directory(paths, keep_state=False):
        paths.history.write_bytes(msgspec.json.Encoder().encode_lines(history))
        for index, path in enumerate(results_by_path):
            extract_logs(path.with_name(f"machine-{index}-logs.tar.gz"), paths.logs)
            if (model_path := path.with_name(f"machine-{index}.safetensors")).exists():
                shutil.copyfile(model_path, paths.model)
        return write_report(scenario, workload, measurements, paths)
