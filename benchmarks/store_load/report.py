"""Checks a load run's history against the chain, and computes its figures after a warm-up."""

import asyncio
import json
import math
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.store_load.setup import AUDITOR_ID, OBSERVER_ID, get_trainer_id
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.store_client import StoreClient
from volary.client.transport import Request, Transport
from volary.concurrency import map_concurrently
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import UnavailableError, VolaryError
from volary.protocol.roster import Role
from volary.testbed.checking import history as events
from volary.testbed.checking.checker import find_violations
from volary.testbed.checking.record import RunRecord
from volary.testbed.faults.summary import summarize_faults

WARM_UP_VERSION_COUNT = 2
INTERVAL_SECONDS = 5
OUTCOME_CONCURRENCY = 30


async def read_chain(client, version):
    """Return the chain entries and their manifests."""

    async def read_entry(data):
        manifest = decode_object(data, Manifest)
        record = decode_object(await client.get_blob(BlobKind.CHAIN, manifest.record_hash), VersionRecord)
        entry = events.create_chain_entry(manifest, compute_hash(data), record, math.inf)
        return entry, manifest

    return zip(*await map_concurrently(read_entry, await client.get_manifests(0, version)), strict=True)


async def read_metrics(run):
    """Sum each sample over the replicas that are up."""
    transport = Transport(create_client_context(run.get_client_config(OBSERVER_ID).credentials), REPLICA_DNS_NAME)
    totals = Counter()
    for url in run.urls:
        try:
            text = (await transport.send_request(url, Request("GET", "/metrics", max_size=MAX_MESSAGE_SIZE))).decode()
        except UnavailableError:
            continue
        for family in text_string_to_metric_families(text):
            for sample in family.samples:
                totals[(sample.name, *sample.labels.values())] += sample.value
    await transport.aclose()
    return totals


def read_events(run, history_paths):
    history = [event for path in history_paths for event in events.read_history(path)]
    times = [event.time for event in history if isinstance(event, events.SubmitEvent)] or [time.time()]
    start_time, stop_time = min(times), max(times)
    nodes = [(url, Role.REPLICA) for url in run.urls]
    nodes += [(get_trainer_id(index), Role.TRAINER) for index in range(run.identity_count)]
    return [
        *history,
        events.StartEvent(
            run.buffer_size, run.max_staleness, len(run.urls), is_audited=run.is_audited, time=start_time
        ),
        *(events.NodeEvent(node, role, True, time=start_time) for node, role in nodes),
        events.StopEvent(time=stop_time),
    ]


async def complete_record(run, history):
    """Add the chain, and the outcomes that neither it nor the generators' last polls show."""
    async with StoreClient(run.get_client_config(AUDITOR_ID)) as client:

        async def read_record():
            newest = max(getattr(event, "version", None) or 0 for event in history)
            chain, manifests = await read_chain(client, (await client.poll_head(newest - 1, 10)).head.version)
            return RunRecord(history, chain), manifests

        record, manifests = await read_record()
        unresolved_ids = record.acknowledgements.keys() - record.entries_by_update_id.keys()
        if not (unresolved_ids := unresolved_ids.difference(record.pending_update_ids)):
            return record, manifests
        for outcome in await map_concurrently(client.get_outcome, unresolved_ids, OUTCOME_CONCURRENCY):
            history.append(events.OutcomeEvent(OBSERVER_ID, outcome.update_id, outcome.state, outcome.version))
        return await read_record()


def compute_percentiles(values):
    return {f"p{q}": round(float(np.percentile(values, q)), 3) for q in (50, 99, 100)} if len(values) else {}


def find_histogram_bound(metrics, name, share):
    buckets = sorted((float(key[1]), count) for key, count in metrics.items() if key[0] == f"{name}_bucket")
    return next((bound for bound, count in buckets if count >= share * buckets[-1][1]), None)


def summarize_intervals(record):
    """Return figures for each INTERVAL_SECONDS from the first submit, warm-up included."""
    delays = [[] for _ in range(int((record.stop_time - record.start.time + 0.5) / INTERVAL_SECONDS))]
    for update_id, acknowledgement in record.acknowledgements.items():
        if (index := int((acknowledgement.time - record.start.time) / INTERVAL_SECONDS)) < len(delays):
            delays[index].append(acknowledgement.time - record.submits[update_id].time)
    merged_counts = np.interp(
        record.start.time + INTERVAL_SECONDS * np.arange(len(delays) + 1),
        [record.start.time, *(entry.time for entry in record.chain[1:])],
        np.cumsum([0, *(len(entry.merged) for entry in record.chain[1:])]),
    )
    return {
        "merged_per_second": [round(count / INTERVAL_SECONDS) for count in np.diff(merged_counts)],
        "acknowledgements_per_second": [round(len(values) / INTERVAL_SECONDS) for values in delays],
        "acknowledgement_p50_seconds": [compute_percentiles(values).get("p50") for values in delays],
        "acknowledgement_p99_seconds": [compute_percentiles(values).get("p99") for values in delays],
    }


