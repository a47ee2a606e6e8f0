"""Who takes part, and under which parameters. Rosters form a hash chain of their own; each seal names one."""

from enum import StrEnum
from typing import Annotated

import msgspec

from volary.protocol.chain import Manifest
from volary.protocol.encoding import Buffer, Count, Hash, PositiveCount, decode_object
from volary.protocol.privacy import PrivacyPolicy

MAX_COSIGNATURE_COUNT = 16


class Role(StrEnum):
    ADMIN = "admin"
    REPLICA = "replica"
    AGGREGATOR = "aggregator"
    TRAINER = "trainer"
    OBSERVER = "observer"
    STORAGE = "storage"


class Signature(msgspec.Struct, frozen=True, array_like=True):
    certificate: bytes
    """The signer's, in DER."""
    signature: bytes


class Signed(msgspec.Struct, frozen=True, omit_defaults=True):
    """`body` (from `encode_object`) with the signer's DER certificate and its signature over `body`."""

    body: bytes
    certificate: bytes
    signature: bytes
    chain_id: Annotated[str, msgspec.Meta(max_length=128)] = ""
    """Empty for a consortium's first model, and unique for each successor model. The signature covers it."""
    cosignatures: Annotated[tuple[Signature, ...], msgspec.Meta(max_length=MAX_COSIGNATURE_COUNT)] = ()
    """Of other signers over the same bytes. With those of a `Quorum`, this object is a quorum certificate."""


class Member(msgspec.Struct, frozen=True, omit_defaults=True):
    role: Role
    fingerprints: tuple[str, ...]
    """`compute_hash` of each accepted DER certificate: two during a renewal."""
    url: str | None = None
    """Replicas and storage nodes only: the HTTPS API."""
    peer_url: str | None = None
    """Replicas only: the etcd peer port."""
    record_count: PositiveCount | None = None
    """Trainers only: the size of the training data, as an admin declared it."""


class MinimumParameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    buffer_size: PositiveCount
    max_byzantine_count: Count


class Parameters(msgspec.Struct, frozen=True):
    buffer_size: PositiveCount
    """K."""
    max_byzantine_count: Count
    """f."""
    max_staleness: Count = 128
    """S."""
    rule: str = "default"
    downlink_bytes_per_second: PositiveCount = 125_000
    max_trainers_per_bank: PositiveCount = 6
    minimum: MinimumParameters | msgspec.UnsetType = msgspec.UNSET
    """K and f before an enrolment raised them. If set, they rise from here as trainers start (`participation`)."""


class Epoch(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """The authority's permission to continue the chain from restored data. Each roster of the epoch repeats it."""

    number: PositiveCount
    """Also that of the epoch's first version and first roster. It exceeds every number of a lost history."""
    unix_time: float
    """By the admin's clock."""
    parent_hash: Hash
    """Of the newest version that survived, which is the parent of the first version."""
    model_hash: Hash
    """Of the first version."""
    roster_digest: Hash
    """Of the first roster without its `epoch`."""
    nonces: dict[str, str]
    """By replica. Each installs one epoch with its nonce, and only once."""
    signature: bytes = b""
    """With the authority's key, over the other fields and the `chain_id`."""

    def is_first_version(self, manifest: Manifest) -> bool:
        model_hash = manifest.rollback.model_hash if manifest.rollback else None
        return (manifest.version, manifest.parent, model_hash) == (self.number, self.parent_hash, self.model_hash)


class Roster(msgspec.Struct, frozen=True):
    """Stored as `encode_object(Signed)`, signed by an admin of the parent roster. That blob's hash names it."""

    number: Count
    parent: Hash | None
    parameters: Parameters
    members: dict[str, Member]
    """By member ID, `<bank>/<name>`. A revoked member is absent."""
    requires_certificates: bool | msgspec.UnsetType = msgspec.UNSET
    """Each update needs its trainer's signature, and each commit a quorum certificate. No later roster can unset it.
    It is unset only in an upgraded consortium, until an admin states that every node can sign."""

    epoch: Epoch | msgspec.UnsetType = msgspec.UNSET
    """Unset until the first restore."""
    enrolments: tuple[frozenset[str], ...] | msgspec.UnsetType = msgspec.UNSET
    """The trainers of each change that added several banks. It applies while `parameters.minimum` is set."""
    privacy: PrivacyPolicy | msgspec.UnsetType = msgspec.UNSET
    """Every trainer keeps to it or to a stricter one. A later roster can only lower its epsilon and delta."""

    @property
    def epoch_number(self) -> int:
        return self.epoch.number if self.epoch else 0

    @property
    def is_epoch_start(self) -> bool:
        """Such a roster is valid by the authority's signature, whatever its parent lists."""
        return self.number == self.epoch_number > 0

    def select_members(self, role: Role) -> dict[str, Member]:
        return {member_id: member for member_id, member in self.members.items() if member.role is role}

    def get_record_counts(self) -> dict[str, int]:
        """Trainers without a count are absent."""
        return {key: member.record_count for key, member in self.members.items() if member.record_count is not None}


class _StrictMember(Member, frozen=True, forbid_unknown_fields=True):
    pass


class _StrictParameters(Parameters, frozen=True, forbid_unknown_fields=True):
    pass


class _StrictRoster(Roster, frozen=True, forbid_unknown_fields=True):
    parameters: _StrictParameters
    members: dict[str, _StrictMember]  # type: ignore[assignment]


def check_roster_fields(signed: Signed) -> None:
    """Raise IntegrityError for an unknown field. Readers skip one recursively, so a nested one can fail only later."""
    decode_object(signed.body, _StrictRoster)


def decode_roster(data: Buffer) -> Roster:
    """Decode a roster blob whose hash is trusted, without checking its signature again."""
    return decode_object(decode_object(data, Signed).body, Roster)


def get_bank(member_id: str) -> str:
    return member_id.partition("/")[0]
