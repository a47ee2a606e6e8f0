"""Reads of the local etcd member, which need no round trip to a quorum."""

import asyncio

import pytest

from tests.support.cluster import Cluster, wait_until
from volary.protocol.encoding import encode_object
from volary.protocol.messages import Acknowledgement
from volary.protocol.update import compute_update_id
from volary.store.commit import publisher
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import INBOX_PREFIX, PINS_KEY
from volary.store.metadata.interface import Transaction
from volary.store.metadata.sqlite import SqliteMetadataStore
from volary.store.quorum.verdicts import Verdict


@pytest.mark.integration
@pytest.mark.parametrize("is_watching", [False, True])
async def test_an_acknowledgement_is_signed_without_a_read_from_the_quorum(tmp_path, monkeypatch, is_watching):
    if not is_watching:
        monkeypatch.setattr(Ledger, "watch_changes", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr(publisher, "MAX_VIEW_AGE_SECONDS", 3600.0)
    async with Cluster(tmp_path, replica_count=3) as cluster:
        signer, is_blocked = cluster.replicas[0], asyncio.Event()

        async def block_read(*_, **__):
            is_blocked.set()
            await asyncio.Event().wait()

        read_revision = signer._metadata.read_revision
        monkeypatch.setattr(signer._metadata, "read", block_read)
        monkeypatch.setattr(
            signer._metadata, "read_revision", lambda level: read_revision(level) if level == "local" else block_read()
        )
        await is_blocked.wait()
        header, payload = cluster.create_update(cluster.trainer_ids[0])
        acknowledgement = await (await cluster.connect(header.trainer, 1)).submit_update(header, payload)
        update_id = compute_update_id(header)

        async def has_applied_write():
            return (await signer._metadata.read_locally([INBOX_PREFIX + header.trainer])).entries

        await wait_until(has_applied_write)
        await wait_until(lambda: signer.confirmations.is_stored(update_id))
        other_sequence = Acknowledgement(acknowledgement.epoch, update_id, header.trainer, 2, header.base_version)
        bodies = list(map(encode_object, (acknowledgement, other_sequence)))
        signature, verdict = (await signer.confirmations.answer_statements(bodies)).answers
        assert isinstance(signature, bytes) and verdict is Verdict.REFUTED


async def test_a_slow_read_does_not_undo_a_later_local_one(tmp_path, monkeypatch):
    metadata = SqliteMetadataStore(tmp_path / "metadata.sqlite")
    ledger, has_read, may_return = Ledger(metadata, None), asyncio.Event(), asyncio.Event()

    async def read_slowly(*arguments, **options):
        result = await metadata.read_locally(*arguments, **options)
        has_read.set()
        await may_return.wait()
        return result

    monkeypatch.setattr(metadata, "read", read_slowly)
    await metadata.transact([Transaction([], [(PINS_KEY, encode_object([1]))])])
    slow_read = asyncio.create_task(ledger.refresh())
    await has_read.wait()
    await metadata.transact([Transaction([], [(PINS_KEY, encode_object([1, 2]))])])
    assert (await ledger.refresh_locally()).pins == (1, 2)
    assert ledger.refresh_time == float("-inf")
    may_return.set()
    assert (await slow_read).pins == (1, 2)
    await ledger.close()
    await metadata.close()
