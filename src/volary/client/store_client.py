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
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from typing import NoReturn, Self, TypeVar
from urllib.parse import quote

import msgspec

from volary.client.failover import ReplicaSet
from volary.client.heads import (
    ForkError,
    VerifiedHead,
    check_nonce,
    check_successor,
    check_update_id,
    verify_head_response,
)
from volary.client.replica_list import ReplicaList, check_replica_url
from volary.client.responses import decode_json, decode_manifest_page, encode_query
from volary.client.roster_trust import FetchBlob, RosterTrust
from volary.client.storage_nodes import Admissions, StorageEndpoints
from volary.client.transport import MIN_RESUMABLE_SIZE, Request, Transport
from volary.client.upload_path import UploadPath
from volary.codec.snapshot import decompress_chunk
from volary.configuration import ClientConfig
from volary.identity.certificates import REPLICA_DNS_NAME, STORAGE_DNS_NAME
from volary.identity.expiry import ExpiryMonitor
from volary.identity.roster import compute_roster_hash
from volary.identity.signatures import Signer, Verifier
from volary.identity.tls import create_client_context
from volary.protocol.attribution import VersionUpdates
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.chain import Manifest, Snapshot
from volary.protocol.encoding import Buffer, compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError, VolaryError
from volary.protocol.evaluation import EvaluationReceipt, EvaluationReset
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
    StateStatement,
)
from volary.protocol.storage import ADMISSION_HOLD_SECONDS, REGISTRATIONS_PATH, Registration, RegistrationResult
from volary.protocol.update import UpdateHeader, UpdateStatement, compute_update_id
from volary.protocol.verification import VerificationReports
from volary.retry import SYSTEM_RANDOM

T = TypeVar("T")
Fresh = TypeVar("Fresh", OutcomeStatement, StateStatement)

POLL_SECONDS = 5.0
"""A paused replica hides a new head for this long plus the stall timeout."""
ROSTER_QUERY_TIMEOUT_SECONDS = 120.0
"""Ends a response that trickles. The slowest link carries the largest consortium's roster in less."""
FRESHNESS_INTERVAL_SECONDS = 60.0
"""A poll then needs a quorum's proof that its head and outcome are current, so no replica can hide news for longer."""

