"""The launcher's own client: it follows the chain, rebuilds the model and evaluates versions as they commit."""

import asyncio
import contextlib
import os
import threading
import time
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

import msgspec

from volary.client.download import download_version
from volary.client.store_client import POLL_SECONDS, StoreClient
from volary.codec.layout import FloatArray
from volary.codec.snapshot import describe_snapshot
from volary.codec.sparse import apply_delta
from volary.files import write_file_atomically
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.tensor_files import APPLICATION_KEY, VERSION_KEY, encode_tensors
from volary.testbed.checking.history import (
    ChainEntry,
    HistoryWriter,
    OutcomeEvent,
    ReadEvent,
    create_chain_entry,
)
from volary.testbed.data.workload import Workload
from volary.testbed.models import create_model
from volary.testbed.models.metrics import ModelMetrics, add_bank_auprcs, measure_model

MONITOR_ID = "testbed/monitor"

_RETRY_SECONDS = 0.2
EVALUATION_CPU_SHARE = 0.1
"""Of the machine. Versions that commit while the evaluation runs or pauses are skipped."""


class Evaluation(msgspec.Struct, frozen=True):
    version: int
    metrics: ModelMetrics


async def record_outcome(client: StoreClient, history: HistoryWriter, update_id: str) -> int | None:
    while True:
        with contextlib.suppress(UnavailableError):
            outcome = await client.get_outcome(update_id)
            history.record_event(OutcomeEvent(MONITOR_ID, update_id, outcome.state, outcome.version))
            return outcome.version


@contextlib.asynccontextmanager
async def _suppress_store_errors() -> AsyncIterator[None]:
    """Sleep for `_RETRY_SECONDS` after an error that a later attempt may not have."""
    try:
        yield
    except (UnavailableError, RefusalError, IntegrityError) as error:
        if isinstance(error, RefusalError) and error.reason is not Reason.NOT_FOUND:
            raise
        await asyncio.sleep(_RETRY_SECONDS)


class ChainMonitor:
    """`values` is always the model of the last entry of `chain`."""

    def __init__(self, client: StoreClient, history: HistoryWriter, workload: Workload) -> None:
        self._model = create_model(workload.model_settings)
        self._evaluation_lock = threading.Lock()
        self.values = self._model.read_values()
        self.chain: list[ChainEntry] = []
        self.evaluations: list[Evaluation] = []
        self._client = client
        self._history = history
        self._workload = workload
        self._layout = self._model.layout
        self._chain_changed = asyncio.Condition()
        self._last_read: ReadEvent | None = None

    @property
    def version(self) -> int:
        return len(self.chain) - 1

    async def follow_chain(self) -> None:
        """Run until cancelled, through any outage of the store. A fork is left for the checker to report."""
        while True:
            async with _suppress_store_errors():
                await self._poll_chain()

    async def complete_chain(self, timeout: float) -> None:
        """After `follow_chain` was cancelled, extend `chain` to the last head that it recorded in the history.

        A version that is still missing after `timeout` is left for the checker to report.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while self._last_read is not None and self.version < self._last_read.version:
                    async with _suppress_store_errors():
                        await self._extend_chain(self._last_read)

    async def wait_for_version(self, version: int) -> None:
        async with self._chain_changed:
            await self._chain_changed.wait_for(lambda: self.version >= version)

    async def evaluate_versions(self) -> None:
        """Run until cancelled."""
        core_share = min(1.0, EVALUATION_CPU_SHARE * len(os.sched_getaffinity(0)))
        while True:
            await self.wait_for_version(self.evaluations[-1].version + 1 if self.evaluations else 0)
            start_time = time.process_time()
            await self.evaluate_newest_version()
            await asyncio.sleep((time.process_time() - start_time) * (1 / core_share - 1))

    async def evaluate_newest_version(self) -> None:
        version = self.version
        if not self.evaluations or self.evaluations[-1].version < version:
            metrics = await asyncio.to_thread(self._evaluate_values, self.values.copy())
            self.evaluations.append(Evaluation(version, metrics))

    def evaluate_banks(self) -> None:
        """Add the banks' own test sets to the last evaluation, which must be that of the newest version."""
        with self._evaluation_lock:
            self._model.write_values(self.values)
            metrics = add_bank_auprcs(self.evaluations[-1].metrics, self._model, self._workload.bank_tests)
        self.evaluations[-1] = Evaluation(self.version, metrics)

    def save_model(self, path: Path) -> None:
        metadata = {APPLICATION_KEY: self._model.application.decode(), VERSION_KEY: str(self.version)}
        write_file_atomically(path, encode_tensors(self._layout.split(self.values), metadata))

    async def resolve_updates(self, update_ids: Iterable[str], min_version: int, timeout: float) -> None:
        """Record the outcome of each update that is in no version yet, and follow the chain as far as they reach.

        What is unresolved after `timeout` is left for the checker to report.
        """
        resolved_ids = {update.update_id for entry in self.chain for update in entry.updates}
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                for update_id in sorted(set(update_ids) - resolved_ids):
                    min_version = max(min_version, await record_outcome(self._client, self._history, update_id) or 0)
                await self.wait_for_version(min_version)

    def _evaluate_values(self, values: FloatArray) -> ModelMetrics:
        """The lock is needed because the thread of a cancelled evaluation keeps running."""
        with self._evaluation_lock:
            self._model.write_values(values)
            return measure_model(
                self._model, self._workload.test_data, self._workload.pattern_frauds, self._workload.test_banks
            )

    def _handle_version(self, entry: ChainEntry, delta: bytes | None) -> None:
        """Called when `values` has become the model of `entry`."""

    async def _poll_chain(self) -> None:
        head = (await self._client.poll_head(self.version, POLL_SECONDS)).head
        if head.version > self.version:
            self._last_read = ReadEvent(MONITOR_ID, head.version, head.hash)
            self._history.record_event(self._last_read)
            await self._extend_chain(self._last_read)

    async def _extend_chain(self, read: ReadEvent) -> None:
        for encoded_manifest in await self._client.get_manifests(self.version + 1, read.version):
            await self._append_version(encoded_manifest, read.time)

    async def _append_version(self, encoded_manifest: bytes, read_time: float) -> None:
        manifest = decode_object(encoded_manifest, Manifest)
        record = decode_object(await self._client.get_blob(BlobKind.CHAIN, manifest.record_hash), VersionRecord)
        delta = manifest.delta_hash and await self._client.get_blob(BlobKind.DELTA, manifest.delta_hash)
        restored_values = (await download_version(self._client, manifest.version))[-1] if manifest.rollback else None
        async with self._chain_changed:
            if restored_values is not None:
                self.values = restored_values
            elif delta:
                apply_delta(self._layout, self.values, delta)
            version_hash = compute_hash(encoded_manifest)
            model_hash = describe_snapshot(manifest.version, self.values).model_hash
            self.chain.append(create_chain_entry(manifest, version_hash, record, read_time, model_hash))
            self._handle_version(self.chain[-1], delta or None)
            self._chain_changed.notify_all()
