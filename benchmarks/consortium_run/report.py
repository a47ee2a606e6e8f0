"""Merges the machines' records into the test bed's report, and adds the figures of slow links and of the machines."""

import bisect
import itertools
from collections import Counter, defaultdict

import msgspec
import numpy as np

from benchmarks.consortium_run.machine import MachineResult
from benchmarks.consortium_run.plan import get_machine_paths
from volary.protocol.roster import Role, get_bank
from volary.testbed.checking.history import (
    AppliedEvent,
    FaultEvent,
    NodeEvent,
    RefusalEvent,
    StartEvent,
    read_chain,
    read_history,
)
from volary.testbed.checking.record import RunRecord
from volary.testbed.models.baselines import Baselines
from volary.testbed.reporting.display import write_plot
from volary.testbed.reporting.report import Measurements, create_report

FAST_LINK_MBPS = 100
"""An upload at this rate takes under 0.1 s, so the acknowledgement's delay is mostly the store's."""


def summarize_values(values):
    if not (samples := list(values)):
        return None
    median, p99, maximum = np.percentile(samples, [50, 99, 100]).round(3).tolist()
    return {"count": len(samples), "mean": round(float(np.mean(samples)), 3), "p50": median, "p99": p99, "max": maximum}


def merge_histories(histories):
    """Order all events by time. Trainers wait for the start time, so for promise 5 they are up from then on."""
    events = list(itertools.chain.from_iterable(histories))
    start_time = next(event.time for event in events if isinstance(event, StartEvent))
    for index, event in enumerate(events):
        if isinstance(event, NodeEvent) and event.role is Role.TRAINER and event.time < start_time:
            events[index] = msgspec.structs.replace(event, time=start_time)
    return sorted(events, key=lambda event: event.time)


def write_report(run):
    """Write report.json, details.json and auprc.png, and return the first two."""
    plan, observer_index = run.plan, len(run.plan.hosts)
    machine_paths = [get_machine_paths(run.paths, index) for index in range(len(plan.machines))]
    results = [msgspec.json.decode(paths.report.read_bytes(), type=MachineResult) for paths in machine_paths]
    events = merge_histories([read_history(paths.history) for paths in machine_paths])
    record = RunRecord(events, read_chain(machine_paths[observer_index].chain))
    measurements = Measurements(
        record=record,
        evaluations=results[observer_index].evaluations,
        baselines=msgspec.json.decode(run.paths.baselines.read_bytes(), type=Baselines),
        nodes=[node for result in results for node in result.nodes],
        link_rates=plan.link_rates,
        traffic={bank: traffic for result in results for bank, traffic in result.samples[-1].bank_traffic.items()},
        unexpected_exits=[message for result in results for message in result.unexpected_exits],
    )
    report = create_report(run.scenario, run.workload, measurements)
    details = create_details(run, record, results)
    for path, content in ((run.paths.report, report), (run.paths.report.with_name("details.json"), details)):
        path.write_bytes(msgspec.json.format(msgspec.json.encode(content)) + b"\n")
    write_plot(run.paths.plot, report, record)
    return report, details


def create_details(run, record, results):
    topology, link_rates = run.workload.topology, run.plan.link_rates
    slow_banks = {bank for bank, mbps in link_rates.items() if mbps == run.scenario.links.min_mbps}
    fast_banks = {bank for bank, mbps in link_rates.items() if mbps >= FAST_LINK_MBPS}
    groups = {"all_banks": set(link_rates), "slowest_links": slow_banks, "fast_links": fast_banks}
    results_by_role = defaultdict(list)
    for index, result in enumerate(results):
        results_by_role[run.plan.get_role(index).value].append(result)
    trainer_nodes = [node for result in results_by_role[Role.TRAINER] for node in result.nodes]
    return {
        "slowest_link_bank_sizes": Counter(len(topology.trainers_by_bank[bank]) for bank in slow_banks),
        "phases": [describe_phase(record, groups, *interval) for interval in list_phases(run, record)],
        "whole_run": describe_phase(record, groups, record.start.time, record.stop_time),
        "bank_received_megabytes_per_version": compute_egress(record, results_by_role[Role.TRAINER]),
        "trainer_peak_resident_megabytes": summarize_values(
            max(event.max_resident_bytes for event in node.exit_events) / 1e6 for node in trainer_nodes
        ),
        "machines": {role: summarize_usage(record, role_results) for role, role_results in results_by_role.items()},
    }


def list_phases(run, record):
    """Return the intervals between the starts and ends of faults."""
    offsets = {0, run.scenario.duration_seconds}
    for fault in run.scenario.faults:
        offsets |= {fault.at_seconds, fault.at_seconds + (fault.duration_seconds or 0)}
    times = sorted(record.start.time + offset for offset in offsets if offset <= run.scenario.duration_seconds)
    return itertools.pairwise(times)


