"""An inventory response that reports several writes."""

import asyncio

import pytest

from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.protocol import storage as messages
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.storage import InventoryChanges, InventoryQuery
from volary.store.shards.interim_answers import MAX_INTERIM_COUNT, InterimReader, encode_interim_answer


@pytest.mark.parametrize("interim_answers", [[], [b"", b"\0" * 300, b"third"]])
@pytest.mark.parametrize("chunk_size", [1, 7, 1000])
def test_each_answer_is_read_once_however_the_body_is_divided(interim_answers, chunk_size):
    body = bytearray(b"".join(map(encode_interim_answer, interim_answers)) + encode_object(b"\0final"))
    reader = InterimReader(bytes, (answers := []).append)
    for size in range(0, len(body) + chunk_size, chunk_size):
        reader.read_answers(body[:size])
    assert (answers, decode_object(body[reader.offset :], bytes)) == (interim_answers, b"\0final")


@pytest.mark.parametrize(
    ("body", "expected_count"),
    [(encode_interim_answer(1) * (MAX_INTERIM_COUNT + 1), MAX_INTERIM_COUNT), (encode_interim_answer("text"), 0)],
    ids=["too_many", "wrong_type"],
)
def test_invalid_interim_answers_are_refused(body, expected_count):
    answers = []
    with pytest.raises(IntegrityError):
        InterimReader(int, answers.append).read_answers(bytearray(body))
    assert len(answers) == expected_count


@pytest.mark.integration
@pytest.mark.parametrize("accepts_interim_answers", [False, True])
async def test_a_node_reports_writes_before_its_response_ends_only_if_asked(
    tmp_path, monkeypatch, accepts_interim_answers
):
    """A replica of release 0.8.0 expects one answer."""
    monkeypatch.setattr(messages, "STREAM_SECONDS", 3600.0)
    monkeypatch.setattr(messages, "HOLD_SECONDS", 20.0)
    async with ShardedCluster(tmp_path, 3) as cluster:
        log, calls, answers = cluster.nodes[0].log, cluster.replicas[0].storage.calls, []
        query = InventoryQuery(log.log_id, 0, [], max_count=2, accepts_interim_answers=accepts_interim_answers)
        arguments = cluster.get_node_id(0), messages.INVENTORY_PATH, query, InventoryChanges, 60, 2**16, answers.append
        first_id = await cluster.submit_update(cluster.trainer_ids[0])
        call = asyncio.create_task(calls.call_node(*arguments))
        await wait_until(lambda: answers or call.done())
        second_id = await cluster.submit_update(cluster.trainer_ids[1])
        update_ids = [list(answer.masks) for answer in (*answers, await call)]
        assert update_ids == ([[first_id], [second_id]] if accepts_interim_answers else [[first_id]])
