"""Extreme and malformed requests of one member leave the store working for the others."""

import contextlib

import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, Cluster
from tests.support.trainers import change_roster
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request, Transport
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.tls import create_client_context
from volary.protocol.errors import Reason, RefusalError

pytestmark = pytest.mark.integration

NAME = "0" * 64
NESTED_JSON = b'{"unknown":' + b"[" * 60_000
SUBMIT_PATH = f"/v1/updates/{NAME}?sequence=1&base_version=0&payload_hash={NAME}"


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path) as cluster:
        yield cluster


async def send_request(cluster, member_id, request):
    """Return the reason of the refusal, or None."""
    context = create_client_context(cluster.consortium.credentials[member_id])
    async with contextlib.aclosing(Transport(context, REPLICA_DNS_NAME)) as transport:
        try:
            await transport.send_request(cluster.urls[0], request)
        except RefusalError as error:
            return error.reason


async def test_malformed_requests_are_refused_as_such(cluster):
    trainer = cluster.trainer_ids[0]
    paths = [
        *(f"/v1/head?after=0&timeout={timeout}" for timeout in ("nan", "inf", "-1", "1e999")),
        f"/v1/head?after={'9' * 5000}",
        f"/v1/manifests?first={2**64}&last={2**64}",
        "/v1/manifests?first=0&last=1024",
        f"/v1/snapshots/{2**64}",
        "/v1/blobs/chain/..%2F..%2Froster",
        f"/v1/blobs/UPDATE/{NAME}",
        f"/v1/updates/{NAME}%0A",
        "/v1/updates/%FF",
    ]
    requests = [
        *((trainer, Request("GET", path, max_size=MAX_MESSAGE_SIZE)) for path in paths),
        *(
            (trainer, Request("PUT", f"{SUBMIT_PATH}&payload_size={size}", max_size=MAX_MESSAGE_SIZE))
            for size in (-1, 2**64, 0.5)
        ),
        *(
            (trainer, Request("POST", "/v1/witness", body, max_size=MAX_MESSAGE_SIZE))
            for body in (NESTED_JSON, b"\xff", bytes(2**17))
        ),
        (AGGREGATOR_ID, Request("POST", "/v1/model-certificates", NESTED_JSON, max_size=MAX_MESSAGE_SIZE)),
        (cluster.admin_id, Request("PUT", "/v1/roster", NESTED_JSON, max_size=MAX_MESSAGE_SIZE)),
    ]
    reasons = [(request.path[:60], await send_request(cluster, member_id, request)) for member_id, request in requests]
    assert [(path, reason) for path, reason in reasons if reason is not Reason.BAD_REQUEST] == []
    assert (await cluster.commit_versions(1)).head.version == 1


async def test_largest_parameters_still_commit(cluster):
    limits = dict.fromkeys(("max_staleness", "downlink_bytes_per_second", "max_trainers_per_bank"), 2**53)
    await change_roster(cluster, lambda roster: replace(roster, parameters=replace(roster.parameters, **limits)))
    assert (await cluster.commit_versions(2)).head.version == 2


async def test_manifest_reads_are_limited_per_member(cluster, monkeypatch):
    monkeypatch.setattr("volary.store.api.objects.MANIFESTS_PER_SECOND", 1)
    request = Request("GET", "/v1/manifests?first=0&last=1023", max_size=MAX_MESSAGE_SIZE)
    reasons = [await send_request(cluster, name, request) for name in (OBSERVER_ID, OBSERVER_ID, AGGREGATOR_ID)]
    assert reasons == [None, Reason.RATE_LIMITED, None]
