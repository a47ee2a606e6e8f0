"""The store's HTTP API with failover. Every signature and hash is verified, and heads never go backwards."""

import asyncio
import contextlib
import itertools
import math
import secrets
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from typing import NoReturn, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec

from volary.client.failover import ReplicaSet
from volary.client.liveness import LivenessCheck
from volary.client.proxied_upload import ProxiedUpload
from volary.client.replica_list import ReplicaList
from volary.client.transport import MAX_RESPONSE_SIZE, MIN_RESUMABLE_SIZE, Request, Transport
from volary.client.upload_path import UploadPath
from volary.codec.snapshot import decompress_chunk
from volary.configuration import ClientConfig
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.expiry import ExpiryMonitor
from volary.identity.malleability import list_issued_fingerprints
from volary.identity.roster import parse_url
from volary.identity.signatures import Verifier
from volary.identity.tls import create_client_context
from volary.protocol.attribution import VersionUpdates
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.chain import Manifest, Snapshot
from volary.protocol.encoding import Buffer, compute_hash, decode_object
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError, UnavailableError, VolaryError
from volary.protocol.evaluation import EvaluationReceipt
from volary.protocol.messages import (
    MAX_MANIFESTS_PER_REQUEST,
    RESTORED_ROSTER_PATH,
    Acknowledgement,
    Head,
    HeadQuery,
    HeadResponse,
    Loss,
    Outcome,
    Proposal,
    RecoveryRequest,
    RollbackRequest,
    SealedBuffer,
    Status,
    SubmitQuery,
    UploadProgress,
    Witness,
)
from volary.protocol.roster import Role, Roster, Signed
from volary.protocol.update import UpdateHeader, compute_update_id
from volary.protocol.verification import VerificationReports

T = TypeVar("T")

POLL_SECONDS = 5.0
"""A paused replica hides a new head for this long plus the stall timeout."""
ROSTER_QUERY_TIMEOUT_SECONDS = 120.0
"""Ends a response that trickles. The slowest link carries the largest consortium's roster in less."""

_SLOW_CALL_SECONDS = 5.0
_REPLICA_HEAD_TIMEOUT_SECONDS = 2.0


class ForkError(IntegrityError):
    """Two signed heads of one epoch are not on one chain."""


