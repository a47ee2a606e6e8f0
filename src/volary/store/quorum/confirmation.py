"""Signs statements for any replica that asks, this one included.

Invariant: a statement is signed only if this replica's own ledger and blobs confirm it. One that can become false
needs a read from the ledger's quorum that began after the request. Of the chain, only the verified part counts.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from volary.concurrency import RETRYABLE_ERRORS
from volary.identity.signatures import Signer
from volary.protocol.chain import Snapshot
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import Acknowledgement, HeadStatement, Outcome, UpdateState
from volary.protocol.statements import (
    CheckpointStatement,
    EvaluationStatement,
    ModelStatement,
    OutcomeStatement,
    PinsStatement,
    ReportsStatement,
    StateStatement,
    StepStatement,
)
from volary.store.chain.index import ChainIndex
from volary.store.chain.outcome_trees import OutcomeTrees
from volary.store.chain.outcomes import Outcomes
from volary.store.chain.verifications import describe_reports
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import InboxEntry, LedgerView
from volary.store.quorum.chain_verifier import ChainVerifier
from volary.store.quorum.model_hashes import ModelHashes
from volary.store.quorum.verdicts import Answers, Statement, Verdict
from volary.store.segments.catalog import Catalog

_HOLD_SECONDS = 1.0
"""How long a request waits for a step or a model. It is below the stall timeout of a call between replicas."""
_MAX_NONCE_COUNT = 4096

logger = logging.getLogger(__name__)


def describe_state(view: LedgerView, nonce: str) -> StateStatement:
    evaluation, reset_version = view.evaluation.get_status(), view.evaluation.reset_version
    return StateStatement(view.control.epoch, nonce, view.roster_hash, view.pins, evaluation, reset_version)


def _to_verdict(is_true: bool) -> Verdict:
    return Verdict.CONFIRMED if is_true else Verdict.REFUTED


def _get_subject_version(statement: Statement) -> int | None:
    """Return the version of a statement that stays true, and None for one that needs a current view."""
    match statement:
        case (
            HeadStatement(nonce="", version=version)
            | OutcomeStatement(outcome=Outcome(version=int(version)))
            | StepStatement(version=version)
        ):
            return version
        case _:
            return None


def _decode_statement(body: bytes) -> Statement:
    """Decoding skips unknown fields, which a signature must not cover."""
    statement: Statement = decode_object(body, Statement)  # type: ignore[arg-type]
    if encode_object(statement) != body:
        raise IntegrityError(f"the {type(statement).__name__} is not in canonical form")
    return statement


@dataclass(kw_only=True)
class Confirmations:
    signer: Signer
    genesis_hash: str
    ledger: Ledger
    chain: ChainIndex
    outcomes: Outcomes
    outcome_trees: OutcomeTrees
    is_stored: Callable[[str], bool]
    """Whether this replica holds an update, or knows that the storage nodes hold it durably."""
    chain_verifier: ChainVerifier
    model_hashes: ModelHashes
    find_catalog: Callable[[int], Catalog | None]
    """As in `Archiver`."""
    wait_for_step: Callable[[int], Awaitable[str | None]]
    """Returns the manifest hash that this replica has computed for a sealed version, or None if it is not sealed."""
    check_evaluation: Callable[[EvaluationStatement], Awaitable[Verdict]]
    _first_versions: dict[str, int] = field(default_factory=dict)
    """By a recent head's nonce: the head when this replica first saw it."""

    async def answer_statements(self, bodies: Sequence[bytes]) -> Answers:
        """Raise IntegrityError if a body is no statement."""
        statements = list(map(_decode_statement, bodies))
        acknowledgements = [item for item in statements if isinstance(item, Acknowledgement)]
        await self.ledger.wait_for_updates([(item.trainer, item.sequence) for item in acknowledgements])
        pending = self.ledger.view.pending
        entries = {item.update_id: pending[item.update_id] for item in acknowledgements if item.update_id in pending}
        # An acknowledgement need not wait while a new version is indexed.
        if others := [
            item for item in statements if not (isinstance(item, Acknowledgement) and item.update_id in entries)
        ]:
            await self._catch_up(others)
        if any(isinstance(statement, StepStatement | ModelStatement | EvaluationStatement) for statement in statements):
            verdicts = await asyncio.gather(*(self._wait_for_verdict(statement, entries) for statement in statements))
        else:
            verdicts = [await self._check_statement(statement, entries) for statement in statements]
        confirmed_bodies = [
            body for body, verdict in zip(bodies, verdicts, strict=True) if verdict is Verdict.CONFIRMED
        ]
        signatures = iter(self.signer.sign_bodies(confirmed_bodies))
        answers: list[bytes | Verdict] = [
            next(signatures) if verdict is Verdict.CONFIRMED else verdict for verdict in verdicts
        ]
        return Answers(self.signer.certificate, answers)

    def describe_model(self, snapshot: Snapshot) -> ModelStatement:
        if (manifest_hash := self.chain.get_hash(snapshot.version)) is None:
            raise UnavailableError(f"version {snapshot.version} is not indexed")
        epoch = self.ledger.view.control.epoch
        return ModelStatement(epoch, self.genesis_hash, snapshot.version, manifest_hash, snapshot.model_hash)

    async def _catch_up(self, statements: Sequence[Statement]) -> None:
        """A read from the ledger's quorum costs two round trips, so it is skipped if the local member suffices."""
        is_lasting = None not in map(_get_subject_version, statements)
        # Without the watch, the view may lack an amendment of the seal, which keeps its version.
        is_unwatched_step = not self.ledger.is_watching and any(isinstance(item, StepStatement) for item in statements)
        if is_lasting and (is_unwatched_step or any(map(self._is_ahead, statements))):
            await self.ledger.refresh_locally()
        if not is_lasting or any(map(self._is_ahead, statements)):
            await self.ledger.refresh(barrier=False)
        try:
            await self.chain_verifier.verify_head()
        except RETRYABLE_ERRORS as error:
            logger.warning("cannot sign: %s", error)
            raise

    def _is_ahead(self, statement: Statement) -> bool:
        newest = self.ledger.view.seal if isinstance(statement, StepStatement) else self.ledger.view.head
        return (_get_subject_version(statement) or 0) > newest.version

    async def _wait_for_verdict(self, statement: Statement, entries: Mapping[str, InboxEntry]) -> Verdict:
        try:
            async with asyncio.timeout(_HOLD_SECONDS):
                return await self._check_statement(statement, entries)
        except TimeoutError:
            return Verdict.PENDING
        except RETRYABLE_ERRORS:
            return Verdict.UNKNOWN

    async def _check_statement(self, statement: Statement, entries: Mapping[str, InboxEntry] = {}) -> Verdict:
        if statement.epoch != self.ledger.view.control.epoch:
            return Verdict.REFUTED
        match statement:
            case HeadStatement():
                return self._check_head(statement)
            case Acknowledgement():
                return await self._check_acknowledgement(statement, entries.get(statement.update_id))
            case OutcomeStatement():
                return await self._check_outcome(statement.outcome, statement.min_version)
            case CheckpointStatement():
                catalog = self.find_catalog(statement.version)
                if catalog is None:
                    return Verdict.PENDING
                return _to_verdict(statement == catalog.create_statement(statement.epoch))
            case StateStatement():
                return _to_verdict(statement == describe_state(self.ledger.view, statement.nonce))
            case PinsStatement():
                return _to_verdict(statement.pin_list == self.ledger.pin_list)
            case ReportsStatement():
                return _to_verdict(statement == describe_reports(self.ledger.view, statement.nonce))
            case StepStatement():
                own_hash = await self.wait_for_step(statement.version)
                return self._check_version(statement) if own_hash is None else _to_verdict(own_hash == statement.hash)
            case ModelStatement():
                return await self._check_model(statement)
            case EvaluationStatement():
                return await self.check_evaluation(statement)

    def _check_version(self, statement: HeadStatement | StepStatement | ModelStatement) -> Verdict:
        if self.chain_verifier.head.version < statement.version <= self.ledger.view.head.version:
            return Verdict.PENDING
        if statement.version == self.chain_verifier.head.version:
            return _to_verdict(statement.hash == self.chain_verifier.head.hash)
        return _to_verdict(self.chain_verifier.get_verified_hash(statement.version) == statement.hash)

    def _get_first_version(self, nonce: str) -> int:
        """That head includes each commit from before the nonce existed, so a slow replica need not catch later ones."""
        version = self._first_versions.setdefault(nonce, self.chain_verifier.head.version)
        if len(self._first_versions) > _MAX_NONCE_COUNT:
            del self._first_versions[next(iter(self._first_versions))]
        return version

    def _check_head(self, head: HeadStatement) -> Verdict:
        is_outdated = bool(head.nonce) and head.version < self._get_first_version(head.nonce)
        if is_outdated or head.rollback_version != self.ledger.view.control.get_rollback_version(head.version):
            return Verdict.REFUTED
        if (verdict := self._check_version(head)) is not Verdict.CONFIRMED or not head.outcome_root:
            return verdict
        return _to_verdict(head.outcome_root == self.outcome_trees.get_tree(head.version).root)

    async def _check_acknowledgement(self, acknowledgement: Acknowledgement, entry: InboxEntry | None) -> Verdict:
        """No record holds `sequence`. Only the trainer reads it, and compares it with its own header."""
        update_id = acknowledgement.update_id
        if entry := entry or self.ledger.view.pending.get(update_id):
            fields = entry.update.trainer, entry.sequence, entry.update.base_version
            if acknowledgement != Acknowledgement(acknowledgement.epoch, update_id, *fields):
                return Verdict.REFUTED
            return Verdict.CONFIRMED if self.is_stored(update_id) else Verdict.PENDING
        outcome = await self._find_verified_outcome(update_id, acknowledgement.base_version)
        if outcome is None:
            return Verdict.PENDING
        if outcome.version is None or outcome.trainer != acknowledgement.trainer:
            return Verdict.PENDING if outcome.state is UpdateState.PENDING else Verdict.REFUTED
        try:
            base_version = await self.chain.read_base_version(outcome.version, update_id)
        except UnavailableError:
            return Verdict.PENDING
        return _to_verdict(base_version == acknowledgement.base_version)

    async def _check_outcome(self, outcome: Outcome, min_version: int) -> Verdict:
        if (own := await self._find_verified_outcome(outcome.update_id, min_version)) is None:
            return Verdict.PENDING
        if own.state is UpdateState.PENDING:
            own = msgspec.structs.replace(own, is_payload_missing=outcome.is_payload_missing)
        return _to_verdict(outcome in (own, Outcome(own.update_id, own.state, version=own.version)))

    async def _find_verified_outcome(self, update_id: str, min_version: int) -> Outcome | None:
        """Return None if the answer depends on a version that is not verified yet, or not readable."""
        outcome = self.outcomes.get_cached_outcome(update_id)
        version = self.ledger.view.head.version if outcome.state is UpdateState.UNKNOWN else outcome.version
        if version is None or self.chain_verifier.get_verified_hash(version):
            with contextlib.suppress(UnavailableError):
                return await self.outcomes.search_archive(outcome, min_version)
        return None

    async def _check_model(self, statement: ModelStatement) -> Verdict:
        if statement.genesis_hash != self.genesis_hash:
            return Verdict.REFUTED
        if (verdict := self._check_version(statement)) is not Verdict.CONFIRMED:
            return verdict
        model_hash = await self.model_hashes.compute_model_hash(statement.version, statement.hash)
        return _to_verdict(model_hash == statement.model_hash)
