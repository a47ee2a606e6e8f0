"""The head poll, and the check of a client's witness against the head."""

import contextlib
from dataclasses import dataclass

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.attribution import AttributionScope, get_attribution_scope
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import (
    HeadQuery,
    HeadResponse,
    Outcome,
    Witness,
)
from volary.protocol.roster import Role, Signed
from volary.store.api.certificates import certify_outcome
from volary.store.api.messages import (
    create_empty_response,
    create_json_response,
    parse_fields,
    read_message,
)
from volary.store.api.routes import ANY_ROLE, Route
from volary.store.chain.outcomes import Outcomes
from volary.store.commit.fresh_heads import CertifiedHead, FreshHeads
from volary.store.commit.pacing import Pacing
from volary.store.commit.publisher import Publication, Publisher
from volary.store.ledger.transactions import Ledger
from volary.store.monitoring.contacts import Contacts
from volary.store.quorum.certifier import Certifier
from volary.store.recovery.halt import WitnessChecker
from volary.store.retention.archive import Archive
from volary.store.retention.snapshots import Snapshots
from volary.store.shards.nodes import StorageNodes
from volary.store.submit.pacer import SubmitPacer


@dataclass(kw_only=True)
class HeadApi:
    publisher: Publisher
    certifier: Certifier
    fresh_heads: FreshHeads
    ledger: Ledger
    pacing: Pacing
    pacer: SubmitPacer
    snapshots: Snapshots
    archive: Archive
    outcomes: Outcomes
    witnesses: WitnessChecker
    contacts: Contacts
    storage: StorageNodes

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/v1/head", self._poll_head, ANY_ROLE),
            Route("POST", "/v1/witness", self._check_witness, ANY_ROLE),
        ]

    async def _poll_head(self, request: web.Request, caller: Identity) -> web.Response:
        query = parse_fields(request.query, HeadQuery)
        if query.is_starving is not None:  # A command that uses a trainer's certificate never sets it.
            self.contacts.record_trainer(caller.member_id, query.report)
        publication = await self.publisher.wait_for_head(query)
        publication, signed_head, nonces = await self._certify_head(publication, query)
        scope = get_attribution_scope(caller.member_id, caller.role)
        outcome = scope.redact_outcome(self._find_outcome(query.update_id, publication)) if query.update_id else None
        is_trainer_poll = query.needs_quorum and query.is_starving is not None
        if outcome is None and is_trainer_poll and publication.head.version > query.after:
            outcome = self._find_latest_outcome(caller.member_id, publication)
        outcome_proof = signed_outcome = None
        if query.needs_quorum and outcome and (outcome.version is not None or (query.nonce and query.update_id)):
            outcome_proof = publication.outcomes.find_proof(outcome)
            if outcome_proof is None:
                signed_outcome = await self._certify_outcome(outcome.update_id, scope, query.nonce)
        view = self.ledger.view
        response = HeadResponse(
            head=signed_head,
            manifest=_omit_if_cached(publication.manifest, query.cached_manifest),
            roster_hash=view.roster_hash,
            parameters=view.parameters,
            pending_count=self.pacing.mergeable_count,
            is_starving=self.pacing.is_starving,
            snapshot_version=self.snapshots.get_newest_version(publication.head.version),
            oldest_version=self.archive.get_plan().oldest_version,
            rollback_version=view.control.get_rollback_version(publication.head.version),
            lost_versions=view.get_lost_versions(),
            last_sequence=view.get_last_sequence(caller.member_id),
            outcome=outcome,
            outcome_proof=outcome_proof,
            signed_outcome=signed_outcome,
            nonces=nonces,
            is_storage_active=self.storage.is_active,
            unreachable_storage_ids=tuple(self.storage.inventories.select_nodes("unreachable")),
            denied_storage_fingerprints=self.storage.denied_fingerprints,
            submit_interval_seconds=round(self.pacer.interval_seconds, 2),
        )
        return create_json_response(response)

    def _find_outcome(self, update_id: str, publication: Publication) -> Outcome:
        """The usual answers need no query of the index."""
        return (
            publication.outcomes.find_outcome(update_id)
            or self.outcomes.find_pending_outcome(update_id)
            or self.outcomes.get_cached_outcome(update_id)
        )

    def _find_latest_outcome(self, trainer: str, publication: Publication) -> Outcome | None:
        """The update may have been submitted while the poll waited. Its trainer would otherwise ask a quorum."""
        if (entry := self.ledger.view.inbox.get(trainer)) is None:
            return None
        update_id = entry.update.update_id
        return publication.outcomes.find_outcome(update_id) or self.outcomes.find_pending_outcome(update_id)

    async def _certify_head(self, publication: Publication, query: HeadQuery) -> CertifiedHead:
        signed = publication.signed_head
        if not query.needs_quorum:
            certificate = _omit_if_cached(signed.certificate, query.cached_certificate)
            return CertifiedHead(publication, msgspec.structs.replace(signed, certificate=certificate))
        if query.nonce:
            return await self.fresh_heads.certify_head(publication, query.nonce)
        if compute_hash(signed.body) == query.cached_head:
            return CertifiedHead(publication, msgspec.structs.replace(signed, certificate=b"", signature=b""))
        return CertifiedHead(publication, await self.certifier.certify_once(publication.statement))

    async def _certify_outcome(self, update_id: str, scope: AttributionScope, nonce: str) -> Signed | None:
        """Without a `nonce`, a failure must not hide the head. The client's next poll asks again."""
        with contextlib.nullcontext() if nonce else contextlib.suppress(UnavailableError):
            return await certify_outcome(self.certifier, self.ledger, self.outcomes, update_id, scope, nonce)
        return None

    async def _check_witness(self, request: web.Request, caller: Identity) -> web.Response:
        try:
            await self.witnesses.check_witness(await read_message(request, Witness))
        finally:
            # A trainer gets no further while the store is halted, and the admin needs to see who has reconnected.
            if caller.role is Role.TRAINER and self.ledger.view.control.is_halted:
                self.contacts.record_trainer(caller.member_id)
        return create_empty_response()


def _omit_if_cached(data: bytes, cached_hash: str | None) -> bytes:
    return b"" if compute_hash(data) == cached_hash else data
