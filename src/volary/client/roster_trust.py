"""Accepts a statement only from a quorum of the roster that this client trusts, and follows that roster.

Invariant: the trusted roster is replaced only by one that a quorum's fresh `StateStatement` names as committed, and
that descends from it. If the trusted quorum has signed that statement, and a trusted admin the roster, the descent is
not checked again, since each honest signer has checked it. Otherwise every other replica is asked too, and the roster
with the most support is adopted first. The first trusted roster is the saved one, or that of a majority of the URLs.
"""

import asyncio
import contextlib
import functools
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias, TypeVar

from volary.client.responses import MAX_MESSAGE_SIZE, MAX_ROSTER_SIZE, check_nonce, decode_json, encode_query
from volary.client.saved_roster import get_roster_path, read_newest_roster, read_trusted_roster, write_trusted_roster
from volary.client.transfer_meter import exclude_from_race, get_server_id
from volary.client.transport import StallError
from volary.client.witnesses import remove_invalid_cosignatures
from volary.configuration import Credentials
from volary.identity.roster import compute_roster_hash
from volary.identity.roster_descent import TrustedRoster, verify_descent
from volary.identity.signatures import MissingQuorumError, Verifier
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError, VolaryError
from volary.protocol.messages import QuorumQuery
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Roster, Signature, Signed, decode_roster
from volary.protocol.statements import StateStatement

T = TypeVar("T")

FetchBlob: TypeAlias = Callable[[BlobKind, str], Awaitable[bytes]]

ROSTER_QUERY_TIMEOUT_SECONDS = 120.0
"""Ends a response that trickles. The slowest link carries the largest consortium's roster in less."""

_OTHER_STATE_TIMEOUT_SECONDS = 10.0
_HONEST_WITNESS_COUNT = 2
"""At most one replica lies, so this many include an honest one."""
_FIRST_GROWTH_REPLICA_COUNT = 2
"""A sole replica commits such a roster alone, and no quorum can sign until the second replica has started."""


@dataclass(frozen=True)
class _Claim:
    """The replica at `url` states that the roster `roster_hash` is the current one."""

    url: str
    roster_hash: str
    state: Signed | None
    """A `StateStatement` with this client's nonce, whose signers are not counted yet."""
    replica_id: str
    """Several URLs may lead to one replica."""


class RosterProof(NamedTuple):
    """A result of `fetch_roster`."""

    start_time: float
    roster: Roster
    signed: Signed


