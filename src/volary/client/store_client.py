"""The store's HTTP API with failover.

Invariant: a head, acknowledgement, outcome, snapshot description or state is returned only with a quorum's signatures,
a blob only with its hash, and heads never go backwards.
"""

import asyncio
import contextlib
import functools
import itertools
import math
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from typing import NoReturn, Self, TypeVar
from urllib.parse import quote

import msgspec

from volary.client.blob_buffers import BlobBuffers
from volary.client.failover import ReplicaSet
from volary.client.heads import (
    ForkError,
    VerifiedHead,
    check_successor,
    check_update_id,
    verify_head_response,
)
from volary.client.manifest_pages import AncestorReader
from volary.client.replica_list import ReplicaList, check_replica_url
from volary.client.response_times import ResponseTimes
from volary.client.responses import (
    MAX_DOCUMENT_SIZE,
    MAX_MESSAGE_SIZE,
    MAX_RESPONSE_SIZE,
    check_nonce,
    decode_json,
    decode_manifest_page,
    encode_query,
)
from volary.client.roster_trust import ROSTER_QUERY_TIMEOUT_SECONDS, FetchBlob, RosterTrust
from volary.client.sliced_updates import assemble_updates
from volary.client.storage_nodes import Admissions, StorageEndpoints
from volary.client.transfer_meter import exclude_from_race, get_server_id
from volary.client.transport import MIN_RESUMABLE_SIZE, Request, Transport
from volary.client.upload_path import UploadPath
from volary.client.witnesses import encode_witness
from volary.codec.snapshot import decompress_chunk
from volary.configuration import ClientConfig
from volary.identity.certificates import REPLICA_DNS_NAME, STORAGE_DNS_NAME
from volary.identity.expiry import ExpiryMonitor
from volary.identity.roster import compute_roster_hash
from volary.identity.signatures import Signer, Verifier
from volary.identity.tls import create_client_context
from volary.protocol.admin_changes import RollbackApproval
from volary.protocol.attribution import VersionUpdates
from volary.protocol.blobs import UPDATE_BATCHES_PATH, BlobKind, verify_blob
from volary.protocol.chain import CHUNK_VALUE_COUNT, Manifest, Snapshot
from volary.protocol.encoding import Buffer, compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError, VolaryError
from volary.protocol.evaluation import AlarmKind, EvaluationReceipt, EvaluationReset
from volary.protocol.messages import (
    MAX_MANIFESTS_PER_REQUEST,
    Acknowledgement,
    Head,
    HeadQuery,
    HeadResponse,
    Outcome,
    QuorumQuery,
    RollbackRequest,
    Status,
    SubmitQuery,
    Witness,
)
from volary.protocol.roster import Member, Role, Roster, Signed, decode_roster
from volary.protocol.statements import (
    CertifiedSnapshot,
    ModelCertificate,
    ModelStatement,
    OutcomeStatement,
    PinsStatement,
    ReportsStatement,
    StateStatement,
)
from volary.protocol.storage import (
    ADMISSION_HOLD_SECONDS,
    REGISTRATIONS_PATH,
    SLICES_PATH,
    Registration,
    RegistrationResult,
)
from volary.protocol.update import UpdateHeader, UpdateStatement, compute_update_id
from volary.protocol.verification import VerificationReport, VerificationReports, compute_reports_hash
from volary.protocol.version_ranges import VersionRanges
from volary.retry import SYSTEM_RANDOM

T = TypeVar("T")
Fresh = TypeVar("Fresh", OutcomeStatement, PinsStatement, StateStatement)

POLL_SECONDS = 5.0
"""A paused replica hides a new head for this long plus the stall timeout."""
ROSTER_PROOF_SECONDS = 30.0
"""`follow_roster` then needs a quorum's proof again, so no replica can hide a revocation for longer."""
FRESHNESS_INTERVAL_SECONDS = 60.0
"""A poll then needs a quorum's proof that its head and outcome are current, so no replica can hide news for longer."""

_SLOW_CALL_SECONDS = 5.0
_SLICE_READ_SECONDS = 30.0
_MAX_COMPRESSED_CHUNK_SIZE = 5 * CHUNK_VALUE_COUNT


class _StatusDocument(msgspec.Struct, frozen=True):
    status: Status