def read_samples(history_paths, suffix):
    """Return the rows of numbers in the generators' files with `suffix`."""
    paths = filter(Path.exists, (path.with_suffix(suffix) for path in history_paths))
    return [list(map(float, line.split())) for path in paths for line in path.read_text().splitlines()]


def sum_failure_counts(history_paths):
    paths = filter(Path.exists, (path.with_suffix(".failures") for path in history_paths))
    return sum((Counter(json.loads(path.read_text())) for path in paths), Counter())


def summarize_cold_start(rows):
    """Only the banks that finished count."""
    seconds, sizes = zip(*rows, strict=True)
    return {"bank_count": len(rows), "seconds": compute_percentiles(seconds), "total_bytes": int(sum(sizes))}


def summarize_clients(run, record, history_paths):
    """Return the figures that need no answer of the store."""
    refusals = list(record.select_events(events.RefusalEvent))
    unanswered_ids = record.submits.keys() - record.acknowledgements.keys() - {event.update_id for event in refusals}
    return {
        "intervals": summarize_intervals(record),
        "generator_lag_seconds": compute_percentiles(read_samples(history_paths, ".lag")),
        "failed_requests": dict(sum_failure_counts(history_paths).most_common(6)),
        "cold_start": summarize_cold_start(rows) if (rows := read_samples(history_paths, ".cold")) else None,
        "parameter_count": run.layout.size,
        "identity_count": run.identity_count,
        "refusals": dict(Counter(event.reason for event in refusals)),
        "unanswered_count": len(unanswered_ids),
        "unanswered_seconds": compute_percentiles(
            [record.stop_time - record.submits[update_id].time for update_id in unanswered_ids]
        ),
    }


def summarize_chain(record, manifests):
    """The rates omit the warm-up, and are None unless two more versions follow it."""
    timely_entries = [entry for entry in record.chain[WARM_UP_VERSION_COUNT:] if entry.time <= record.stop_time]
    times, entries = [entry.time for entry in timely_entries], timely_entries[1:]
    submits = [(record.submits[update.update_id], entry) for entry in entries for update in entry.updates]
    acknowledged = [(submit, record.acknowledgements.get(submit.update_id)) for submit, _ in submits]
    merged_count = sum(len(entry.merged) for entry in entries)
    return {
        "violations": dict(Counter(violation.code for violation in find_violations(record))),
        "faults": msgspec.to_builtins(summarize_faults(record)),
        "versions": {
            "seal_seconds": [round(item.seal.time - record.start.time, 1) for item in manifests[1:]],
            "commit_seconds": [
                round(min(entry.time, time.time()) - record.start.time, 1) for entry in record.chain[1:]
            ],
            "merged_counts": [len(entry.merged) for entry in record.chain[1:]],
        },
        "version_count": len(entries),
        "update_bytes": round(np.mean([submit.payload_size for submit in record.submits.values()] or [0])),
        "rejected_count": sum(len(entry.rejected) for entry in entries),
        "submit_to_acknowledgement_seconds": compute_percentiles(
            [acknowledgement.time - submit.time for submit, acknowledgement in acknowledged if acknowledgement]
        ),
        "submit_to_commit_seconds": compute_percentiles([entry.time - submit.time for submit, entry in submits]),
        "seal_to_commit_seconds": compute_percentiles([e.time - manifests[e.version].seal.time for e in entries]),
        "max_commit_gap_seconds": round(max(np.diff([*record.merge_times, record.stop_time]), default=0), 2) or None,
        "merged_updates_per_second": round(merged_count / (times[-1] - times[0]), 1) if entries else None,
    }


async def create_report(run, history_paths, timeout):
    """If the store gives no chain within `timeout`, `violations` is None and `report_error` names the cause."""
    history = read_events(run, history_paths)
    try:
        record, manifests = await asyncio.wait_for(complete_record(run, history), timeout)
    except (TimeoutError, VolaryError) as error:
        report = summarize_clients(run, RunRecord(history, []), history_paths)
        return report | {"violations": None, "report_error": repr(error)}
    metrics = await read_metrics(run)
    delta_bytes = metrics["volary_blob_sent_bytes_total", "delta"]
    report = summarize_clients(run, record, history_paths) | {
        "last_byte_to_acknowledgement_p99_at_most": find_histogram_bound(
            metrics, "volary_acknowledgement_seconds", 0.99
        ),
        "delta_egress_bytes_per_version": round(delta_bytes / max(1, len(manifests) - 1)),
    }
    return report | summarize_chain(record, manifests)
