"""Probes each replica and recomputes every version of a load run."""

import asyncio
import contextlib

from volary.client.store_client import StoreClient
from volary.testbed.checking.history import HistoryWriter
from volary.testbed.cluster.auditor import AUDITOR_ID, open_auditor

FINAL_TIMEOUT = 120


async def audit_load(run, history_directory, duration):
    """Probes ask for the updates that the first generator process has had acknowledged."""
    config, generator_history = run.get_client_config(AUDITOR_ID), history_directory / "history0.jsonl"
    generator_history.touch()
    with contextlib.closing(HistoryWriter(history_directory / "history-audit.jsonl")) as history:
        async with open_auditor(config, {url: url for url in run.urls}, history, generator_history) as auditor:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(auditor.probe_replicas(), duration)
            async with StoreClient(config, FINAL_TIMEOUT) as client:
                await auditor.finish_audit((await client.poll_head()).head.version, (), FINAL_TIMEOUT)