_SLOW_CALL_SECONDS = 5.0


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
        self.replicas = ReplicaSet(self._configured_urls)
        self.storage = StorageEndpoints()
        self.roster: Roster | None = None
        self._roster_hash: str | None = None
        self._context = create_client_context(config.credentials)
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
        self._trust = RosterTrust(
            self.verifier, self._read_path, lambda: self.replicas.urls, config.credentials.certificate
        )
        self._replica_list = ReplicaList()
        self._cached_manifest = b""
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
        return Transport(self._context, server_name, may_use_proxy=True, get_chain_id=lambda: self.verifier.chain_id)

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
            request = Request("PUT", f"/v1/updates/{update_id}?{encode_query(query)}", memoryview(payload)[offset:])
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
            request = Request("POST", "/v1/warm-up", bytes(padding_size), _SLOW_CALL_SECONDS if padding_size else 0.0)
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
        request = Request("POST", REGISTRATIONS_PATH, encode_object(registrations), wait_seconds=1.0)

        async def attempt(url: str, stall_timeout: float) -> list[RegistrationResult]:
            body = await self._transport.send_request(url, request, stall_timeout)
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
            request = Request("GET", f"/v1/head?{encode_query(query)}", wait_seconds=query.timeout)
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

    async def get_manifests(self, first: int, last: int) -> list[bytes]:
        """Return the encoded manifests of versions `first` to `last`, each verified to be the parent of the next.

        A number that a restore has skipped has none.
        """
        return [encoded async for page in self.iterate_manifests(first, last) for encoded in page]

    async def iterate_manifests(
        self, first: int, last: int, page_size: int = MAX_MANIFESTS_PER_REQUEST
    ) -> AsyncIterator[list[bytes]]:
        """Like `get_manifests`, in pages that are not empty."""
        parent_hash = None
        while first <= last:
            page = await self._get_manifest_page(first, min(last, first + page_size - 1), parent_hash)
            first, parent_hash = decode_object(page[-1], Manifest).version + 1, compute_hash(page[-1])
            if page := page if first <= last + 1 else page[:-1]:
                yield page

    async def get_blob(self, kind: BlobKind, name: str, received: bytearray | None = None) -> bytes:
        """Download and verify a blob. `received` holds the bytes transferred, so that a later call resumes."""
        partial = bytearray() if received is None else received
        is_compressed = kind is BlobKind.CHUNK
        query = "?is_compressed=true" if is_compressed else ""
        request = Request("GET", f"/v1/blobs/{kind}/{quote(name, safe='')}{query}", received=partial)

        async def attempt(url: str, stall_timeout: float, transport: Transport | None = None) -> bytes:
            try:
                data = await (transport or self._transport).send_request(url, request, stall_timeout)
                if is_compressed:
                    data = decompress_chunk(data)
                verify_blob(kind, name, data)
            except (IntegrityError, RefusalError) as error:
                if isinstance(error, IntegrityError) or error.reason is Reason.BAD_REQUEST:
                    partial.clear()
                raise
            return data

        if kind in (BlobKind.DELTA, BlobKind.CHUNK) and self._signer.identity.role is not Role.STORAGE:
            storage_attempt = functools.partial(attempt, transport=self._storage_transport)
            if (data := await self.storage.call_any(storage_attempt, self.timeout, partial.__len__)) is not None:
                return data
        # Payloads arrive faster than one replica's `download_bytes_per_second`, so every replica serves a share.
        rotation = next(self._payload_indices) if kind is BlobKind.UPDATE else 0
        return await self.replicas.call_any(attempt, self.timeout, partial.__len__, rotation=rotation)

    async def get_update_copies(self, update_id: str) -> list[bytes | None]:
        """Return each replica's envelope, or None if it answers with none. Copies can differ in their signature.

        A replica is identified by its certificate, since a forwarder gives it a second URL.
        """

        async def read_copy(member: Member) -> bytes | None:
            request = Request("GET", f"/v1/blobs/{BlobKind.UPDATE}/{update_id}")
            request.server_fingerprints = member.fingerprints
            for url in sorted(self.replicas.urls, key=lambda url: url != member.url):
                with contextlib.suppress(IntegrityError, RefusalError, UnavailableError):
                    data = await self._transport.send_request(url, request, self.replicas.get_abort_timeout())
                    verify_blob(BlobKind.UPDATE, update_id, data)
                    return data
            return None

        roster, _ = await self.get_roster()
        return await asyncio.gather(*map(read_copy, roster.select_members(Role.REPLICA).values()))

    async def get_snapshot(self, version: int) -> Snapshot:
        """Return the newest snapshot from which `version` can be rebuilt."""
        path = f"/v1/snapshots/{version}?needs_quorum=true"

        async def attempt(url: str, _: float) -> Snapshot:
            response = decode_json(await self._read_path(url, path), CertifiedSnapshot)
            statement = await self._trust.verify_statement(response.statement, ModelStatement, url)
            snapshot = response.snapshot
            if (statement.version, statement.model_hash) != (snapshot.version, snapshot.model_hash):
                raise IntegrityError(f"the certificate is not that of the snapshot of version {snapshot.version}")
            if snapshot.version > version:
                raise IntegrityError(f"the snapshot has version {snapshot.version}, expected at most {version}")
            return snapshot

        return await self.replicas.call_any(attempt, self.timeout)

    async def certify_model(self, manifest: Manifest, model_hash: str) -> ModelCertificate:
        """Return a quorum's statement that the version of `manifest` has the parameters with `model_hash`."""
        epoch, manifest_hash = (await self.poll_head()).head.epoch, compute_hash(encode_object(manifest))
        statement = ModelStatement(epoch, manifest.genesis_hash, manifest.version, manifest_hash, model_hash)
        request = Request("POST", "/v1/model-certificates", msgspec.json.encode(statement))

        async def attempt(url: str, stall_timeout: float) -> ModelCertificate:
            await self._trust.fetch_roster(url)
            signed = decode_json(await self._transport.send_request(url, request, stall_timeout), Signed)
            if await self._trust.verify_statement(signed, ModelStatement, url) != statement:
                raise IntegrityError(f"the certificate is not that of the model of version {manifest.version}")
            if self._trust.signed_roster is None:
                raise UnavailableError("the replica's roster is older than one that this client has seen")
            return ModelCertificate(signed, self._trust.signed_roster)

        return await self.replicas.call_any(attempt, self.timeout)

    async def get_roster(self) -> tuple[Roster, Signed]:
        """Return one replica's roster, verified to be signed by an admin, and its signed form.

        It needs no quorum certificate, so that an admin can remove a new replica that never started.
        """
        return await self.replicas.call_any(lambda url, _: self._trust.fetch_roster(url), self.timeout)

    async def follow_roster(self, roster_hash: str, fetch_blob: FetchBlob | None = None) -> None:
        """Add and remove replicas as the roster `roster_hash` does. A long-running client calls it after each poll."""
        if roster_hash == self._roster_hash:
            return
        fetch_blob, signed = fetch_blob or self.get_blob, self._trust.signed_roster
        if signed is None or compute_roster_hash(signed) != roster_hash:
            signed = decode_object(await fetch_blob(BlobKind.CHAIN, roster_hash), Signed)
        roster = await self._trust.adopt_roster(signed, fetch_blob)
        if superseded := self._trust.superseded_roster:
            with contextlib.suppress(RefusalError):
                await self._call(
                    Request("PUT", "/v1/lost-rosters", msgspec.json.encode(superseded), _SLOW_CALL_SECONDS)
                )
            self._trust.superseded_roster = None
        self._roster_hash = roster_hash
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
            await self.follow_roster(response.roster_hash, self._trust.create_blob_reader(url))

        async def query_next_replica() -> None:
            for endpoint in endpoints:
                with contextlib.suppress(VolaryError, TimeoutError):
                    await asyncio.wait_for(follow_replica(endpoint.url), ROSTER_QUERY_TIMEOUT_SECONDS)
                    return

        await asyncio.gather(*(query_next_replica() for _ in range(len(self.replicas.urls) // 2 + 1)))

    async def put_roster(self, signed: Signed) -> None:
        path = "/v1/roster?allows_update_loss=true" if self.allows_update_loss else "/v1/roster"
        request = Request("PUT", path, msgspec.json.encode(signed), _SLOW_CALL_SECONDS)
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
        async def is_pinned(state: StateStatement) -> bool:
            return version in (0, *state.pins)

        await self._apply_change(Request("PUT", f"/v1/pins/{version}", wait_seconds=_SLOW_CALL_SECONDS), is_pinned)

    async def unpin_version(self, version: int) -> None:
        async def is_unpinned(state: StateStatement) -> bool:
            return version not in state.pins

        await self._apply_change(Request("DELETE", f"/v1/pins/{version}"), is_unpinned)

    async def send_evaluation_report(self, report: Signed) -> EvaluationReceipt:
        return await self._call_json(Request("POST", "/v1/evaluation", msgspec.json.encode(report)), EvaluationReceipt)

    async def reset_evaluation(self) -> None:
        head_version = (await self.poll_head()).head.version

        async def is_reset(state: StateStatement) -> bool:
            return state.evaluation_reset_version >= head_version

        body = msgspec.json.encode(self._signer.sign(EvaluationReset(head_version), self.verifier.chain_id))
        await self._apply_change(Request("DELETE", "/v1/evaluation", body, _SLOW_CALL_SECONDS), is_reset)

    async def get_version_updates(self, version: int) -> VersionUpdates:
        return await self._call_json(Request("GET", f"/v1/versions/{version}/updates"), VersionUpdates)

    async def get_record_block(self, version: int) -> bytes | None:
        """Return the unverified block with the record of `version`, or None unless the replica has archived it."""
        try:
            return await self._call(Request("GET", f"/v1/versions/{version}/block"))
        except RefusalError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            return None

    async def get_verification_reports(self) -> VerificationReports:
        return await self._call_json(Request("GET", "/v1/verifications"), VerificationReports)

    async def put_verification_report(self, signed: Signed) -> None:
        await self._call(Request("PUT", "/v1/verifications", msgspec.json.encode(signed), _SLOW_CALL_SECONDS))

    async def request_rollback(self, request: RollbackRequest) -> int:
        """Return the version that will restore `request.version`. The replica first rebuilds that model."""
        body = msgspec.json.encode(request)
        return await self._call_json(Request("POST", "/v1/rollbacks", body, 4 * _SLOW_CALL_SECONDS), int)

    async def get_status(self) -> Status:
        """Return the status of a replica that has a quorum and has caught up, if any such replica answers."""
        return (await self._query_status("/v1/status", lambda body: decode_json(body, Status)))[0]

    async def get_dashboard(self) -> bytes:
        """Return the JSON document behind the dashboard. The replica is chosen as in `get_status`."""
        return (await self._query_status("/v1/dashboard", lambda body: decode_json(body, _StatusDocument).status))[1]

    async def present_witness(self, witness: Witness | None = None) -> None:
        """Send `witness`, by default this client's own. The store halts if it has lost the head or the update."""
        await self._call(Request("POST", "/v1/witness", msgspec.json.encode(witness or self.witness)))

    async def _call(self, request: Request) -> bytes:
        return await self.replicas.call_any(
            lambda url, stall_timeout: self._transport.send_request(url, request, stall_timeout), self.timeout
        )

    async def _read_path(self, url: str, path: str) -> bytes:
        return await self._transport.send_request(url, Request("GET", path), self.replicas.get_abort_timeout())

    async def _read_fresh_statement(self, url: str, path: str, body_type: type[Fresh], min_version: int = 0) -> Fresh:
        query = QuorumQuery(needs_quorum=True, nonce=secrets.token_hex(16), min_version=min_version)
        signed = decode_json(await self._read_path(url, f"{path}?{encode_query(query)}"), Signed)
        statement = await self._trust.verify_statement(signed, body_type, url)
        check_nonce(statement.nonce, query.nonce)
        return statement

    async def _read_state(self, url: str) -> StateStatement:
        return await self._read_fresh_statement(url, "/v1/state", StateStatement)

    async def _apply_change(self, request: Request, is_applied: Callable[[StateStatement], Awaitable[bool]]) -> None:
        """Send an admin's idempotent `request` to one replica after another, until a quorum confirms its effect."""

        async def attempt(url: str, stall_timeout: float) -> None:
            await self._transport.send_request(url, request, stall_timeout)
            if not await is_applied(await self._read_state(url)):
                raise UnavailableError(f"a quorum of the replicas does not confirm {request.method} {request.path}")

        await self.replicas.call_any(attempt, self.timeout)

    async def _query_status(self, path: str, decode_status: Callable[[bytes], Status]) -> tuple[Status, bytes]:
        async def attempt(url: str, stall_timeout: float) -> tuple[Status, bytes]:
            body = await self._transport.send_request(url, Request("GET", path, wait_seconds=1.0), stall_timeout)
            return decode_status(body), body

        return await self.replicas.call_preferred(attempt, lambda result: _rank_status(result[0]), self.timeout)

    async def _call_json(self, request: Request, response_type: type[T]) -> T:
        return decode_json(await self._call(request), response_type)

    async def _get_manifest_page(self, first: int, last: int, parent_hash: str | None) -> list[bytes]:
        request = Request("GET", f"/v1/manifests?first={first}&last={last}&is_compressed=true")

        async def attempt(url: str, stall_timeout: float) -> list[bytes]:
            page = decode_manifest_page(await self._transport.send_request(url, request, stall_timeout))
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

        return await self.replicas.call_any(attempt, self.timeout)

    async def _present_witness_if_due(self, url: str, stall_timeout: float) -> None:
        """Present the witness before the first poll or submit, and before the first one after any failure."""
        self._expiry.check_expiry()
        if (failure_count := self.replicas.failure_count) != self._witnessed_failure_count:
            await self._send_witness(url, stall_timeout)
            self._witnessed_failure_count = failure_count

    async def _send_witness(self, url: str, stall_timeout: float) -> None:
        if self.witness.head or self.witness.acknowledgement:
            request = Request("POST", "/v1/witness", msgspec.json.encode(self.witness))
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
        self.witness = msgspec.structs.replace(self.witness, acknowledgement=signed)
        return acknowledgement

    def _accept_head(self, verified: VerifiedHead) -> VerifiedHead:
        if (seen := self._head) is not None:
            check_successor(seen, verified.head, verified.manifest)
        self._head = verified.head
        self.storage.record_head(verified.head.version, verified.response)
        self.witness = Witness(verified.response.head, self.witness.acknowledgement, verified.response.manifest)
        return verified


def _rank_status(status: Status) -> float:
    return 0.0 if status.is_current else status.age_seconds or math.inf