class StoreClient:
    """Use as `async with StoreClient(config) as client`. Calls may run concurrently.

    A call raises RefusalError for a final refusal, IntegrityError if no replica's answer verifies, and
    UnavailableError after `timeout` seconds without progress (0: after one attempt at each replica).
    A reader that saves `witness` and passes it after a restart never sees a lower head.
    """

    def __init__(self, config: ClientConfig, timeout: float = 30.0, witness: Witness | None = None) -> None:
        self.timeout = timeout
        self.witness = witness or Witness()
        self.verifier = Verifier(config.credentials.authority_certificate, config.chain_id)
        self._configured_urls = set(map(check_replica_url, config.replica_urls))
        self.replicas = ReplicaSet(self._configured_urls, leaves_busy_urls=True)
        self._registration_times = ResponseTimes(self.replicas)
        self.storage = StorageEndpoints()
        self.roster: Roster | None = None
        self._roster_hash: str | None = None
        self._roster_proof_time = -math.inf
        self.tls_context = create_client_context(config.credentials)
        self._expiry = ExpiryMonitor(config.credentials)
        self._witnessed_failure_count = -1
        self._payload_indices = itertools.count()
        self._upload_path: UploadPath | None = None
        self._storage_upload_path: UploadPath | None = None
        self.encode_report: Callable[[], str] = str
        """Returns the `HeadQuery.report` of each poll."""
        self.allows_update_loss = False
        """`put_roster` may then revoke storage nodes that hold the last copy of a pending update."""
        self._signer = Signer(config.credentials)
        self._trust = RosterTrust(self.verifier, self._read_path, lambda: self.replicas.urls, config.credentials)
        self._replica_list = ReplicaList()
        self.replicas.get_majority_size = lambda: (
            self._trust.trusted.quorum.threshold if self._trust.trusted else math.inf
        )
        self._cached_manifest = b""
        self._confirmed_alarms: tuple[tuple[AlarmKind, ...], int | None] = (), None
        """Of the last receipt, with its best version."""
        self._fresh_head_time = -math.inf
        self._fresh_outcome = "", -math.inf
        """The last polled update, and when it was first polled or its outcome was last proven."""
        self._interval_scale = SYSTEM_RANDOM.uniform(0.6, 1.0)
        """Scales the freshness interval, so that trainers that start together do not need their proofs together."""
        signed_head = self.witness.head
        self._head = self.verifier.verify(signed_head, Head, Role.REPLICA)[0] if signed_head else None

    @property
    def replica_list(self) -> ReplicaList:
        return msgspec.structs.replace(self._replica_list, trusted_roster=self._trust.trusted)

    @property
    def signed_roster(self) -> Signed | None:
        return self._trust.signed_roster

    async def __aenter__(self) -> Self:
        self._transport = self._create_transport()
        self._storage_transport = self._create_transport(STORAGE_DNS_NAME)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._transport.aclose()
        await self._storage_transport.aclose()

    def _create_transport(self, server_name: str = REPLICA_DNS_NAME) -> Transport:
        return Transport(self.tls_context, server_name, may_use_proxy=True, get_chain_id=lambda: self.verifier.chain_id)

    async def maintain_upload_path(self) -> NoReturn:
        """Until cancelled, keep a connection ready for `submit_update`. It saves round trips with large updates."""
        transport, storage_transport = self._create_transport(), self._create_transport(STORAGE_DNS_NAME)
        self._upload_path = UploadPath(transport, self.replicas)
        self._storage_upload_path = UploadPath(storage_transport, self.storage.nodes)
        try:
            while True:
                await self._upload_path.maintain_connection(lambda: not self.storage.is_used)
                await self._storage_upload_path.maintain_connection(lambda: self.storage.is_used)
        finally:
            self._upload_path = self._storage_upload_path = None
            await transport.aclose()
            await storage_transport.aclose()

    async def prepare_download(self, is_needed: Callable[[], bool]) -> None:
        """Keep a connection to a storage node open for `get_blob` while `is_needed`."""
        path = UploadPath(self._storage_transport, self.storage.nodes, has_padding=False)
        await path.maintain_connection(lambda: self.storage.is_used and is_needed())

    async def submit_update(self, header: UpdateHeader, payload: Buffer, is_retry: bool = False) -> Acknowledgement:
        """Upload an update; its signed acknowledgement is then `witness.acknowledgement`. Idempotent.

        A retry first asks how much the replica holds, and sends only the rest. So does the first attempt at a
        storage node, which answers when it has room for the upload.
        """
        update_id, size = compute_update_id(header), len(payload)
        attempt_numbers, held_size, admissions = itertools.count(int(is_retry)), 0, Admissions()

        async def upload(url: str, stall_timeout: float, offset: int, is_storage: bool) -> bytes:
            query = SubmitQuery(
                header.sequence,
                header.base_version,
                header.payload_hash,
                size,
                offset,
                header.nonce,
                header.rebased_version,
                self._signer.sign(UpdateStatement(update_id), self.verifier.chain_id).signature.hex(),
                header.slice_root,
                admissions.get_waited_seconds(),
            )
            path = f"/v1/updates/{update_id}?{encode_query(query)}"
            request = Request("PUT", path, memoryview(payload)[offset:], max_size=MAX_MESSAGE_SIZE)
            request.server_fingerprints = self.replica_list.fingerprints
            request.progress_path = f"/v1/uploads/{update_id}" if size - offset >= MIN_RESUMABLE_SIZE else None
            request.body_offset = offset
            if is_storage:
                request.server_fingerprints = self.storage.fingerprints
                request.wait_seconds = 0.0 if request.progress_path else ADMISSION_HOLD_SECONDS
                sender = self._storage_upload_path or self._storage_transport
                return await sender.send_request(url, request, stall_timeout)
            return await (self._upload_path or self._transport).send_request(url, request, stall_timeout)

        async def attempt(url: str, stall_timeout: float, is_storage: bool = False) -> Acknowledgement:
            nonlocal held_size
            offset = size if (next(attempt_numbers) or is_storage) and size >= MIN_RESUMABLE_SIZE else 0
            if not is_storage:
                await self._present_witness_if_due(url, stall_timeout)
                if self.verifier.chain_id is None:  # The signature covers it.
                    await self._trust.fetch_roster(url)
            for _ in range(3):
                try:
                    body = await upload(url, stall_timeout, offset, is_storage)
                    replica_url = self.replicas.rank_endpoints()[0].url if is_storage else url
                    return await self._accept_acknowledgement(body, header, replica_url)
                except RefusalError as error:
                    if error.reason is not Reason.OFFSET_MISMATCH:
                        raise
                    offset = error.expected or 0
                    held_size = max(held_size, offset)
                    if is_storage:
                        admissions.accept_admission(url)
                except UnavailableError:
                    admissions.record_failure(url)
                    raise
            raise UnavailableError(f"upload offset of update {update_id} keeps changing")

        async def send_padding(url: str, padding_size: int) -> None:
            wait_seconds = _SLOW_CALL_SECONDS if padding_size else 0.0
            request = Request("POST", "/v1/warm-up", bytes(padding_size), wait_seconds, max_size=MAX_MESSAGE_SIZE)
            transport = self._storage_transport if url in self.storage.nodes.urls else self._transport
            await transport.send_request(url, request, self.replicas.get_abort_timeout())

        if header.slice_root and self.storage.is_listed:
            if self.replicas.failure_count != self._witnessed_failure_count:
                await self.replicas.call_any(self._present_witness_if_due, self.timeout)
            storage_attempt = functools.partial(attempt, is_storage=True)
            if acknowledgement := await self.storage.call_any(
                storage_attempt, self.timeout, lambda: held_size, send_padding, size
            ):
                return acknowledgement

        return await self.replicas.call_any(
            attempt, self.timeout, lambda: held_size, is_urgent=True, send_padding=send_padding
        )

    async def register_updates(self, registrations: list[Registration], rotation: int) -> list[RegistrationResult]:
        """For a storage node. The acknowledgements are not verified: their trainers do that."""
        request = Request(
            "POST", REGISTRATIONS_PATH, encode_object(registrations), wait_seconds=1.0, max_size=MAX_MESSAGE_SIZE
        )

        async def attempt(url: str, stall_timeout: float) -> list[RegistrationResult]:
            start_time = time.monotonic()
            body = await self._transport.send_request(url, request, stall_timeout)
            if registrations and registrations[0].is_stored:  # An admission waits for no write.
                self._registration_times.record_response(url, time.monotonic() - start_time)
            if len(results := decode_object(body, list[RegistrationResult])) != len(registrations):
                raise IntegrityError(f"received {len(results)} results for {len(registrations)} registrations")
            return results

        return await self.replicas.call_any(attempt, self.timeout, is_urgent=True, rotation=rotation)

    async def get_outcome(self, update_id: str, min_version: int = 0) -> Outcome:
        """With the update's base version as `min_version`, the answer needs no older version's archive."""

        async def attempt(url: str, _: float) -> Outcome:
            statement = await self._read_fresh_statement(
                url, f"/v1/updates/{quote(update_id, safe='')}", OutcomeStatement, min_version
            )
            if statement.min_version > min_version:
                raise IntegrityError(f"the outcome has min_version {statement.min_version}, expected {min_version}")
            return check_update_id(statement.outcome, update_id)

        return await self.replicas.call_any(attempt, self.timeout)

    async def get_state(self) -> StateStatement:
        """Return the pins, the best version and the roster's hash, as a quorum confirms them after this call began."""
        return await self.replicas.call_any(lambda url, _: self._read_state(url), self.timeout)

    async def poll_head(
        self,
        after: int = -1,
        timeout: float = 0.0,
        is_starving: bool | None = None,
        update_id: str | None = None,
        server_fingerprints: Collection[str] = (),
    ) -> VerifiedHead:
        """Return the head once it is above `after`, starvation differs from `is_starving`, or `timeout` has passed.

        With `server_fingerprints`, a replica with any other certificate counts as unreachable.
        Raises ForkError if the head conflicts with one that this client has seen.
        """
        attempt_numbers = itertools.count()

        async def attempt(url: str, stall_timeout: float) -> VerifiedHead | ForkError:
            manifest, cached_head, start_time = self._cached_manifest, self.witness.head, time.monotonic()
            max_age = FRESHNESS_INTERVAL_SECONDS * self._interval_scale
            if update_id and update_id != self._fresh_outcome[0]:
                self._fresh_outcome = update_id, start_time
            is_outcome_due = after < 0 or (bool(update_id) and start_time - self._fresh_outcome[1] >= max_age)
            needs_nonce = is_outcome_due or start_time - self._fresh_head_time > max_age
            # A proof of `pending` doubles the cost of a nonce, and a trainer's poll reports a new outcome anyway.
            omits_update = needs_nonce and not is_outcome_due and is_starving is not None
            query = HeadQuery(
                after,
                0.0 if next(attempt_numbers) else timeout,
                is_starving,
                None if omits_update else update_id,
                cached_manifest=compute_hash(manifest),
                report=self.encode_report(),
                needs_quorum=True,
                nonce=secrets.token_hex(16) if needs_nonce else "",
                cached_head=compute_hash(cached_head.body) if cached_head else None,
            )
            request = Request(
                "GET", f"/v1/head?{encode_query(query)}", wait_seconds=query.timeout, max_size=MAX_MESSAGE_SIZE
            )
            request.server_fingerprints = server_fingerprints
            await self._present_witness_if_due(url, stall_timeout)
            body = await self._transport.send_request(url, request, stall_timeout)
            response = decode_json(body, HeadResponse)
            response = msgspec.structs.replace(response, manifest=response.manifest or manifest)
            try:
                head = self._accept_head(await verify_head_response(self._trust, response, query, cached_head, url))
            except ForkError as error:
                await self._report_fork(url, stall_timeout)
                return error
            except UnavailableError:
                await self._send_witness(url, stall_timeout)
                raise
            self._cached_manifest = response.manifest
            self._fresh_head_time = start_time if needs_nonce else self._fresh_head_time
            if needs_nonce and query.update_id:
                self._fresh_outcome = query.update_id, start_time
            return head

        result = await self.replicas.call_any(attempt, self.timeout)
        if isinstance(result, ForkError):
            raise result
        return result

    async def fetch_last_sequence(self) -> int:
        """Return this trainer's `HeadResponse.last_sequence`, as two replicas state it."""

        async def attempt(url: str, _: float) -> int:
            return decode_json(await self._read_path(url, "/v1/head"), HeadResponse).last_sequence

        return await self.replicas.call_confirmed(attempt, self.timeout)

    async def get_manifests(self, first: int, last: int, child: Manifest | None = None) -> list[bytes]:
        """Return the encoded manifests of versions `first` to `last`, each verified to be the parent of the next.

        A number that a restore has skipped has none. Without the verified `child` that follows `last`, several are one
        replica's word. With it, a replica whose manifests do not lead to `child` has the error ForkError.
        """
        if child is None:
            return [encoded async for page in self.iterate_manifests(first, last) for encoded in page]
        readers = defaultdict[str, AncestorReader](functools.partial(AncestorReader, first, last, child))

        async def attempt(url: str, stall_timeout: float) -> list[bytes]:
            return await readers[url].read_manifests(functools.partial(self._read_manifest_page, url, stall_timeout))

        return await self.replicas.call_any(
            attempt, self.timeout, lambda: sum(reader.received_count for reader in readers.values())
        )

    async def iterate_manifests(
        self, first: int, last: int, page_size: int = MAX_MANIFESTS_PER_REQUEST, is_confirmed: bool = False
    ) -> AsyncIterator[list[bytes]]:
        """Like `get_manifests`, in pages that are not empty.

        Two replicas must agree on a page if `is_confirmed`, or if it is requested for one version.
        """
        parent_hash = None
        while first <= last:
            page_end = min(last, first + page_size - 1)
            read_page = functools.partial(self._read_manifest_page, first=first, last=page_end, parent_hash=parent_hash)
            call = self.replicas.call_confirmed if is_confirmed or first == page_end else self.replicas.call_any
            page = await call(read_page, self.timeout)
            first, parent_hash = decode_object(page[-1], Manifest).version + 1, compute_hash(page[-1])
            if page := page if first <= last + 1 else page[:-1]:
                yield page

    async def get_blob(self, kind: BlobKind, name: str, received: bytearray | None = None) -> bytes:
        """Download and verify a blob. `received` holds the bytes transferred, so that a later call resumes."""
        buffers = BlobBuffers(bytearray() if received is None else received)
        is_compressed = kind is BlobKind.CHUNK
        path = f"/v1/blobs/{kind}/{quote(name, safe='')}" + ("?is_compressed=true" if is_compressed else "")
        max_size = _MAX_COMPRESSED_CHUNK_SIZE if is_compressed else MAX_RESPONSE_SIZE

        async def attempt(url: str, stall_timeout: float, transport: Transport | None = None) -> bytes:
            request = Request("GET", path, received=buffers.get_buffer(url), max_size=max_size)
            is_resumed = bool(request.received)
            try:
                data = await (transport or self._transport).send_request(url, request, stall_timeout)
                if is_compressed:
                    data = decompress_chunk(data)
                verify_blob(kind, name, data)
            except (IntegrityError, RefusalError) as error:
                if isinstance(error, IntegrityError) or error.reason is Reason.BAD_REQUEST:
                    buffers.discard_buffer(url)
                    if is_resumed:  # The false bytes may be another server's.
                        return await attempt(url, stall_timeout, transport)
                raise
            return data

        try:
            if kind in (BlobKind.DELTA, BlobKind.CHUNK) and self._signer.identity.role is not Role.STORAGE:
                storage_attempt = functools.partial(attempt, transport=self._storage_transport)
                if (data := await self.storage.call_any(storage_attempt, self.timeout, buffers.get_size)) is not None:
                    return data
            # Payloads arrive faster than one replica's `download_bytes_per_second`, so every replica serves a share.
            rotation = next(self._payload_indices) if kind is BlobKind.UPDATE else None
            return await self.replicas.call_any(attempt, self.timeout, buffers.get_size, rotation=rotation)
        finally:
            buffers.save_longest()

    async def get_sliced_updates(self, update_ids: Sequence[str]) -> dict[str, bytes]:
        """For an aggregator. Return the verified envelopes that the storage nodes deliver; `get_blob` has the rest."""

        async def read_slices(url: str, body: bytes) -> bytes:
            request = Request("POST", SLICES_PATH, body, max_size=MAX_RESPONSE_SIZE)
            request.server_fingerprints = self.storage.fingerprints
            async with asyncio.timeout(_SLICE_READ_SECONDS):
                return await self._storage_transport.send_request(url, request, self.storage.nodes.get_abort_timeout())

        if not self.storage.is_used:
            return {}
        return await assemble_updates(self.storage.nodes.rank_endpoints(), read_slices, self.verifier, update_ids)

    async def get_update_batch(self, update_ids: Sequence[str]) -> dict[str, bytes]:
        """Return verified envelopes of any of `update_ids`, by ID. Only `get_blob` can tell that one is missing."""

        async def attempt(url: str, stall_timeout: float) -> dict[str, bytes]:
            request = Request("POST", UPDATE_BATCHES_PATH, encode_object(update_ids), max_size=MAX_RESPONSE_SIZE)
            envelopes = decode_object(await self._transport.send_request(url, request, stall_timeout), dict[str, bytes])
            envelopes = {update_id: envelopes[update_id] for update_id in update_ids if update_id in envelopes}
            for update_id, envelope in envelopes.items():
                verify_blob(BlobKind.UPDATE, update_id, envelope)
            return envelopes

        return await self.replicas.call_any(attempt, self.timeout, rotation=next(self._payload_indices))

    async def get_update_copies(self, update_id: str) -> list[bytes | None]:
        """Return each replica's envelope, or None if it answers with none. Copies can differ in their signature.

        A replica is identified by its certificate, since a forwarder gives it a second URL.
        """

        async def read_copy(member: Member) -> bytes | None:
            request = Request("GET", f"/v1/blobs/{BlobKind.UPDATE}/{update_id}", max_size=MAX_RESPONSE_SIZE)
            request.server_fingerprints = member.fingerprints
            for url in sorted(self.replicas.urls, key=lambda url: url != member.url):
                with contextlib.suppress(IntegrityError, RefusalError, UnavailableError):
                    data = await self._transport.send_request(url, request, self.replicas.get_abort_timeout())
                    verify_blob(BlobKind.UPDATE, update_id, data)
                    return data
            return None

        roster, _ = await self.get_roster()
        return await asyncio.gather(*map(read_copy, roster.select_members(Role.REPLICA).values()))

    async def get_snapshot(
        self, version: int, check_origin: Callable[[ModelStatement], Awaitable[None]] | None = None
    ) -> Snapshot:
        """Return a certified snapshot up to `version`. A replica chooses it, so `version` may not derive from it.

        If `check_origin` raises IntegrityError, the next replica is asked.
        """
        path = f"/v1/snapshots/{version}?needs_quorum=true"

        async def attempt(url: str, _: float) -> Snapshot:
            response = decode_json(await self._read_path(url, path), CertifiedSnapshot)
            statement = await self._trust.verify_statement(response.statement, ModelStatement, url)
            snapshot = response.snapshot
            if (statement.version, statement.model_hash) != (snapshot.version, snapshot.model_hash):
                raise IntegrityError(f"the certificate is not that of the snapshot of version {snapshot.version}")
            if snapshot.version > version:
                raise IntegrityError(f"the snapshot has version {snapshot.version}, expected at most {version}")
            if check_origin is not None:
                with exclude_from_race():
                    await check_origin(statement)
            return snapshot

        return await self.replicas.call_any(attempt, self.timeout)

    async def certify_model(self, manifest: Manifest, model_hash: str) -> ModelCertificate:
        """Return a quorum's statement that the version of `manifest` has the parameters with `model_hash`."""
        epoch, manifest_hash = (await self.poll_head()).head.epoch, compute_hash(encode_object(manifest))
        statement = ModelStatement(epoch, manifest.genesis_hash, manifest.version, manifest_hash, model_hash)
        request = Request("POST", "/v1/model-certificates", msgspec.json.encode(statement), max_size=MAX_MESSAGE_SIZE)

        async def attempt(url: str, stall_timeout: float) -> ModelCertificate:
            await self._trust.fetch_roster(url)
            signed = decode_json(await self._transport.send_request(url, request, stall_timeout), Signed)
            if await self._trust.verify_statement(signed, ModelStatement, url) != statement:
                raise IntegrityError(f"the certificate is not that of the model of version {manifest.version}")
            if self._trust.signed_roster is None:
                raise UnavailableError("the replica's roster is older than one that this client has seen")
            return ModelCertificate(self._trust.trim_certificate(signed), self._trust.signed_roster)

        return await self.replicas.call_any(attempt, self.timeout)

    async def get_roster(self) -> tuple[Roster, Signed]:
        """Return the roster that a quorum confirms after this call began, and its signed form."""
        return await self.replicas.call_any(lambda url, _: self._trust.fetch_roster(url), self.timeout)

    async def follow_roster(self, roster_hash: str, fetch_blob: FetchBlob | None = None) -> None:
        """Add and remove replicas as the current roster does. `roster_hash` is a poll's hint that it has changed.

        A long-running client calls it after each poll.
        """
        start_time, proof = time.monotonic(), self._trust.last_proof
        is_recent = proof is not None and start_time - proof.start_time < ROSTER_PROOF_SECONDS
        if self.roster is None and proof and is_recent and compute_roster_hash(proof.signed) == roster_hash:
            await self._apply_roster(proof.roster, proof.signed)  # The first poll has needed it.
            self._roster_proof_time = proof.start_time
        if roster_hash != self._roster_hash or start_time - self._roster_proof_time >= ROSTER_PROOF_SECONDS:
            current = await self.replicas.call_any(
                lambda url, _: self._trust.fetch_roster(url, fetch_blob), self.timeout
            )
            await self._apply_roster(*current)
            self._roster_proof_time = start_time

    async def _apply_roster(self, roster: Roster, signed: Signed) -> None:
        if superseded := self._trust.superseded_roster:
            with contextlib.suppress(RefusalError):
                path, body = "/v1/lost-rosters", msgspec.json.encode(superseded)
                await self._call(Request("PUT", path, body, _SLOW_CALL_SECONDS, max_size=MAX_MESSAGE_SIZE))
            self._trust.superseded_roster = None
        self._roster_hash = compute_roster_hash(signed)
        if self.roster is not None and roster.number < min(self.roster.number, self.replica_list.roster_number):
            return
        self.roster = roster
        self.storage.apply_roster(roster)
        self.replace_replica_list(self.replica_list.apply_roster(roster))

    def replace_replica_list(self, replica_list: ReplicaList, saved_roster: Signed | None = None) -> None:
        """`saved_roster` is an earlier process's `signed_roster`."""
        self._replica_list, self._trust.trusted = replica_list, replica_list.trusted_roster
        if saved_roster is not None:
            self._trust.load_roster(saved_roster)
        self.replicas.replace_urls(*replica_list.select_urls(self._configured_urls))

    async def confirm_roster(self) -> None:
        """Follow the rosters that a majority of the replicas name, or all that answer.

        A removed replica can keep serving the last roster that lists it, or obstruct any request. So each roster
        comes from the replica that named it, and takes effect without waiting for the other replicas.
        """
        endpoints = iter(self.replicas.rank_endpoints())

        async def follow_replica(url: str) -> None:
            response = decode_json(await self._read_path(url, "/v1/head"), HeadResponse)
            if response.roster_hash != self._roster_hash:
                await self._apply_roster(*await self._trust.fetch_roster(url))

        async def query_next_replica() -> None:
            for endpoint in endpoints:
                with contextlib.suppress(VolaryError, TimeoutError), exclude_from_race():
                    await asyncio.wait_for(follow_replica(endpoint.url), ROSTER_QUERY_TIMEOUT_SECONDS)
                    return

        await asyncio.gather(*(query_next_replica() for _ in range(len(self.replicas.urls) // 2 + 1)))

    async def put_roster(self, signed: Signed) -> None:
        path = "/v1/roster?allows_update_loss=true" if self.allows_update_loss else "/v1/roster"
        request = Request("PUT", path, msgspec.json.encode(signed), _SLOW_CALL_SECONDS, max_size=MAX_MESSAGE_SIZE)
        if self._trust.trusted is None:
            await self.get_roster()
        if self._trust.trusted is not None and self._trust.trusted.quorum.threshold == 1:
            await self._call(request)  # That replica is the quorum, and one that it adds has not started yet.
        else:
            await self._apply_change(request, lambda state: self._is_roster_ancestor(signed, state.roster_hash))
        self._trust.record_commit(signed)

    def save_roster(self) -> None:
        """Make the member's later clients start from the newest roster that this one knows."""
        self._trust.save_roster()

    async def is_roster_committed(self, signed: Signed) -> bool:
        return await self._is_roster_ancestor(signed, (await self.get_state()).roster_hash)

    async def _is_roster_ancestor(self, signed: Signed, roster_hash: str | None) -> bool:
        """Return whether `signed` is the roster `roster_hash` or precedes it."""
        number, expected_hash = decode_object(signed.body, Roster).number, compute_roster_hash(signed)
        while roster_hash not in (None, expected_hash):
            roster = decode_roster(await self.get_blob(BlobKind.CHAIN, roster_hash or ""))
            roster_hash = roster.parent if roster.number > number else None
        return roster_hash is not None

    async def pin_version(self, version: int) -> None:
        await self._change_pin(version, is_pinned=True)

    async def unpin_version(self, version: int) -> None:
        await self._change_pin(version, is_pinned=False)

    async def _change_pin(self, version: int, is_pinned: bool) -> None:
        """Each attempt signs the successor of the current list, since another admin may have changed that."""

        async def create_request(url: str) -> Request:
            body = None
            try:
                pin_list = (await self._read_fresh_statement(url, "/v1/pins", PinsStatement)).pin_list
                if version and (version in pin_list.pins) != is_pinned:
                    pin_list = pin_list.create_successor(version, is_pinned)
                body = msgspec.json.encode(self._signer.sign(pin_list, self.verifier.chain_id))
            except RefusalError as error:
                if error.reason is not Reason.NOT_FOUND:  # The store is still being upgraded from release 0.8.0.
                    raise
            method = "PUT" if is_pinned else "DELETE"
            return Request(method, f"/v1/pins/{version}", body, _SLOW_CALL_SECONDS, max_size=MAX_MESSAGE_SIZE)

        async def is_applied(state: StateStatement) -> bool:
            return version == 0 or (version in state.pins) == is_pinned

        await self._apply_change(create_request, is_applied)

    async def send_evaluation_report(self, report: Signed) -> EvaluationReceipt:
        """A receipt is one replica's word, so a quorum must confirm each new alarm and the best version beside it."""
        request = Request("POST", "/v1/evaluation", msgspec.json.encode(report), max_size=MAX_MESSAGE_SIZE)
        receipt = await self._call_json(request, EvaluationReceipt)
        if receipt.alarms and (receipt.alarms, receipt.best_version) != self._confirmed_alarms:
            state = await self.get_state()
            alarms = tuple(dict.fromkeys(alarm.kind for alarm in state.evaluation.active_alarms))
            receipt = msgspec.structs.replace(receipt, alarms=alarms, best_version=state.best_version)
        self._confirmed_alarms = receipt.alarms, receipt.best_version
        return receipt

    async def reset_evaluation(self) -> None:
        head_version = (await self.poll_head()).head.version

        async def is_reset(state: StateStatement) -> bool:
            return state.evaluation_reset_version >= head_version

        body = msgspec.json.encode(self._signer.sign(EvaluationReset(head_version), self.verifier.chain_id))
        request = Request("DELETE", "/v1/evaluation", body, _SLOW_CALL_SECONDS, max_size=MAX_MESSAGE_SIZE)
        await self._apply_change(request, is_reset)

    async def get_version_updates(self, version: int) -> VersionUpdates:
        """Return the list as two replicas state it. No hash covers a redacted record."""

        async def attempt(url: str, _: float) -> VersionUpdates:
            body = await self._read_path(url, f"/v1/versions/{version}/updates", MAX_DOCUMENT_SIZE)
            return decode_json(body, VersionUpdates)

        return await self.replicas.call_confirmed(attempt, self.timeout)

    async def get_record_block(self, version: int) -> bytes | None:
        """Return the unverified block with the record of `version`, or None unless the replica has archived it."""
        try:
            return await self._call(Request("GET", f"/v1/versions/{version}/block", max_size=MAX_RESPONSE_SIZE))
        except RefusalError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            return None

    async def get_verification_reports(self) -> VerificationReports:
        """Return the reports and the lost numbers, as a quorum confirms them after this call began."""
        return await self.replicas.call_any(lambda url, _: self._read_reports(url), self.timeout)

    async def get_own_report(self) -> VerificationReports:
        """Return this member's report and the lost numbers, as two replicas state them.

        It needs no certificate, so that an aggregator can be upgraded before the replicas change the rule version.
        """
        member_id, first_versions = self._signer.identity.member_id, list[int]()

        async def attempt(url: str, _: float) -> tuple[Signed | None, VersionRanges]:
            body = await self._read_path(url, "/v1/verifications", MAX_DOCUMENT_SIZE)
            first_versions.append((response := decode_json(body, VerificationReports)).first_retained_version)
            head = decode_json(await self._read_path(url, "/v1/head?after=0"), HeadResponse)
            return response.reports.get(member_id), head.lost_versions

        signed, lost_versions = await self.replicas.call_confirmed(attempt, self.timeout)
        reports = {member_id: signed} if signed else {}
        return VerificationReports(reports, max(1, min(first_versions)), lost_versions=lost_versions)

    async def put_verification_report(self, signed: Signed) -> None:
        """Return once two replicas hold `signed`, or a later report of its signer."""
        body = msgspec.json.encode(signed)
        request = Request("PUT", "/v1/verifications", body, _SLOW_CALL_SECONDS, max_size=MAX_MESSAGE_SIZE)

        async def attempt(url: str, stall_timeout: float) -> None:
            await self._transport.send_request(url, request, stall_timeout)
            number = decode_object(signed.body, VerificationReport).number
            with exclude_from_race():
                saved = (await self.get_own_report()).reports.get(self._signer.identity.member_id)
            if saved != signed and (saved is None or decode_object(saved.body, VerificationReport).number <= number):
                raise UnavailableError(f"the other replicas do not confirm report {number}")

        await self.replicas.call_any(attempt, self.timeout)

    async def request_rollback(self, request: RollbackRequest) -> int:
        """Return the version that will restore `request.version`, as two replicas state it.

        The first one rebuilds that model. For the second, the request is a retry.
        """
        if self.verifier.chain_id is None:  # The signature covers it.
            await self.get_roster()
        approval = RollbackApproval(request.version, request.head_version)
        request = msgspec.structs.replace(request, approval=self._signer.sign(approval, self.verifier.chain_id))
        body = msgspec.json.encode(request)
        message = Request("POST", "/v1/rollbacks", body, 4 * _SLOW_CALL_SECONDS, max_size=MAX_MESSAGE_SIZE)

        async def attempt(url: str, stall_timeout: float) -> int:
            version = decode_json(await self._transport.send_request(url, message, stall_timeout), int)
            if not approval.is_valid_for(version):
                raise IntegrityError(f"a rollback at head_version {request.head_version} cannot be version {version}")
            return version

        return await self.replicas.call_confirmed(attempt, self.timeout, is_write=True)

    async def get_status(self) -> Status:
        """Return the status of a replica that has a quorum and has caught up, if any such replica answers."""
        return (await self._query_status("/v1/status", lambda body: decode_json(body, Status)))[0]

    async def list_statuses(self, timeout: float) -> list[Status]:
        """Return the status of each replica that answers within `timeout`."""
        statuses: dict[str, Status] = {}

        async def read_status(url: str) -> None:
            with contextlib.suppress(VolaryError, TimeoutError), exclude_from_race():
                body = await asyncio.wait_for(self._read_path(url, "/v1/status", MAX_DOCUMENT_SIZE), timeout)
                statuses[get_server_id(url)] = decode_json(body, Status)

        await asyncio.gather(*map(read_status, self.replicas.urls))
        return list(statuses.values())

    async def get_dashboard(self) -> bytes:
        """Return the JSON document behind the dashboard. The replica is chosen as in `get_status`."""
        return (await self._query_status("/v1/dashboard", lambda body: decode_json(body, _StatusDocument).status))[1]

    async def present_witness(self, witness: Witness | None = None) -> None:
        """Send `witness`, by default this client's own. The store halts if it has lost the head or the update."""
        body = encode_witness(self.verifier, witness or self.witness)
        await self._call(Request("POST", "/v1/witness", body, max_size=MAX_MESSAGE_SIZE))

    async def _call(self, request: Request) -> bytes:
        return await self.replicas.call_any(
            lambda url, stall_timeout: self._transport.send_request(url, request, stall_timeout), self.timeout
        )

    async def _read_path(self, url: str, path: str, max_size: int = MAX_MESSAGE_SIZE) -> bytes:
        request = Request("GET", path, max_size=max_size)
        return await self._transport.send_request(url, request, self.replicas.get_abort_timeout())

    async def _read_fresh_statement(self, url: str, path: str, body_type: type[Fresh], min_version: int = 0) -> Fresh:
        query = QuorumQuery(needs_quorum=True, nonce=secrets.token_hex(16), min_version=min_version)
        signed = decode_json(await self._read_path(url, f"{path}?{encode_query(query)}"), Signed)
        statement = await self._trust.verify_statement(signed, body_type, url)
        check_nonce(statement.nonce, query.nonce)
        return statement

    async def _read_state(self, url: str) -> StateStatement:
        return await self._read_fresh_statement(url, "/v1/state", StateStatement)

    async def _read_reports(self, url: str) -> VerificationReports:
        query = QuorumQuery(needs_quorum=True, nonce=secrets.token_hex(16))
        body = await self._read_path(url, f"/v1/verifications?{encode_query(query)}", MAX_DOCUMENT_SIZE)
        if (response := decode_json(body, VerificationReports)).statement is None:
            raise UnavailableError("the reports have no certificate; upgrade the replicas before their clients")
        statement = await self._trust.verify_statement(response.statement, ReportsStatement, url)
        check_nonce(statement.nonce, query.nonce)
        if statement.reports_hash != compute_reports_hash(response.reports):
            raise IntegrityError("the certificate is not that of the verification reports")
        return msgspec.structs.replace(response, lost_versions=statement.lost_versions)

    async def _apply_change(
        self,
        change: Request | Callable[[str], Awaitable[Request]],
        is_applied: Callable[[StateStatement], Awaitable[bool]],
    ) -> None:
        """Send an admin's idempotent `change` to one replica after another, until a quorum confirms its effect."""

        async def attempt(url: str, stall_timeout: float) -> None:
            request = change if isinstance(change, Request) else await change(url)
            await self._transport.send_request(url, request, stall_timeout)
            if not await is_applied(await self._read_state(url)):
                raise UnavailableError(f"a quorum of the replicas does not confirm {request.method} {request.path}")

        await self.replicas.call_any(attempt, self.timeout)

    async def _query_status(self, path: str, decode_status: Callable[[bytes], Status]) -> tuple[Status, bytes]:
        async def attempt(url: str, stall_timeout: float) -> tuple[Status, bytes]:
            body = await self._transport.send_request(
                url, Request("GET", path, wait_seconds=1.0, max_size=MAX_DOCUMENT_SIZE), stall_timeout
            )
            return decode_status(body), body

        return await self.replicas.call_preferred(attempt, lambda result: _rank_status(result[0]), self.timeout)

    async def _call_json(self, request: Request, response_type: type[T]) -> T:
        async def attempt(url: str, stall_timeout: float) -> T:
            return decode_json(await self._transport.send_request(url, request, stall_timeout), response_type)

        return await self.replicas.call_any(attempt, self.timeout)

    async def _read_manifest_page(
        self, url: str, stall_timeout: float, first: int, last: int, parent_hash: str | None
    ) -> list[bytes]:
        path = f"/v1/manifests?first={first}&last={last}&is_compressed=true"
        request = Request("GET", path, max_size=MAX_RESPONSE_SIZE)
        page = decode_manifest_page(await self._transport.send_request(url, request, stall_timeout), last - first + 1)
        if not 0 < len(page) <= last - first + 1:
            raise RefusalError(Reason.NOT_FOUND, f"received {len(page)} manifests for versions {first} to {last}")
        version, expected_parent = first, parent_hash
        for encoded in page:
            manifest = decode_object(encoded, Manifest)
            if (
                version > last
                or not manifest.can_have_number(version)
                or expected_parent not in (None, manifest.parent)
            ):
                raise IntegrityError(f"manifest of version {version} does not continue the chain")
            version, expected_parent = manifest.version + 1, compute_hash(encoded)
        return page

    async def _present_witness_if_due(self, url: str, stall_timeout: float) -> None:
        """Present the witness before the first poll or submit, and before the first one after any failure."""
        self._expiry.check_expiry()
        if (failure_count := self.replicas.failure_count) != self._witnessed_failure_count:
            await self._send_witness(url, stall_timeout)
            self._witnessed_failure_count = failure_count

    async def _send_witness(self, url: str, stall_timeout: float) -> None:
        if self.witness.head or self.witness.acknowledgement:
            body = encode_witness(self.verifier, self.witness)
            request = Request("POST", "/v1/witness", body, max_size=MAX_MESSAGE_SIZE)
            await self._transport.send_request(url, request, stall_timeout)

    async def _report_fork(self, url: str, stall_timeout: float) -> None:
        try:
            await self._send_witness(url, stall_timeout)
        except RefusalError as error:
            if error.reason is not Reason.HALTED:
                raise

    async def _accept_acknowledgement(self, body: bytes, header: UpdateHeader, url: str) -> Acknowledgement:
        signed = decode_json(body, Signed)
        acknowledgement = await self._trust.verify_statement(signed, Acknowledgement, url)
        fields = compute_update_id(header), header.trainer, header.sequence, header.base_version
        if acknowledgement != (expected := Acknowledgement(acknowledgement.epoch, *fields)):
            raise IntegrityError(f"received {acknowledgement}, expected {expected}")
        self.witness = msgspec.structs.replace(self.witness, acknowledgement=self._trust.trim_certificate(signed))
        return acknowledgement

    def _accept_head(self, verified: VerifiedHead) -> VerifiedHead:
        if (seen := self._head) is not None:
            check_successor(seen, verified.head, verified.manifest)
        self._head = verified.head
        self.storage.record_head(verified.head.version, verified.response)
        self.witness = Witness(verified.response.head, self.witness.acknowledgement, verified.response.manifest)
        return verified


def _rank_status(status: Status) -> float:
    return 0.0 if status.is_current else abs(status.age_seconds or math.inf)
