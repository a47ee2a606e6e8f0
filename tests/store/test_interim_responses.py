"""An overloaded replica keeps its clients from timing out, but only those that ask and only while it is overloaded."""

import asyncio
import contextlib

import pytest

from tests.support.cluster import Cluster
from volary.client import failover, transport
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request, StallError
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.tls import create_client_context
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import HOLD_HEADER
from volary.store.api import interim_responses
from volary.store.api.fair_queue import FairQueue
from volary.store.server.replica import Replica
from volary.store.submit import submission

pytestmark = pytest.mark.integration

INTERIM_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"


@pytest.fixture
def state(monkeypatch):
    state = {"has_backlog": True, "is_slow": False, "is_admitting": True}
    has_capacity = FairQueue._has_capacity
    monkeypatch.setattr(FairQueue, "has_backlog", lambda _: state["has_backlog"])
    monkeypatch.setattr(FairQueue, "_has_capacity", lambda queue: state["is_admitting"] and has_capacity(queue))
    monkeypatch.setattr(Replica, "is_slow", lambda _: state["is_slow"])
    monkeypatch.setattr(interim_responses, "INTERVAL_SECONDS", 0.05)
    return state


async def test_queued_request_outlasts_the_stall_timeout_on_its_connection(tmp_path, state, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.trainer_ids[0], timeout=0)
        await client.poll_head()
        monkeypatch.setattr(failover.ReplicaSet, "get_stall_timeout", lambda _: 4.0)
        failure_count, state["is_admitting"] = client.replicas.failure_count, False
        submit = asyncio.create_task(client.submit_update(*cluster.create_update(cluster.trainer_ids[0])))
        done, _ = await asyncio.wait([submit], timeout=6)
        state["is_admitting"] = True
        assert (await submit).sequence == 1
        assert not done
        assert client.replicas.failure_count == failure_count


@pytest.mark.parametrize("change", [{"has_backlog": False}, {"is_slow": True}])
async def test_client_times_out_at_a_stuck_or_slow_replica(tmp_path, state, monkeypatch, change):
    state.update(change)
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.trainer_ids[0], timeout=0)
        await client.poll_head()
        monkeypatch.setattr(cluster.replicas[0].outcomes, "find_outcome", lambda *_: asyncio.Future())
        with pytest.raises(UnavailableError) as error:
            await client._call(Request("GET", f"/v1/updates/{'0' * 64}", max_size=MAX_MESSAGE_SIZE))
        assert isinstance(error.value.__cause__, StallError)


@pytest.mark.parametrize(("hold", "is_expected"), [("0", True), ("60", False), ("nan", False), (None, False)])
async def test_interim_responses_follow_the_header_and_end_with_the_answer(tmp_path, state, hold, is_expected):
    async with Cluster(tmp_path) as cluster:
        context = create_client_context(cluster.consortium.credentials[cluster.admin_id])
        port = int(cluster.urls[0].rpartition(":")[2])
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context, server_hostname=REPLICA_DNS_NAME)
        header = "" if hold is None else f"{HOLD_HEADER}: {hold}\r\n"
        writer.write(
            f"GET /v1/head?after=0&timeout={30 if is_expected else 1} HTTP/1.1\r\nHost: a\r\n{header}\r\n".encode()
        )
        head = await reader.readuntil(b"\r\n\r\n")
        assert (head == INTERIM_RESPONSE) == is_expected
        if is_expected:
            await cluster.commit_versions()
        while head == INTERIM_RESPONSE:
            head = await reader.readuntil(b"\r\n\r\n")
        assert head.startswith(b"HTTP/1.1 200")
        await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))
        with contextlib.closing(writer), pytest.raises(TimeoutError):
            await asyncio.wait_for(reader.read(1), 3 * interim_responses.CHECK_INTERVAL)


@pytest.mark.parametrize("is_raced", [True, False])
async def test_upload_beyond_the_capacity_is_held_while_other_saves_succeed(tmp_path, monkeypatch, is_raced):
    """Only a raced request asks for interim responses. Any other is refused, like that of an earlier release."""

    async def admit_after_progress():
        while len(responses) < 3:
            submissions._saved_count += 1
            await asyncio.sleep(0.01)

    def record_response(*arguments):
        assert not uploads._uploads
        responses.append(send_response(*arguments))
        return responses[-1]

    responses, send_response = [], interim_responses.InterimResponses.send_response
    monkeypatch.setattr(interim_responses.InterimResponses, "send_response", record_response)
    monkeypatch.setattr(submission, "RESPONSE_SECONDS", 0.05)
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.trainer_ids[0], timeout=0)
        await client.poll_head()
        submissions, uploads = cluster.replicas[0].submissions, cluster.replicas[0].uploads
        monkeypatch.setattr(submissions._limiter, "has_capacity", lambda: False)
        monkeypatch.setattr(submissions._limiter, "wait_for_capacity", admit_after_progress)
        submit = client.submit_update(*cluster.create_update(cluster.trainer_ids[0]))
        if is_raced:
            assert (await submit).sequence == 1
        else:
            monkeypatch.setattr(transport, "HOLD_HEADER", "Unknown-Header")
            with pytest.raises(UnavailableError, match="overloaded"):
                await submit
        assert responses == ([True] * 3 if is_raced else [False])
