"""Rules for rosters and their succession, and edits that obey them. No I/O.

Invariant: roster n + 1 names roster n by hash and is signed with a certificate that roster n lists for an admin. The
exception is the first roster of an epoch, which has a higher number than any before and the authority's signature.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from volary.identity.certificates import parse_member_id, read_fingerprint
from volary.identity.signatures import Verifier
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError
from volary.protocol.participation import BUFFER_SIZE_PER_BYZANTINE_TRAINER, TRAINERS_PER_BYZANTINE_TRAINER
from volary.protocol.roster import Member, MinimumParameters, Parameters, Role, Roster, Signed, get_bank

MAX_MEMBER_COUNT = 10_000
"""Twice the 5,000 trainers that the store is built for. With 40,000, commits stalled."""
MAX_FINGERPRINT_COUNT = 2
MAX_RECORD_COUNT = 10**11


def compute_roster_hash(signed: Signed) -> str:
    return compute_hash(encode_object(signed))


def compute_roster_digest(roster: Roster) -> str:
    return compute_hash(encode_object(replace(roster, epoch=msgspec.UNSET)))


def derive_parameters(trainer_count: int) -> Parameters:
    """Return the defaults: f is 10% of the trainers, rounded down but at least 1, and K = 4f."""
    byzantine_count = max(1, trainer_count // TRAINERS_PER_BYZANTINE_TRAINER)
    return Parameters(BUFFER_SIZE_PER_BYZANTINE_TRAINER * byzantine_count, byzantine_count)


def validate_roster_change(
    current: Roster | None, current_hash: str | None, signed: Signed, verifier: Verifier
) -> Roster:
    """Return the roster in `signed` if it may follow `current` (None: if it may be the first); else RefusalError."""
    try:
        roster, signer = verifier.verify(signed, Roster, Role.ADMIN)
        if roster.epoch and roster.is_epoch_start:
            verifier.verify_epoch(roster.epoch, signed.chain_id)
    except IntegrityError as error:
        raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
    expected_number, expected_parent = (0, None) if current is None else (current.number + 1, current_hash)
    if roster.epoch and roster.is_epoch_start and roster.number >= expected_number:
        if roster.epoch.roster_digest != compute_roster_digest(roster):
            raise RefusalError(Reason.SIGNATURE_INVALID, f"epoch {roster.number} was signed for another roster")
        current, expected_number, expected_parent = None, roster.number, roster.parent
    elif roster.number == expected_number and roster.epoch != (current.epoch if current else msgspec.UNSET):
        raise RefusalError(Reason.ROSTER_INVALID, f"roster {roster.number} has another epoch than its parent")
    if (roster.number, roster.parent) != (expected_number, expected_parent):
        raise RefusalError(
            Reason.ROSTER_CONFLICT,
            f"roster {roster.number} has parent {roster.parent}; expected {expected_number} with {expected_parent}",
        )
    admin = (current or roster).members.get(signer.member_id)
    if admin is None or admin.role is not Role.ADMIN or read_fingerprint(signed.certificate) not in admin.fingerprints:
        raise RefusalError(Reason.SIGNATURE_INVALID, f"the roster does not list this certificate of {signer.member_id}")
    try:
        check_roster(roster, current)
    except InputError as error:
        raise RefusalError(Reason.ROSTER_INVALID, str(error)) from error
    return roster


def check_roster(roster: Roster, parent: Roster | None = None) -> None:
    """Raise InputError unless the members and parameters of `roster` are valid, and valid after `parent`."""
    check_parameters(roster.parameters)
    if parent is not None and parent.requires_certificates and not roster.requires_certificates:
        raise InputError("requires_certificates cannot be unset; a command of release 0.7.0 drops it")
    if parent is not None and parent.privacy and not (roster.privacy and roster.privacy.can_replace(parent.privacy)):
        raise InputError(
            "the privacy policy can only be closed or get a lower epsilon or delta, or budgets would be spent twice"
        )
    for member_id, member in roster.members.items():
        _check_member(member_id, member)
    for role in (Role.ADMIN, Role.REPLICA):
        if not roster.select_members(role):
            raise InputError(f"a roster needs at least one member with role {role}: the last one cannot be removed")
    limit = roster.parameters.max_trainers_per_bank
    for bank, count in Counter(map(get_bank, roster.select_members(Role.TRAINER))).most_common(1):
        if count > limit:
            raise InputError(f"bank {bank} would have {count} trainers; max_trainers_per_bank is {limit}")
    for (host, port), count in Counter(map(split_url, _list_urls(roster.members))).items():
        if count > 1:
            raise InputError(f"address {host}:{port} occurs {count} times among the members' URLs")
    if roster.select_members(Role.STORAGE) and not roster.requires_certificates:
        raise InputError("a storage node needs requires_certificates, which states that every node has release 0.8.0")
    _check_replicas(roster.select_members(Role.REPLICA), parent.select_members(Role.REPLICA) if parent else None)


def check_parameters(parameters: Parameters) -> None:
    try:
        msgspec.convert(msgspec.to_builtins(parameters), Parameters)
    except msgspec.ValidationError as error:
        raise InputError(f"parameters: {error}") from error
    for item in (parameters, parameters.minimum or parameters):
        if item.buffer_size <= 2 * item.max_byzantine_count:
            raise InputError(
                f"buffer_size (K = {item.buffer_size}) must exceed twice max_byzantine_count "
                f"(f = {item.max_byzantine_count})"
            )


def check_member_count(roster: Roster, parent: Roster) -> None:
    """A stored roster may exceed the limit, so only growth is refused."""
    if len(roster.members) > max(MAX_MEMBER_COUNT, len(parent.members)):
        raise InputError(f"the roster would have {len(roster.members):,} members; the limit is {MAX_MEMBER_COUNT:,}")


def format_url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def parse_url(url: str) -> tuple[str, int]:
    """Return the host and port of `https://HOST:PORT`, or raise InputError."""
    host, port = split_url(url)
    try:
        host.encode("idna")
    except UnicodeError:
        raise InputError(f"URL {url!r}: each label of the host name must have 1 to 63 valid characters") from None
    return host, port


def check_new_urls(roster: Roster, parent: Roster) -> None:
    """Raise InputError for an invalid replica URL that `parent` does not have."""
    for url in set(_list_urls(roster.members)) - set(_list_urls(parent.members)):
        parse_url(url)


def split_url(url: str) -> tuple[str, int]:
    """Unlike `parse_url`, accept a host name that cannot be resolved. A stored roster may hold one."""
    try:
        parts = urlsplit(url)
        host, port = parts.hostname, parts.port
    except ValueError as error:
        raise InputError(f"URL {url!r}: {error}") from error
    if not host or not port or url != f"https://{parts.netloc}" or any(mark in url for mark in "@,= "):
        raise InputError(f"URL {url!r} must have the form https://HOST:PORT")
    return host, port


def add_members(roster: Roster, members: Mapping[str, Member]) -> Roster:
    """Add new members. If that raises 10% of the trainers above f, f follows and K rises to at least 4f.

    f = 0 rises too: once there are enough trainers for the default K, and with each addition from 10 trainers on.
    The previous values become the `minimum`, so the new ones apply only as the new trainers start.
    """
    extended = _raise_parameters(roster, members)
    trainers = frozenset(key for key, member in members.items() if member.role is Role.TRAINER)
    # An earlier enrolment is covered by a new `minimum`, and loses the members that were revoked since.
    earlier = [item.intersection(roster.members) for item in roster.enrolments or () if roster.parameters.minimum]
    added = [trainers] if extended.parameters.minimum and len(set(map(get_bank, trainers))) > 1 else []
    return replace(extended, enrolments=tuple(filter(None, earlier + added)) or msgspec.UNSET)


def _raise_parameters(roster: Roster, members: Mapping[str, Member]) -> Roster:
    for member_id in members.keys() & roster.members.keys():
        raise InputError(f"{member_id} is already a member; renew its certificate instead")
    extended = replace(roster, members={**roster.members, **members})
    check_member_count(extended, roster)
    previous_count, count = (len(item.select_members(Role.TRAINER)) for item in (roster, extended))
    return replace(extended, parameters=scale_parameters(roster.parameters, previous_count, count))


def scale_parameters(parameters: Parameters, previous_count: int, count: int) -> Parameters:
    """Return `parameters` after the number of trainers has grown from `previous_count` to `count`."""
    previous, default = derive_parameters(previous_count), derive_parameters(count)
    byzantine_count = parameters.max_byzantine_count
    needs_protection = count > previous_count and (
        previous_count < default.buffer_size <= count or count >= TRAINERS_PER_BYZANTINE_TRAINER
    )
    is_unprotected = byzantine_count == 0 and needs_protection
    if not is_unprotected and default.max_byzantine_count <= max(previous.max_byzantine_count, byzantine_count):
        return parameters
    return replace(
        parameters,
        max_byzantine_count=default.max_byzantine_count,
        buffer_size=max(parameters.buffer_size, default.buffer_size),
        minimum=parameters.minimum or MinimumParameters(parameters.buffer_size, byzantine_count),
    )


def renew_member(roster: Roster, member_id: str, fingerprint: str) -> Roster:
    """Accept `fingerprint` beside the member's newest certificate."""
    member = get_member(roster, member_id)
    fingerprints = (*member.fingerprints, fingerprint)[-MAX_FINGERPRINT_COUNT:]
    return replace(roster, members={**roster.members, member_id: replace(member, fingerprints=fingerprints)})