def describe_phase(record, groups, start_time, end_time):
    entries = [entry for entry in record.chain[1:] if start_time <= entry.time < end_time]
    faults = [event.target for event in record.select_events(FaultEvent) if start_time <= event.time < end_time]
    seconds = sum(entry.time - max(record.start.time, record.chain[entry.version - 1].time) for entry in entries)
    rates = None
    if entries:
        counts = {"merged": sum(len(e.merged) for e in entries), "buffered": sum(len(e.updates) for e in entries)}
        rates = {name: round(count / seconds, 2) for name, count in counts.items()}
    submits = [submit for submit in record.submits.values() if start_time <= submit.time < end_time]
    return {
        "seconds": [round(start_time - record.start.time), round(end_time - record.start.time)],
        "killed_node_count": len(faults),
        "version_count": len(entries),
        "updates_per_second": rates,
        **{name: describe_banks(record, banks, submits, entries) for name, banks in groups.items()},
    }


def describe_banks(record, banks, submits, entries):
    """Updates count only if their trainer is honest."""
    attackers = set(record.start.attackers)
    submits = {s.update_id: s for s in submits if get_bank(s.trainer) in banks and s.trainer not in attackers}
    acknowledged = [(s, record.acknowledgements[key]) for key, s in submits.items() if key in record.acknowledgements]
    committed = [(s, record.entries_by_update_id[k]) for k, s in submits.items() if k in record.entries_by_update_id]
    commit_times = [entry.time for entry in record.chain]
    return {
        "update_megabytes": summarize_values(submit.payload_size / 1e6 for submit in submits.values()),
        "submit_to_acknowledgement_seconds": summarize_values(ack.time - submit.time for submit, ack in acknowledged),
        "submit_to_commit_seconds": summarize_values(entry.time - submit.time for submit, entry in committed),
        "upload_lag_versions": summarize_values(
            bisect.bisect(commit_times, ack.time) - bisect.bisect(commit_times, submit.time)
            for submit, ack in acknowledged
        ),
        "staleness_versions": summarize_values(entry.version - 1 - submit.base_version for submit, entry in committed),
        "refusals": Counter(e.reason for e in record.select_events(RefusalEvent) if e.update_id in submits),
        "rejections": Counter(u.reason for entry in record.chain for u in entry.rejected if u.update_id in submits),
        "commit_to_applied_seconds": summarize_values(iterate_application_delays(record, banks, entries)),
    }


def iterate_application_delays(record, banks, entries):
    """Yield, for each trainer that was never killed and each version, the time until it held that or a later version.

    A version that the trainer had not reached at the stop counts with the time until the stop.
    """
    killed_ids = {event.target for event in record.select_events(FaultEvent)}
    events_by_trainer = defaultdict(list)
    for event in record.select_events(AppliedEvent):
        if get_bank(event.reader) in banks and event.reader not in killed_ids:
            events_by_trainer[event.reader].append(event)
    for events, entry in itertools.product(events_by_trainer.values(), entries):
        index = bisect.bisect_left(events, entry.version, key=lambda event: event.version)
        yield (events[index].time if index < len(events) else record.stop_time) - entry.time


def compute_egress(record, results):
    """Return the megabytes that all banks' links delivered per version, with headers and TCP acknowledgements."""
    received_bytes, end_time = 0, min(result.samples[-1].time for result in results)
    for result in results:
        first, last = (sum(t.received_bytes for t in result.samples[i].bank_traffic.values()) for i in (0, -1))
        received_bytes += last - first
    version_count = sum(entry.time < end_time for entry in record.chain[1:])
    return round(received_bytes / version_count / 1e6, 1) if version_count else None


def summarize_usage(record, results):
    """Each value is one machine's mean over one sampling interval."""
    samples = [[sample for sample in result.samples if sample.time <= record.stop_time] for result in results]
    pairs = [pair for machine_samples in samples for pair in itertools.pairwise(machine_samples)]

    def summarize_rate(field, scale):
        return summarize_values(scale * (getattr(b, field) - getattr(a, field)) / (b.time - a.time) for a, b in pairs)

    return {
        "machine_count": len(results),
        "cores_per_machine": sorted({result.core_count for result in results}),
        "busy_cores": summarize_rate("cpu_seconds", 1),
        "sent_mbps": summarize_rate("sent_bytes", 8e-6),
        "received_mbps": summarize_rate("received_bytes", 8e-6),
        "used_memory_gigabytes": summarize_values(sample.used_memory_bytes / 1e9 for _, sample in pairs),
    }