class VerifiedHead(msgspec.Struct, frozen=True):
    """A poll's response, with its head and manifest decoded and verified."""

    head: Head
    manifest: Manifest
    response: HeadResponse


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
        self._configured_urls = set(map(_check_replica_url, config.replica_urls))
        self.replicas = ReplicaSet(self._configured_urls)
        self.roster: Roster | None = None
        self._roster_hash: str | None = None
        self._context = create_client_context(config.credentials)
        self._expiry = ExpiryMonitor(config.credentials.certificate)
        self._witnessed_failure_count = -1
        self._payload_indices = itertools.count()
        self._upload_path: UploadPath | None = None
        self.replica_list = ReplicaList()
        self.encode_report: Callable[[], str] = str
        """Returns the `HeadQuery.report` of each poll."""
        self._cached_manifest = self._cached_certificate = b""
        self._head = self._verify_signed(self.witness.head, Head) if self.witness.head else None

    async def __aenter__(self) -> Self:
        self._transport = self._create_transport()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._transport.aclose()

    def _create_transport(self) -> Transport:
        return Transport(
            self._context, REPLICA_DNS_NAME, may_use_proxy=True, get_chain_id=lambda: self.verifier.chain_id
        )

    async def maintain_upload_path(self) -> NoReturn:
        """Until cancelled, keep a connection ready for `submit_update`. It saves round trips with large updates."""
        transport = self._create_transport()
        self._upload_path = UploadPath(transport, self.replicas)
        try:
            await self._upload_path.maintain_connection()
        finally:
            self._upload_path = None
            await transport.aclose()

    def set_slow_link(self, is_slow: bool) -> None:
        """For a trainer. Other clients send no probes, which would add to the load of an overloaded store."""

        async def probe_replica(url: str) -> None:
            with contextlib.suppress(RefusalError):
                request = Request("POST", "/v1/warm-up", b"")
                await self._transport.send_request(url, request, self.replicas.get_stall_timeout())

        self.replicas.liveness_check = LivenessCheck(probe_replica) if is_slow else None

    async def submit_update(self, header: UpdateHeader, payload: Buffer, is_retry: bool = False) -> Acknowledgement:
        """Upload an update; its signed acknowledgement is then `witness.acknowledgement`. Idempotent.

        A retry first asks how much the replica holds, and sends only the rest.
        """
        update_id, size = compute_update_id(header), len(payload)
        attempt_numbers, held_size = itertools.count(int(is_retry)), 0
        proxied_upload = ProxiedUpload(self.replicas, self._transport, size)

        async def upload(url: str, stall_timeout: float, offset: int) -> bytes:
            query = SubmitQuery(
                header.sequence,
                header.base_version,
                header.payload_hash,
                size,
                offset,
                header.nonce,
                header.rebased_version,
            )
            request = Request("PUT", f"/v1/updates/{update_id}?{_encode_query(query)}", memoryview(payload)[offset:])
            request.server_fingerprints = self.replica_list.fingerprints
            request.progress_path = f"/v1/uploads/{update_id}" if size - offset >= MIN_RESUMABLE_SIZE else None
            request.on_progress = lambda body: proxied_upload.record_offset(
                url, _decode_json(body, UploadProgress).offset
            )
            return await (self._upload_path or self._transport).send_request(url, request, stall_timeout)

        async def attempt(url: str, stall_timeout: float) -> Acknowledgement:
            nonlocal held_size
            offset = size if next(attempt_numbers) and size >= MIN_RESUMABLE_SIZE else 0
            await self._present_witness_if_due(url, stall_timeout)
            for _ in range(3):
                try:
                    return self._accept_acknowledgement(await upload(url, stall_timeout, offset), update_id)
                except RefusalError as error:
                    if error.reason is not Reason.OFFSET_MISMATCH:
                        raise
                    offset = error.expected or 0
                    held_size = max(held_size, offset)
            raise UnavailableError(f"upload offset of update {update_id} keeps changing")

        return await proxied_upload.run_upload(
            lambda: self.replicas.call_any(attempt, self.timeout, lambda: held_size, is_urgent=True)
        )

    async def get_outcome(self, update_id: str) -> Outcome:
        return await self._call_json(Request("GET", f"/v1/updates/{quote(update_id, safe='')}"), Outcome)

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
            manifest, certificate = self._cached_manifest, self._cached_certificate
            hashes = compute_hash(manifest), compute_hash(certificate)
            wait_seconds = 0.0 if next(attempt_numbers) else timeout
            query = HeadQuery(after, wait_seconds, is_starving, update_id, *hashes, report=self.encode_report())
            request = Request("GET", f"/v1/head?{_encode_query(query)}", wait_seconds=query.timeout)
            request.server_fingerprints = server_fingerprints
            await self._present_witness_if_due(url, stall_timeout)
            body = await self._transport.send_request(url, request, stall_timeout)
            response = _restore_cached_fields(_decode_json(body, HeadResponse), manifest, certificate)
            self._cached_manifest, self._cached_certificate = response.manifest, response.head.certificate
            try:
                return self._accept_head(response)
            except ForkError as error:
                await self._report_fork(url, stall_timeout)
                return error
            except UnavailableError:
                await self._send_witness(url, stall_timeout)
                raise

        result = await self.replicas.call_any(attempt, self.timeout)
        if isinstance(result, ForkError):
            raise result
        return result

    async def fetch_replica_heads(self, roster: Roster, min_version: int) -> list[Signed]:
        """Return the head of each replica of `roster` that answers in time, having waited briefly for `min_version`."""
        replicas = roster.select_members(Role.REPLICA).values()
        query = HeadQuery(min_version - 1, _REPLICA_HEAD_TIMEOUT_SECONDS / 2)
        heads: list[Signed] = []

        async def fetch_head(url: str) -> None:
            request = Request("GET", f"/v1/head?{_encode_query(query)}", wait_seconds=query.timeout)
            request.server_fingerprints = [fingerprint for member in replicas for fingerprint in member.fingerprints]
            with contextlib.suppress(VolaryError, TimeoutError):
                async with asyncio.timeout(_REPLICA_HEAD_TIMEOUT_SECONDS):
                    body = await self._transport.send_request(url, request, self.replicas.get_stall_timeout())
                signed = _decode_json(body, HeadResponse).head
                self._verify_signed(signed, Head)
                heads.append(signed)

        urls = {*self.replicas.urls, *(member.url for member in replicas if member.url)}
        await asyncio.gather(*map(fetch_head, urls))
        return heads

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

        async def attempt(url: str, stall_timeout: float) -> bytes:
            try:
                data = await self._transport.send_request(url, request, stall_timeout)
                if is_compressed:
                    data = decompress_chunk(data)
                verify_blob(kind, name, data)
            except (IntegrityError, RefusalError) as error:
                if isinstance(error, IntegrityError) or error.reason is Reason.BAD_REQUEST:
                    partial.clear()
                raise
            return data

        # Payloads arrive faster than one replica's `download_bytes_per_second`, so every replica serves a share.
        rotation = next(self._payload_indices) if kind is BlobKind.UPDATE else 0
        return await self.replicas.call_any(attempt, self.timeout, partial.__len__, rotation=rotation)

    async def get_snapshot(self, version: int, is_withdrawn: bool = False) -> Snapshot:
        """Return the newest snapshot from which `version` can be rebuilt."""
        query = "?is_withdrawn=true" if is_withdrawn else ""
        return await self._call_json(Request("GET", f"/v1/snapshots/{version}{query}"), Snapshot)

    async def get_roster(self) -> tuple[Roster, Signed]:
        """Return the current roster, verified to be signed by an admin, and its signed form."""
        signed = await self._call_json(Request("GET", "/v1/roster"), Signed)
        return self.verifier.verify(signed, Roster, Role.ADMIN)[0], signed

    async def follow_roster(
        self, roster_hash: str, fetch_blob: Callable[[BlobKind, str], Awaitable[bytes]] | None = None
    ) -> None:
        """Add and remove replicas as the roster `roster_hash` does. A long-running client calls it after each poll."""
        if roster_hash == self._roster_hash:
            return
        signed = decode_object(await (fetch_blob or self.get_blob)(BlobKind.CHAIN, roster_hash), Signed)
        roster = self.verifier.verify(signed, Roster, Role.ADMIN)[0]
        self._roster_hash = roster_hash
        if self.roster is not None and roster.number < min(self.roster.number, self.replica_list.roster_number):
            return
        self.roster = roster
        self.replace_replica_list(self.replica_list.apply_roster(roster))

    def replace_replica_list(self, replica_list: ReplicaList) -> None:
        self.replica_list = replica_list
        self.replicas.replace_urls(*replica_list.select_urls(self._configured_urls))

    async def confirm_roster(self) -> None:
        """Follow the rosters that a majority of the replicas name, or all that answer.

        A removed replica can keep serving the last roster that lists it, or obstruct any request. So each roster
        comes from the replica that named it, and takes effect without waiting for the other replicas.
        """
        endpoints = iter(self.replicas.rank_endpoints())

        async def follow_replica(url: str) -> None:
            async def read_path(path: str) -> bytes:
                return await self._transport.send_request(url, Request("GET", path), self.replicas.get_stall_timeout())

            async def fetch_blob(kind: BlobKind, name: str) -> bytes:
                verify_blob(kind, name, data := await read_path(f"/v1/blobs/{kind}/{quote(name, safe='')}"))
                return data

            await self.follow_roster(_decode_json(await read_path("/v1/head"), HeadResponse).roster_hash, fetch_blob)

        async def query_next_replica() -> None:
            for endpoint in endpoints:
                with contextlib.suppress(VolaryError, TimeoutError):
                    await asyncio.wait_for(follow_replica(endpoint.url), ROSTER_QUERY_TIMEOUT_SECONDS)
                    return

        await asyncio.gather(*(query_next_replica() for _ in range(len(self.replicas.urls) // 2 + 1)))

    async def put_roster(self, signed: Signed) -> None:
        await self._call(Request("PUT", "/v1/roster", msgspec.json.encode(signed), _SLOW_CALL_SECONDS))

    async def pin_version(self, version: int) -> None:
        await self._call(Request("PUT", f"/v1/pins/{version}", wait_seconds=_SLOW_CALL_SECONDS))

    async def unpin_version(self, version: int) -> None:
        await self._call(Request("DELETE", f"/v1/pins/{version}"))

    async def send_evaluation_report(self, report: Signed) -> EvaluationReceipt:
        return await self._call_json(Request("POST", "/v1/evaluation", msgspec.json.encode(report)), EvaluationReceipt)

    async def reset_evaluation(self) -> None:
        await self._call(Request("DELETE", "/v1/evaluation"))

    async def request_seal(self) -> SealedBuffer:
        return await self._call_json(Request("POST", "/v1/seal"), SealedBuffer)

    async def propose_version(self, proposal: Proposal) -> None:
        await self._call(Request("POST", "/v1/proposals", msgspec.json.encode(proposal), _SLOW_CALL_SECONDS))

    async def get_version_updates(self, version: int) -> VersionUpdates:
        return await self._call_json(Request("GET", f"/v1/versions/{version}/updates"), VersionUpdates)

    async def get_verification_reports(self) -> VerificationReports:
        return await self._call_json(Request("GET", "/v1/verifications"), VerificationReports)

    async def put_verification_report(self, signed: Signed) -> None:
        await self._call(Request("PUT", "/v1/verifications", msgspec.json.encode(signed), _SLOW_CALL_SECONDS))

    async def request_rollback(self, request: RollbackRequest) -> int:
        """Return the version that will restore `request.version`. The replica first rebuilds that model."""
        body = msgspec.json.encode(request)
        return await self._call_json(Request("POST", "/v1/rollbacks", body, 4 * _SLOW_CALL_SECONDS), int)

    async def recover_store(self) -> Loss | None:
        """Raise RefusalError `bad_request` if the store is not halted. A replica of release 0.6.0 returns None."""
        body = msgspec.json.encode(RecoveryRequest(secrets.token_hex(16)))
        response = await self._call(Request("POST", "/v1/recover", body, _SLOW_CALL_SECONDS))
        return _decode_json(response, Loss) if response else None

    async def restore_roster(self, signed: Signed) -> None:
        """Like `put_roster`, for a lost roster: the store may be halted, and may lack this admin's certificate."""
        await self._call(Request("PUT", RESTORED_ROSTER_PATH, msgspec.json.encode(signed), _SLOW_CALL_SECONDS))

    async def get_status(self) -> Status:
        """Return the status of a replica that has a quorum and has caught up, if any such replica answers."""
        return (await self._query_status("/v1/status", lambda body: _decode_json(body, Status)))[0]

    async def get_dashboard(self) -> bytes:
        """Return the JSON document behind the dashboard. The replica is chosen as in `get_status`."""
        return (await self._query_status("/v1/dashboard", _decode_dashboard_status))[1]

    async def present_witness(self, witness: Witness | None = None) -> None:
        """Send `witness`, by default this client's own. The store halts if it has lost the head or the update."""
        await self._call(Request("POST", "/v1/witness", msgspec.json.encode(witness or self.witness)))

    async def _call(self, request: Request) -> bytes:
        return await self.replicas.call_any(
            lambda url, stall_timeout: self._transport.send_request(url, request, stall_timeout), self.timeout
        )

    async def _query_status(self, path: str, decode_status: Callable[[bytes], Status]) -> tuple[Status, bytes]:
        async def attempt(url: str, stall_timeout: float) -> tuple[Status, bytes]:
            body = await self._transport.send_request(url, Request("GET", path, wait_seconds=1.0), stall_timeout)
            return decode_status(body), body

        return await self.replicas.call_preferred(attempt, lambda result: _rank_status(result[0]), self.timeout)

    async def _call_json(self, request: Request, response_type: type[T]) -> T:
        return _decode_json(await self._call(request), response_type)

    async def _get_manifest_page(self, first: int, last: int, parent_hash: str | None) -> list[bytes]:
        request = Request("GET", f"/v1/manifests?first={first}&last={last}&is_compressed=true")

        async def attempt(url: str, stall_timeout: float) -> list[bytes]:
            page = _decode_manifest_page(await self._transport.send_request(url, request, stall_timeout))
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
            witness = msgspec.structs.replace(self.witness, roster_number=self.replica_list.roster_number)
            request = Request("POST", "/v1/witness", msgspec.json.encode(witness))
            await self._transport.send_request(url, request, stall_timeout)

    async def _report_fork(self, url: str, stall_timeout: float) -> None:
        try:
            await self._send_witness(url, stall_timeout)
        except RefusalError as error:
            if error.reason is not Reason.HALTED:
                raise

    def _verify_signed(self, signed: Signed, body_type: type[T]) -> T:
        body, _ = self.verifier.verify(signed, body_type, Role.REPLICA)
        revoked_fingerprints = self.replica_list.revoked_fingerprints
        if revoked_fingerprints and revoked_fingerprints & list_issued_fingerprints(signed.certificate):
            raise IntegrityError(f"{body_type.__name__} is signed with a revoked replica certificate")
        return body

    def _accept_acknowledgement(self, body: bytes, update_id: str) -> Acknowledgement:
        signed = _decode_json(body, Signed)
        acknowledgement = self._verify_signed(signed, Acknowledgement)
        if acknowledgement.update_id != update_id:
            raise IntegrityError(f"acknowledgement names update {acknowledgement.update_id}, expected {update_id}")
        self.witness = Witness(self.witness.head, signed)
        return acknowledgement

    def _accept_head(self, response: HeadResponse) -> VerifiedHead:
        seen = self._head
        is_unchanged = self.witness.head is not None and response.head.body == self.witness.head.body
        head = seen if seen is not None and is_unchanged else self._verify_signed(response.head, Head)
        manifest = decode_object(response.manifest, Manifest)
        if compute_hash(response.manifest) != head.hash or manifest.version != head.version:
            raise IntegrityError(f"manifest does not match the signed head of version {head.version}")
        if seen is not None:
            _check_successor(seen, head, manifest)
            if head.epoch > seen.epoch:
                # The recovery may have lost the newest rosters.
                self.replica_list = msgspec.structs.replace(self.replica_list, roster_number=-1)
                self._roster_hash = None
        if not is_unchanged:
            self._head, self.witness = head, Witness(response.head, self.witness.acknowledgement)
        return VerifiedHead(head, manifest, response)


def _check_replica_url(url: str) -> str:
    """Return `url` without a trailing slash, or raise InputError. It may omit port 443."""
    url = url.rstrip("/")
    if not url.startswith("https://"):
        raise InputError(f"replica_urls: {url!r} does not start with https://")
    has_port = ":" in url.removeprefix("https://").rpartition("]")[2]
    try:
        parse_url(url if has_port else f"{url}:443")
    except InputError as error:
        raise InputError(f"replica_urls: {error}") from error
    return url


def _restore_cached_fields(response: HeadResponse, manifest: bytes, certificate: bytes) -> HeadResponse:
    head = msgspec.structs.replace(response.head, certificate=response.head.certificate or certificate)
    return msgspec.structs.replace(response, head=head, manifest=response.manifest or manifest)


def _decode_manifest_page(body: bytes) -> list[bytes]:
    if body.startswith(b"["):  # A replica of 0.5.0 or earlier ignores `is_compressed`.
        return _decode_json(body, list[bytes])
    try:
        return decode_object(zlib.decompressobj().decompress(body, MAX_RESPONSE_SIZE), list[bytes])
    except zlib.error as error:
        raise IntegrityError(f"invalid page of manifests: {error}") from error


def _decode_dashboard_status(body: bytes) -> Status:
    if (status := _decode_json(body, _StatusDocument).status).health is None:
        raise IntegrityError(f"{status.replica} runs a release before 0.6.0, whose dashboard data lacks the trainers")
    return status


def _rank_status(status: Status) -> float:
    return 0.0 if status.is_current else status.age_seconds or math.inf


def _check_successor(seen: Head, head: Head, manifest: Manifest) -> None:
    if head.epoch < seen.epoch or head.version < seen.version:
        raise UnavailableError(
            f"head is version {head.version} of epoch {head.epoch}, "
            f"below version {seen.version} of epoch {seen.epoch} that this client has seen"
        )
    stated_hash = {head.version: head.hash, head.version - 1: manifest.parent}.get(seen.version, seen.hash)
    if head.epoch == seen.epoch and stated_hash != seen.hash:
        raise ForkError(f"version {seen.version} has hash {stated_hash} at the store, but had hash {seen.hash}")


def _encode_query(query: msgspec.Struct) -> str:
    fields = msgspec.to_builtins(query).items()
    return urlencode([(key, str(value).lower()) for key, value in fields])


def _decode_json(body: bytes, response_type: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=response_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise IntegrityError(f"invalid response body: {error}") from error
