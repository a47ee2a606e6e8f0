"""Verifies the response to a head poll, and that a client's heads form one chain."""

import msgspec

from volary.client.responses import check_nonce
from volary.client.roster_trust import RosterTrust
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import Head, HeadQuery, HeadResponse, HeadStatement, Outcome, UpdateState, combine_nonces
from volary.protocol.outcome_tree import compute_outcome_root
from volary.protocol.roster import Signed
from volary.protocol.statements import OutcomeStatement


class ForkError(IntegrityError):
    """Two signed heads of one epoch are not on one chain."""


class VerifiedHead(msgspec.Struct, frozen=True):
    """A poll's response, with its head and manifest decoded and verified."""

    head: Head
    manifest: Manifest
    response: HeadResponse


async def verify_head_response(
    trust: RosterTrust, response: HeadResponse, query: HeadQuery, cached_head: Signed | None, url: str
) -> VerifiedHead:
    """A final `outcome` that no quorum has signed becomes `pending`."""
    signed, outcome = response.head, response.outcome
    if cached_head is not None and signed.body == cached_head.body:
        signed, statement = cached_head, decode_object(cached_head.body, HeadStatement)
    else:
        statement = await trust.verify_statement(signed, HeadStatement, url)
        signed = trust.trim_certificate(signed)
    if query.nonce:
        check_nonce(
            statement.nonce, combine_nonces(response.nonces if query.nonce in response.nonces else [query.nonce])
        )
    manifest = decode_object(response.manifest, Manifest)
    if compute_hash(response.manifest) != statement.hash or manifest.version != statement.version:
        raise IntegrityError(f"manifest does not match the signed head of version {statement.version}")
    if outcome is not None and response.outcome_proof is not None:
        check_update_id(outcome, query.update_id or outcome.update_id)
        if compute_outcome_root(outcome, response.outcome_proof) != statement.outcome_root:
            raise IntegrityError(f"the outcome of update {outcome.update_id} is not in version {statement.version}")
    elif response.signed_outcome is not None:
        signed_outcome = await trust.verify_statement(response.signed_outcome, OutcomeStatement, url)
        check_nonce(signed_outcome.nonce, query.nonce)
        outcome = check_update_id(signed_outcome.outcome, query.update_id)
    elif query.update_id and query.nonce:
        raise IntegrityError(f"the outcome of update {query.update_id} has no certificate")
    elif outcome is not None and outcome.state is not UpdateState.UNKNOWN:
        outcome = Outcome(
            outcome.update_id, UpdateState.PENDING, outcome.trainer, is_payload_missing=outcome.is_payload_missing
        )
    response = msgspec.structs.replace(
        response, head=signed, outcome=outcome, rollback_version=statement.rollback_version
    )
    return VerifiedHead(Head(statement.epoch, statement.version, statement.hash), manifest, response)


def check_update_id(outcome: Outcome, expected: str | None) -> Outcome:
    if outcome.update_id != expected:
        raise IntegrityError(f"the outcome is that of update {outcome.update_id}, expected {expected}")
    return outcome


def check_successor(seen: Head, head: Head, manifest: Manifest) -> None:
    if head.epoch < seen.epoch or head.version < seen.version:
        raise UnavailableError(
            f"head is version {head.version} of epoch {head.epoch}, "
            f"below version {seen.version} of epoch {seen.epoch} that this client has seen"
        )
    stated_hash = {head.version: head.hash, head.version - 1: manifest.parent}.get(seen.version, seen.hash)
    if head.epoch == seen.epoch and stated_hash != seen.hash:
        raise ForkError(f"version {seen.version} has hash {stated_hash} at the store, but had hash {seen.hash}")
