"""When each trainer last reached any replica and what it reported, and when each member's certificate expires.

Replicas keep this in memory and copy it from each other. They exchange ages, so their clocks need not agree.
"""

import asyncio
import contextlib
import math
import time
from typing import Annotated, NamedTuple, TypeAlias

import msgspec
from cryptography import x509

from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.monitoring import TrainerReport
from volary.store.ledger.membership import Membership
from volary.store.peers.calls import Peers
from volary.store.peers.limits import MESSAGE_LIMITS

EXCHANGE_INTERVAL = 3.0
_MAX_EXCHANGE_AGE_SECONDS = 15.0
_FULL_EXCHANGE_INTERVAL = 60.0
"""In between, a peer sends only its own new contacts. Full exchanges take a fifth of a core at 10,000 trainers."""
_MAX_BYTES_PER_MEMBER = 1024
_EMPTY_REPORT = TrainerReport()

_MAX_AGE_SECONDS = 1e9
"""An older contact is ignored. It is not refused, since a copied one ages further."""

_Seconds: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=1e11)]
"""An age, or a Unix time that `datetime` can represent. The bounds also exclude NaN."""


def _decode_report(text: str) -> TrainerReport:
    try:
        return msgspec.json.decode(text, type=TrainerReport) if text else _EMPTY_REPORT
    except (msgspec.DecodeError, RecursionError) as error:
        raise RefusalError(Reason.BAD_REQUEST, f"invalid report: {error}") from error


class _Handshake(NamedTuple):
    time: float
    certificate_expiry_time: float


class _SharedContacts(msgspec.Struct, frozen=True):
    trainer_ages: dict[str, _Seconds]
    handshakes: dict[str, tuple[_Seconds, _Seconds]]
    """By member: the age of its last handshake, and the expiry of the certificate that it presented."""
    trainer_reports: dict[str, TrainerReport] = {}
    """Of the last poll. Reports with the default values are omitted."""


class Contacts:
    def __init__(self, peers: Peers, membership: Membership) -> None:
        self._membership = membership
        self._peers = peers
        self._trainer_times: dict[str, float] = {}
        self._trainer_reports: dict[str, TrainerReport] = {}
        self._handshakes: dict[str, _Handshake] = {}
        self._local_times: dict[str, float] = {}
        """By member: its last handshake with, or request as a trainer to, this replica."""
        self._exchange_times: dict[str, float] = {}
        self._full_exchange_times: dict[str, float] = {}

    def record_trainer(self, member_id: str, report: str | None = None) -> None:
        """`report` is that of a `HeadQuery`. None keeps the previous one."""
        if report is not None:
            self._trainer_reports[member_id] = _decode_report(report)
        self._trainer_times[member_id] = self._local_times[member_id] = time.monotonic()

    def record_certificate(self, member_id: str, certificate: x509.Certificate) -> None:
        self._local_times[member_id] = now = time.monotonic()
        self._handshakes[member_id] = _Handshake(now, certificate.not_valid_after_utc.timestamp())

    def get_trainer_ages(self) -> dict[str, float]:
        now = time.monotonic()
        return {member_id: now - contact_time for member_id, contact_time in self._trainer_times.items()}

    def get_trainer_report(self, member_id: str) -> TrainerReport:
        return self._trainer_reports.get(member_id, _EMPTY_REPORT)

    def get_expiry_times(self) -> dict[str, float]:
        return {member_id: handshake.certificate_expiry_time for member_id, handshake in self._handshakes.items()}

    @property
    def is_complete(self) -> bool:
        """Every reachable peer has recently shared its contacts."""
        min_time = time.monotonic() - _MAX_EXCHANGE_AGE_SECONDS
        return all(self._exchange_times.get(peer, -math.inf) > min_time for peer in self._peers.list_reachable_peers())

    def encode_contacts(self, max_age: float | None = None) -> bytes:
        """With `max_age`, include only the members that reached this replica within that many seconds."""
        now, shared = time.monotonic(), _SharedContacts({}, {})
        if max_age is None:
            member_ids = self._trainer_times.keys() | self._handshakes.keys()
        else:
            member_ids = {key for key, contact_time in self._local_times.items() if now - contact_time <= max_age}
        for member_id in member_ids:
            if member_id in self._trainer_times:
                shared.trainer_ages[member_id] = now - self._trainer_times[member_id]
            if (report := self.get_trainer_report(member_id)) != _EMPTY_REPORT:
                shared.trainer_reports[member_id] = report
            if handshake := self._handshakes.get(member_id):
                shared.handshakes[member_id] = (now - handshake.time, handshake.certificate_expiry_time)
        return encode_object(shared)

    async def fetch_contacts(self) -> None:
        await asyncio.gather(*map(self._fetch_from_peer, self._peers.list_reachable_peers()))

    async def _fetch_from_peer(self, peer: str) -> None:
        # Ages count back from the request's start. From its end, every exchange would make a contact more recent.
        start_time = time.monotonic()
        is_full = start_time - self._full_exchange_times.get(peer, -math.inf) >= _FULL_EXCHANGE_INTERVAL
        # The periods overlap by EXCHANGE_INTERVAL, which covers the request's delay.
        query = "" if is_full else f"?max_age={start_time - self._exchange_times[peer] + EXCHANGE_INTERVAL:.3f}"
        max_size = MESSAGE_LIMITS.max_size + _MAX_BYTES_PER_MEMBER * len(self._membership.roster.members)
        limits = MESSAGE_LIMITS._replace(max_size=max_size)
        with contextlib.suppress(UnavailableError, IntegrityError):
            if body := await self._peers.fetch_resource(peer, f"/v1/peer/contacts{query}", limits):
                self._merge_contacts(decode_object(body, _SharedContacts), start_time)
                self._exchange_times[peer] = start_time
                if is_full:
                    self._full_exchange_times[peer] = start_time

    def _merge_contacts(self, shared: _SharedContacts, start_time: float) -> None:
        members, min_time = self._membership.roster.members, start_time - _MAX_AGE_SECONDS
        for member_id, age in shared.trainer_ages.items():
            if member_id in members and start_time - age > self._trainer_times.get(member_id, min_time):
                self._trainer_times[member_id] = start_time - age
                self._trainer_reports[member_id] = shared.trainer_reports.get(member_id, _EMPTY_REPORT)
        for member_id, (age, expiry_time) in shared.handshakes.items():
            known = self._handshakes.get(member_id)
            if member_id in members and start_time - age > (known.time if known else min_time):
                self._handshakes[member_id] = _Handshake(start_time - age, expiry_time)
