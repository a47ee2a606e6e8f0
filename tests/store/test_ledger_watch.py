"""A view that follows etcd's watch equals one that reads every key, also if the watch is late, silent or wrong."""

import asyncio
import base64
import json

import pytest

from tests.support.cluster import Cluster, wait_until
from volary.concurrency import cancel_tasks
from volary.protocol.encoding import encode_object
from volary.protocol.errors import UnavailableError
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import KEY_PREFIX, PINS_KEY
from volary.store.metadata.interface import Entry, ReadResult, Transaction
from volary.store.metadata.sqlite import SqliteMetadataStore
from volary.store.metadata.watch import decode_changes


def encode_message(*writes, **event_fields):
    """Each write is a key and its revision, which is also its value."""
    events = [
        {
            "kv": {
                "key": base64.b64encode(key.encode()).decode(),
                "mod_revision": str(revision),
                "value": base64.b64encode(bytes([revision])).decode(),
            },
            **event_fields,
        }
        for key, revision in writes
    ]
    return json.dumps({"result": {"events": events}}).encode() + b"\n"


def test_messages_give_the_last_write_of_each_key():
    lines = b'{"result":{"created":true}}\n' + encode_message(("b", 5), ("a", 5), ("c", 6)) + encode_message(("b", 7))
    assert decode_changes(lines, 4) == ReadResult(7, [Entry("a", b"\5", 5), Entry("b", b"\7", 7), Entry("c", b"\6", 6)])


@pytest.mark.parametrize(
    "lines",
    [
        pytest.param(encode_message(("a", 6)), id="first revision omitted"),
        pytest.param(encode_message(("a", 5), ("b", 7)), id="later revision omitted"),
        pytest.param(encode_message(("a", 4)), id="revision repeated"),
        pytest.param(encode_message(("a", 5)) + encode_message(("b", 5)), id="revision divided"),
        pytest.param(encode_message(("a", 5), type="DELETE"), id="deletion"),
        pytest.param(b'{"result":{"canceled":true,"compact_revision":"9"}}\n', id="compacted"),
        pytest.param(b'{"error":{"code":14}}\n', id="error"),
        pytest.param(b"Bad Gateway\n", id="malformed"),
    ],
)
def test_an_irregular_stream_is_refused(lines):
    with pytest.raises(UnavailableError):
        decode_changes(lines, 4)


class ManualFeed:
    def __init__(self, metadata):
        self.metadata, self.results = metadata, asyncio.Queue()

    async def read_revision(self, consistency):
        return (await self.metadata.read([])).revision

    async def watch_prefix(self, prefix, after_revision):
        while True:
            yield await self.results.get()


@pytest.fixture
async def watched_ledger(tmp_path):
    metadata = SqliteMetadataStore(tmp_path / "metadata.sqlite")
    ledger, feed = Ledger(metadata, None), ManualFeed(metadata)
    watch = asyncio.create_task(ledger.watch_changes(feed))
    await wait_until(lambda: ledger.is_watching)
    yield ledger, feed, watch
    await cancel_tasks([watch])
    await ledger.close()
    await metadata.close()


async def write_pins(metadata, *pins):
    await metadata.transact([Transaction([], [(PINS_KEY, encode_object(pins))])])


async def test_reads_are_current_while_the_watch_is_silent(watched_ledger):
    ledger, feed, _ = watched_ledger
    for pin, read_view in enumerate((ledger.refresh, lambda: ledger.refresh(barrier=False), ledger.refresh_locally)):
        await write_pins(feed.metadata, pin)
        assert (await read_view()).pins == (pin,)
    assert await ledger.change_pin(7, True)
    assert ledger.view.pins == (2, 7)


async def test_a_late_event_does_not_undo_a_read(watched_ledger):
    ledger, feed, _ = watched_ledger
    await write_pins(feed.metadata, 1)
    late_result = await feed.metadata.read([KEY_PREFIX])
    await write_pins(feed.metadata, 2)
    await ledger.refresh()
    feed.results.put_nowait(late_result)
    await wait_until(feed.results.empty)
    assert ledger.view.pins == (2,)


async def test_a_reloaded_view_takes_no_event_of_an_earlier_stream(watched_ledger):
    ledger, feed, watch = watched_ledger
    await ledger.reload()
    assert not ledger.is_watching
    feed.results.put_nowait(ReadResult(99, [Entry(PINS_KEY, encode_object([1]), 99)]))
    await watch
    assert ledger.view.pins == ()


@pytest.mark.integration
async def test_views_follow_etcd_across_a_broken_stream_and_a_foreign_key(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.ledger.transactions.WATCH_DELAY_SECONDS", 3600.0)  # Only a new stream scans.
    async with Cluster(tmp_path, replica_count=3) as cluster:
        replicas = list(cluster.replicas.values())
        await wait_until(lambda: all(replica.ledger.is_watching for replica in replicas))
        await replicas[0]._metadata.transact([Transaction([], [("foreign", b"")])])
        await write_pins(replicas[0]._metadata, 0)
        replicas[2].supervisor._gateway.abort_requests()
        header, payload = cluster.create_update(cluster.trainer_ids[0])
        await (await cluster.connect(header.trainer, 1)).submit_update(header, payload)
        await wait_until(lambda: all(header.trainer in replica.ledger.view.inbox for replica in replicas))
        await wait_until(lambda: all(replica.ledger.is_watching for replica in replicas))
        expected = set((await replicas[1]._metadata.read([KEY_PREFIX], barrier=True)).entries)
        assert all(set(replica.ledger.view.get_content().entries) == expected for replica in replicas)
