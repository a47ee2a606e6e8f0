"""Recomputes every version from its payloads, probes each replica, and audits the chain at the end."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import NoReturn

import msgspec

from volary.aggregator.recomputation import recompute_manifest
from volary.client.store_client import POLL_SECONDS, StoreClient
from volary.concurrency import Notifier
from volary.configuration import ClientConfig
from volary.operations.audit import AuditScope, audit_store
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import RefusalError, VolaryError
from volary.testbed.checking.history import (
    AckEvent,
    AuditEvent,
    HistoryWriter,
    LineFollower,
    RecomputationEvent,
    read_history,
)
from volary.testbed.cluster.probe import ReplicaProbe, open_probes

AUDITOR_ID = "testbed/auditor"
"""Has the role aggregator, which may read payloads."""

_RETRY_SECONDS = 0.5
_MAX_ATTEMPT_COUNT = 20
"""Per version, while the store answers that an input is missing: the replicas that hold it may be down."""


class Auditor:
    def __init__(
        self, client: StoreClient, probes: Mapping[str, ReplicaProbe], history: HistoryWriter, history_path: Path
    ) -> None:
        self._client = client
        self._probes = probes
        self._history = history
        self._follower = LineFollower(history_path)
        self._acknowledged_id: str | None = None
        recomputations = (event for event in read_history(history_path) if isinstance(event, RecomputationEvent))
        self._version = max((event.version for event in recomputations), default=0)
        self._changed = Notifier()

    async def probe_replicas(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as group:
            for probe in self._probes.values():
                group.create_task(probe.record_answers(self._get_acknowledged_id))

    async def recompute_versions(self) -> NoReturn:
        is_roster_known = False
        while True:
            try:
                if not is_roster_known:  # The replicas would otherwise assemble every update.
                    self._client.storage.apply_roster((await self._client.get_roster())[0])
                    is_roster_known = True
                head = (await self._client.poll_head(self._version, POLL_SECONDS)).head
                for encoded in await self._client.get_manifests(self._version + 1, head.version):
                    await self._recompute_version(decode_object(encoded, Manifest))
                    self._version += 1
                    self._changed.notify_all()
            except VolaryError:
                await asyncio.sleep(_RETRY_SECONDS)

    async def finish_audit(self, version: int, state_directories: Sequence[Path], timeout: float) -> None:
        """Wait for the recomputation of `version`, then check the chain and the trainers' signed acknowledgements."""
        try:
            async with asyncio.timeout(timeout):
                while self._version < version:
                    await self._changed.wait(timeout)
                report = await audit_store(self._client, AuditScope(state_directories=state_directories))
            findings = tuple(f"{finding.code}: {finding.message}" for finding in report.findings)
        except (VolaryError, TimeoutError) as error:
            findings = (f"the audit did not finish: {error!r}",)
        self._history.record_event(AuditEvent(findings))

    async def _recompute_version(self, manifest: Manifest) -> None:
        """Record nothing if an input stays missing: the checker reports each version that was not recomputed."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            try:
                recomputed = await recompute_manifest(self._client, manifest)
            except RefusalError:
                await asyncio.sleep(_RETRY_SECONDS)
            else:
                self._history.record_event(RecomputationEvent(manifest.version, compute_hash(recomputed)))
                break

    def _get_acknowledged_id(self) -> str | None:
        if lines := [line for line in self._follower.read_lines() if line.startswith(b'{"event":"ack"')]:
            self._acknowledged_id = msgspec.json.decode(lines[-1], type=AckEvent).update_id
        return self._acknowledged_id


@contextlib.asynccontextmanager
async def open_auditor(
    config: ClientConfig, replica_urls: Mapping[str, str], history: HistoryWriter, history_path: Path
) -> AsyncIterator[Auditor]:
    """Versions are recomputed inside the block. `history_path` is the file to which acknowledgements are written."""
    async with (
        StoreClient(config) as client,
        open_probes(config.credentials, replica_urls, history) as probes,
        asyncio.TaskGroup() as group,
    ):
        auditor = Auditor(client, probes, history, history_path)
        task = group.create_task(auditor.recompute_versions())
        yield auditor
        task.cancel()