def revoke_old_certificates(roster: Roster, member_ids: Collection[str]) -> Roster:
    """Accept only the newest certificate of each member in `member_ids`."""
    members = {member_id: get_member(roster, member_id) for member_id in member_ids}
    trimmed = {key: replace(member, fingerprints=member.fingerprints[-1:]) for key, member in members.items()}
    return replace(roster, members={**roster.members, **trimmed})


def set_record_counts(roster: Roster, counts: Mapping[str, int | None]) -> Roster:
    changed = {key: replace(get_member(roster, key), record_count=count) for key, count in counts.items()}
    return replace(roster, members={**roster.members, **changed})


def revoke_members(roster: Roster, member_ids: Collection[str]) -> Roster:
    """Remove members. K and f stay as they are."""
    revoked = {member_id: get_member(roster, member_id) for member_id in member_ids}
    return replace(roster, members={key: member for key, member in roster.members.items() if key not in revoked})


def get_member(roster: Roster, member_id: str) -> Member:
    if member_id not in roster.members:
        raise InputError(f"{member_id!r} is not a member")
    return roster.members[member_id]


def _check_member(member_id: str, member: Member) -> None:
    parse_member_id(member_id)
    if not 1 <= len(member.fingerprints) <= MAX_FINGERPRINT_COUNT:
        raise InputError(f"{member_id} needs 1 to {MAX_FINGERPRINT_COUNT} certificate fingerprints")
    if member.role in (Role.REPLICA, Role.STORAGE):
        if member.url is None:
            raise InputError(f"{member.role} {member_id} needs a url")
    elif member.url is not None:
        raise InputError(f"{member_id} has role {member.role}; only a replica or a storage node has a url")
    if member.role is not Role.REPLICA and member.peer_url is not None:
        raise InputError(f"{member_id} has role {member.role}; only a replica has a peer_url")
    if member.record_count is not None and member.role is not Role.TRAINER:
        raise InputError(f"{member_id} has role {member.role}; only a trainer has a record_count")
    if member.record_count is not None and not 1 <= member.record_count <= MAX_RECORD_COUNT:
        raise InputError(f"{member_id} has record_count {member.record_count}, expected 1 to {MAX_RECORD_COUNT}")


def _list_urls(members: Mapping[str, Member]) -> list[str]:
    return [url for member in members.values() for url in (member.url, member.peer_url) if url is not None]


def _check_replicas(replicas: Mapping[str, Member], previous_replicas: Mapping[str, Member] | None) -> None:
    if len(replicas) > 1 and any(member.peer_url is None for member in replicas.values()):
        raise InputError("with more than one replica each needs a peer_url; an embedded store cannot gain replicas")
    if previous_replicas is not None and len(replicas.keys() ^ previous_replicas.keys()) > 1:
        raise InputError("one roster change may add or remove at most one replica, so that majorities overlap")
