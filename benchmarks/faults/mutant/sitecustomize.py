"""Removes one safeguard from every Python process that has this directory on PYTHONPATH and VOLARY_MUTATION set."""

import asyncio
import os

import msgspec


def ignore_refusal(reason):
    from volary.store.ledger.view import LedgerView

    find_refusal = LedgerView.find_refusal

    def find_other_refusal(view, header):
        refusal = find_refusal(view, header)
        return None if refusal is None or refusal.reason == reason else refusal

    LedgerView.find_refusal = find_other_refusal


def acknowledge_before_replication():
    from volary.store.peers.replication import ReplicatedBlobs

    store_on_majority = ReplicatedBlobs.store_on_majority

    async def store_updates_locally(blobs, blob):
        await (blobs.store_locally(blob) if blob.kind == "update" else store_on_majority(blobs, blob))

    ReplicatedBlobs.store_on_majority = store_updates_locally


def acknowledge_before_inbox_write():
    from volary.store.ledger.transactions import Ledger

    add_update, tasks = Ledger.add_update, []

    async def add_update_later(*arguments):
        await asyncio.sleep(0.5)
        await add_update(*arguments)

    async def start_adding_update(*arguments):
        tasks.append(asyncio.create_task(add_update_later(*arguments)))
        return True

    Ledger.add_update = start_adding_update


def submit_without_compare():
    from volary.store.ledger.transactions import Ledger
    from volary.store.metadata.interface import Transaction

    write_batch = Ledger._write_inbox_batch
    Ledger._write_inbox_batch = lambda ledger, batch: write_batch(ledger, [Transaction([], t.puts) for t in batch])


async def compute_result(compute_version, committer, buffer):
    await compute_version(committer, buffer)
    computed_buffer, result = committer._computed or (None, None)
    return result if computed_buffer == buffer else None


def commit_without_compare():
    """A step that finishes late writes its head, whatever the current head is."""
    from volary.protocol.encoding import compute_hash
    from volary.store.commit.committer import Committer
    from volary.store.ledger.view import HEAD_KEY, LedgerHead, encode_versioned

    compute_version = Committer._compute_version

    async def compute_and_commit(committer, buffer):
        result, seal = await compute_result(compute_version, committer, buffer), buffer.seal
        if result is not None and committer._ledger.view.head.version >= seal.version:
            head = LedgerHead(seal.version, compute_hash(result.manifest), seal.cut)
            await committer._ledger._write([], (HEAD_KEY, encode_versioned(head)))

    Committer._compute_version = compute_and_commit


def skip_start_gate():
    from volary.store.supervisor.directory import MemberDirectory

    MemberDirectory._check_token = lambda directory, marker: None


def commit_other_bytes():
    """Every tenth version is committed without its delta."""
    from volary.protocol.chain import Manifest
    from volary.protocol.encoding import compute_hash, decode_object, encode_object
    from volary.store.commit.committer import Committer

    compute_version = Committer._compute_version

    async def compute_and_alter(committer, buffer):
        result = await compute_result(compute_version, committer, buffer)
        if result is None or buffer.seal.version % 10:
            return
        manifest = decode_object(result.manifest, Manifest)
        manifest = msgspec.structs.replace(manifest, delta_hash=compute_hash(b""), delta_size=0)
        committer._computed = buffer, type(result)(manifest=encode_object(manifest), record=result.record, delta=b"")

    Committer._compute_version = compute_and_alter


def accept_stale_updates():
    from volary.store.ledger import transactions as ledger

    ignore_refusal("too_stale")
    ledger.require_version_at_most = lambda key, version: ledger.require_version_at_least(key, 0)


def merge_stale_updates():
    from volary.protocol import admission

    admission.get_rejection_reason = lambda *arguments: None
    accept_stale_updates()


def accept_future_base():
    ignore_refusal("future_base")


def trust_relays():
    from volary.client import relay

    relay.verify_blob = lambda kind, name, data: None


def omit_partial_work():
    from volary.store.commit import pacing

    pacing.STARVATION_START_SECONDS = float("inf")


if mutation := os.environ.get("VOLARY_MUTATION"):
    globals()[mutation]()
