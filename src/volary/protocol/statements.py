"""What a quorum of replicas signs, besides `HeadStatement` and `Acknowledgement`.

A statement is the body of a `Signed`. It has a tag, so that no signature holds for another type, and an epoch.
A statement that can become false has a client's nonce, which proves that it was true after the request began.
"""

import msgspec

from volary.protocol.admin_changes import PinList
from volary.protocol.chain import Snapshot
from volary.protocol.encoding import Count, Hash
from volary.protocol.evaluation import EvaluationStatus
from volary.protocol.messages import Outcome
from volary.protocol.roster import Signed
from volary.protocol.update import Nonce
from volary.protocol.version_ranges import VersionRanges


class OutcomeStatement(msgspec.Struct, frozen=True, tag=True):
    """`outcome` may be redacted. Its `is_payload_missing` is one replica's finding, which no other confirms."""

    epoch: int
    outcome: Outcome
    nonce: Nonce = ""
    min_version: Count = 0
    """As in `QuorumQuery`."""


class StepStatement(msgspec.Struct, frozen=True, tag=True):
    """The signer has computed the manifest `hash` from a verified parent, a valid seal and signed updates."""

    epoch: int
    version: Count
    hash: Hash


class ModelStatement(msgspec.Struct, frozen=True, tag=True):
    """The committed version with the manifest `hash` has the parameters whose `Snapshot.model_hash` is `model_hash`."""

    epoch: int
    genesis_hash: Hash
    version: Count
    hash: Hash
    model_hash: Hash


class EvaluationStatement(msgspec.Struct, frozen=True, tag=True):
    """The signer has computed the evaluation's state `value_hash` from the one with the previous `sequence`."""

    epoch: int
    sequence: Count
    value_hash: Hash
    proposer: str
    """The replica that serves the inputs."""


class StateStatement(msgspec.Struct, frozen=True, tag=True):
    """The part of the ledger that admins change or deploy from."""

    epoch: int
    nonce: Nonce
    roster_hash: Hash
    pins: tuple[int, ...]
    evaluation: EvaluationStatus
    evaluation_reset_version: int

    @property
    def best_version(self) -> int | None:
        return self.evaluation.best.version if self.evaluation.best else None


class PinsStatement(msgspec.Struct, frozen=True, tag=True):
    """The list whose successor an admin signs."""

    epoch: int
    nonce: Nonce
    pin_list: PinList


class ReportsStatement(msgspec.Struct, frozen=True, tag=True):
    """The part of the ledger that decides an audit: the verification reports, and the numbers that name no model."""

    epoch: int
    nonce: Nonce
    reports_hash: Hash
    """From `compute_reports_hash`."""
    lost_versions: VersionRanges


class CheckpointStatement(msgspec.Struct, frozen=True, tag=True):
    """The segments whose encoded list has `catalog_hash` hold versions 0 to `version`, whose manifest is `hash`.

    The signer has each of them on its disk, unless an earlier checkpoint covers it.
    """

    epoch: int
    version: Count
    hash: Hash
    catalog_hash: Hash


class CertifiedSnapshot(msgspec.Struct, frozen=True):
    snapshot: Snapshot
    statement: Signed
    """Its `ModelStatement`."""


class ModelCertificate(msgspec.Struct, frozen=True):
    """Verifiable with only the authority's certificate."""

    statement: Signed
    """A `ModelStatement`, signed by a quorum of `roster`."""
    roster: Signed