class RosterTrust:
    def __init__(
        self,
        verifier: Verifier,
        read_path: Callable[[str, str, int], Awaitable[bytes]],
        list_urls: Callable[[], Collection[str]],
        credentials: Credentials,
    ) -> None:
        """`read_path(url, path, max_size)` sends one GET request to one replica."""
        self.trusted: TrustedRoster | None = None
        self.signed_roster: Signed | None = None
        """Of `trusted`, unless that was loaded from a file without it."""
        self.superseded_roster: Signed | None = None
        """The last one of the previous epoch, if the restore may have lost it."""
        self.last_proof: RosterProof | None = None
        self._verifier = verifier
        self._read_path = read_path
        self._list_urls = list_urls
        self._credentials = credentials

    def record_commit(self, signed: Signed) -> None:
        """The store has accepted this client's own roster `signed`, whose new replica may not have started yet."""
        self._accept_roster(signed)

    def save_roster(self) -> None:
        """Replace the saved roster if a later one is known. The directory may be read-only."""
        if self.trusted is not None and self._verifier.chain_id is not None:
            path = get_roster_path(self._credentials.certificate, self._verifier.chain_id)
            with contextlib.suppress(OSError):
                saved = read_trusted_roster(path)
                if saved is None or (saved != self.trusted and saved.number <= self.trusted.number):
                    write_trusted_roster(path, self.trusted)

    def _load_saved_roster(self) -> None:
        """Call it after a signature has verified, which selects the `chain_id`."""
        if self.trusted is None:
            credentials, chain_id = self._credentials, self._verifier.chain_id or ""
            own = read_trusted_roster(get_roster_path(credentials.certificate, chain_id))
            self.trusted = own or read_newest_roster(credentials.authority_certificate.parent, chain_id)

    def load_roster(self, signed: Signed) -> None:
        """Accept a saved copy of `trusted`, or of an earlier roster that may not have been presented yet."""
        with contextlib.suppress(IntegrityError):
            self._verifier.verify(signed, Roster, Role.ADMIN)
            if self.trusted is not None and self.trusted.is_same_roster(signed):
                self.trusted, self.signed_roster = TrustedRoster.from_signed(signed), signed
            else:
                self.superseded_roster = signed

    async def verify_statement(self, signed: Signed, body_type: type[T], url: str) -> T:
        """Return the body of the quorum certificate `signed`. The replica at `url` sent it, and may have a new roster.

        Too few signatures are an UnavailableError: that replica may be behind, or run release 0.7.0.
        """
        if self.trusted is not None:
            with contextlib.suppress(MissingQuorumError):
                return self._verifier.verify_quorum(signed, body_type, self.trusted.quorum)
        else:
            self._verifier.verify(signed, body_type, Role.REPLICA)
        await self.fetch_roster(url)
        assert self.trusted is not None
        return self._verify_quorum(signed, body_type, self.trusted.quorum)

    def trim_certificate(self, signed: Signed) -> Signed:
        """Return the verified certificate `signed` without the cosignatures that its sender may have padded it with."""
        if self.trusted is None or len(signed.cosignatures) < self.trusted.quorum.threshold:
            return signed
        return remove_invalid_cosignatures(self._verifier, signed)

    async def fetch_roster(self, url: str, fetch_blob: FetchBlob | None = None) -> tuple[Roster, Signed]:
        """Return the roster that the replica at `url` proves to be the current one, and trust it unless it is older.

        Only the trusted quorum can prove an older one, which means that the store has lost a roster change.
        """
        start_time, claim = time.monotonic(), await self._read_claim(url)
        self._load_saved_roster()
        is_known = self.signed_roster is not None and compute_roster_hash(self.signed_roster) == claim.roster_hash
        if claim.state is None or (not is_known and self._count_trusted_signers(claim) < _HONEST_WITNESS_COUNT):
            with exclude_from_race():
                await self._adopt_other_claims(claim)
        signed = await self._adopt_claim(claim, fetch_blob)
        self.last_proof = RosterProof(start_time, decode_object(signed.body, Roster), signed)
        return self.last_proof.roster, signed

    async def _read_claim(self, url: str) -> _Claim:
        query = QuorumQuery(needs_quorum=True, nonce=secrets.token_hex(16))
        try:
            state = decode_json(
                await self._read_path(url, f"/v1/state?{encode_query(query)}", MAX_MESSAGE_SIZE), Signed
            )
        except (RefusalError, UnavailableError) as error:
            is_refused = isinstance(error, RefusalError) and error.reason is Reason.UNAVAILABLE
            if (is_refused or isinstance(error, StallError)) and (claim := await self._read_growth_claim(url)):
                return claim
            raise
        statement, _ = self._verifier.verify(state, StateStatement, Role.REPLICA)
        check_nonce(statement.nonce, query.nonce)
        return _Claim(url, statement.roster_hash, state, get_server_id(url))

    async def _read_growth_claim(self, url: str) -> _Claim | None:
        """Return a claim without a state if the replica's roster adds a second replica to a sole one."""
        if self._has_outgrown_first_growth():
            return None
        signed = decode_json(await self._read_path(url, "/v1/roster", MAX_ROSTER_SIZE), Signed)
        roster, _ = self._verifier.verify(signed, Roster, Role.ADMIN)
        self._load_saved_roster()
        replica_count = len(roster.select_members(Role.REPLICA))
        if self._has_outgrown_first_growth() or replica_count != _FIRST_GROWTH_REPLICA_COUNT or roster.parent is None:
            return None
        server_id = get_server_id(url)
        parent = decode_roster(await self._read_roster(url, roster.parent))
        is_growth = len(parent.select_members(Role.REPLICA)) == 1
        return _Claim(url, compute_roster_hash(signed), None, server_id) if is_growth else None

    def _has_outgrown_first_growth(self) -> bool:
        return self.trusted is not None and len(self.trusted.quorum.fingerprints) > _FIRST_GROWTH_REPLICA_COUNT

    async def _read_roster(self, url: str, name: str) -> bytes:
        data = await self._read_path(url, f"/v1/blobs/{BlobKind.CHAIN}/{name}", MAX_ROSTER_SIZE)
        verify_blob(BlobKind.CHAIN, name, data)
        return data

    def _count_trusted_signers(self, claim: _Claim) -> int:
        if self.trusted is None or (state := claim.state) is None:
            return 0
        signatures = Signature(state.certificate, state.signature), *state.cosignatures
        return len(
            {self._verifier.find_quorum_signer(state, item, self.trusted.quorum) for item in signatures} - {None}
        )

    async def _adopt_other_claims(self, own: _Claim) -> None:
        """A replica that was once a quorum alone, or has a revoked admin's key, can prove a roster of its own."""

        async def read_other_claim(url: str) -> _Claim | None:
            with contextlib.suppress(VolaryError, TimeoutError), exclude_from_race():
                return await asyncio.wait_for(self._read_claim(url), _OTHER_STATE_TIMEOUT_SECONDS)
            return None

        urls = {own.url, *self._list_urls()}
        claims = [own, *filter(None, await asyncio.gather(*map(read_other_claim, urls - {own.url})))]
        hashes = {claim.replica_id: claim.roster_hash for claim in claims}
        counts, replica_count = Counter(hashes.values()), len(urls) - len(claims) + len(hashes)
        if self.trusted is None:
            if 2 * (count := counts[own.roster_hash]) <= replica_count:
                raise UnavailableError(
                    f"no NAME.roster is saved, and only {count} of {replica_count} replica_urls confirm this replica's"
                    " roster; copy another member's file"
                )
            return
        support = {claim.url: max(self._count_trusted_signers(claim), counts[claim.roster_hash]) for claim in claims}
        for claim in sorted(claims, key=lambda claim: -support[claim.url]):
            with contextlib.suppress(VolaryError, TimeoutError):
                if claim.roster_hash != own.roster_hash:
                    await asyncio.wait_for(self._adopt_claim(claim), ROSTER_QUERY_TIMEOUT_SECONDS)
                if support[claim.url] >= _HONEST_WITNESS_COUNT:
                    return

    async def _adopt_claim(self, claim: _Claim, fetch_blob: FetchBlob | None = None) -> Signed:
        """Return the claimed roster if it is proven. `fetch_blob` is used only for a hash that a quorum has signed."""
        read_roster = functools.partial(self._read_roster, claim.url)
        trusted, signed = self.trusted, self.signed_roster
        is_certified = trusted is not None and self._count_trusted_signers(claim) >= trusted.quorum.threshold
        if signed is None or compute_roster_hash(signed) != claim.roster_hash:
            if fetch_blob is not None and is_certified:
                with exclude_from_race():
                    signed = decode_object(await fetch_blob(BlobKind.CHAIN, claim.roster_hash), Signed)
            else:
                signed = decode_object(await read_roster(claim.roster_hash), Signed)
        roster, _ = self._verifier.verify(signed, Roster, Role.ADMIN)
        if not (trusted and is_certified and (trusted.has_signer(signed) or roster.number < trusted.number)):
            if claim.state is not None:
                self._verify_quorum(claim.state, StateStatement, Quorum.from_roster(roster))
            if trusted is not None and roster.number < trusted.number:
                raise UnavailableError(f"the replica has roster {roster.number}, expected at least {trusted.number}")
            await verify_descent(trusted, signed, read_roster, self._verifier)
        if self.trusted != trusted:  # A concurrent call has adopted a roster.
            return await self._adopt_claim(claim, fetch_blob)
        self._accept_roster(signed)
        return signed

    def _accept_roster(self, signed: Signed) -> None:
        roster = decode_object(signed.body, Roster)
        if self.trusted is None or roster.number >= self.trusted.number:
            if (previous := self.signed_roster) and self.trusted and self.trusted.number < roster.epoch_number:
                self.superseded_roster = None if compute_roster_hash(previous) == roster.parent else previous
            self.trusted, self.signed_roster = TrustedRoster.from_roster(roster, compute_roster_hash(signed)), signed

    def _verify_quorum(self, signed: Signed, body_type: type[T], quorum: Quorum) -> T:
        try:
            return self._verifier.verify_quorum(signed, body_type, quorum)
        except MissingQuorumError as error:
            raise UnavailableError(f"{error}; upgrade the replicas before their clients") from error
