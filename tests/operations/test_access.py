"""Each role, and each kind of non-member, against each route that the replica serves."""

import re
import ssl

import aiohttp
import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, Cluster
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_consortium, provision_member
from volary.identity.tls import create_client_context
from volary.protocol.roster import Role
from volary.store.server import endpoints

pytestmark = pytest.mark.integration

NAME = "0" * 64
ALL_ROLES = set(Role)
ALLOWED_ROLES = {
    ("PUT", f"/v1/updates/{NAME}"): {Role.TRAINER},
    ("POST", "/v1/warm-up"): {Role.TRAINER},
    ("GET", f"/v1/uploads/{NAME}"): {Role.TRAINER},
    ("GET", f"/v1/updates/{NAME}"): ALL_ROLES,
    ("POST", "/v1/registrations"): {Role.STORAGE},
    ("GET", "/v1/head"): ALL_ROLES,
    ("POST", "/v1/witness"): ALL_ROLES,
    ("GET", "/v1/state"): ALL_ROLES,
    ("POST", "/v1/model-certificates"): ALL_ROLES,
    ("POST", "/v1/peer/statements"): {Role.REPLICA},
    ("GET", "/v1/manifests"): ALL_ROLES,
    ("GET", f"/v1/blobs/chain/{NAME}"): ALL_ROLES,
    ("GET", f"/v1/blobs/delta/{NAME}"): ALL_ROLES,
    ("GET", f"/v1/blobs/chunk/{NAME}"): ALL_ROLES,
    ("GET", f"/v1/blobs/update/{NAME}"): {Role.REPLICA, Role.AGGREGATOR},
    ("POST", "/v1/update-batches"): {Role.REPLICA, Role.AGGREGATOR},
    ("GET", "/v1/snapshots/0"): ALL_ROLES,
    ("GET", "/v1/versions/0/updates"): ALL_ROLES,
    ("GET", "/v1/versions/0/block"): {Role.ADMIN, Role.REPLICA, Role.AGGREGATOR},
    ("GET", "/v1/verifications"): ALL_ROLES,
    ("PUT", "/v1/verifications"): {Role.REPLICA, Role.AGGREGATOR},
    ("GET", "/v1/roster"): ALL_ROLES,
    ("PUT", "/v1/roster"): {Role.ADMIN},
    ("PUT", "/v1/lost-rosters"): ALL_ROLES,
    ("GET", "/v1/pins"): {Role.ADMIN},
    ("PUT", "/v1/pins/0"): {Role.ADMIN},
    ("DELETE", "/v1/pins/0"): {Role.ADMIN},
    ("POST", "/v1/rollbacks"): {Role.ADMIN},
    ("POST", "/v1/evaluation"): {Role.TRAINER},
    ("DELETE", "/v1/evaluation"): {Role.ADMIN},
    ("POST", "/v1/peer/signed-reports"): {Role.REPLICA},
    ("GET", "/v1/peer/evaluation-proposal"): {Role.REPLICA},
    ("GET", "/v1/status"): ALL_ROLES,
    ("GET", "/metrics"): ALL_ROLES,
    ("GET", "/"): ALL_ROLES,
    ("GET", "/dashboard/page.js"): ALL_ROLES,
    ("GET", "/dashboard/elements.js"): ALL_ROLES,
    ("GET", "/dashboard/trainers.js"): ALL_ROLES,
    ("GET", "/dashboard/page.css"): ALL_ROLES,
    ("GET", "/v1/dashboard"): ALL_ROLES,
    ("POST", "/v1/peer/blobs"): {Role.REPLICA},
    ("POST", f"/v1/peer/confirmations/delta/{NAME}"): {Role.REPLICA},
    ("GET", f"/v1/peer/blobs/update/{NAME}"): {Role.REPLICA},
    ("GET", f"/v1/peer/snapshots/{NAME}/0"): {Role.REPLICA},
    ("GET", f"/v1/peer/copies/{NAME}/0"): {Role.REPLICA},
    ("GET", f"/v1/peer/retention/{NAME}/0"): {Role.REPLICA},
    ("POST", "/v1/peer/reads/update"): {Role.REPLICA},
    ("POST", "/v1/peer/searches"): {Role.REPLICA},
    ("GET", f"/v1/peer/assemblies/{'0' * 64}"): {Role.REPLICA},
    ("GET", f"/v1/peer/history/{NAME}/8"): {Role.REPLICA},
    ("GET", "/v1/peer/checkpoint/0"): {Role.REPLICA},
    ("GET", f"/v1/peer/segments/{NAME}/0"): {Role.REPLICA},
    ("GET", f"/v1/peer/locations/{NAME}"): {Role.REPLICA},
    ("GET", "/v1/peer/health"): {Role.REPLICA},
    ("GET", "/v1/peer/contacts"): {Role.REPLICA},
    ("GET", "/v1/peer/roster"): {Role.REPLICA},
    ("POST", "/v1/peer/later-epoch"): {Role.REPLICA},
    ("POST", "/v1/peer/supervisor"): {Role.REPLICA},
}


@pytest.fixture
async def store(tmp_path):
    async with Cluster(tmp_path, storage_node_count=1) as cluster:
        yield cluster


async def collect_denials(store, context):
    """Return the reason code by endpoint, for the endpoints that answer 401 or 403."""
    denials = {}
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
        for method, path in ALLOWED_ROLES:
            async with session.request(method, store.urls[0] + path) as response:
                assert response.status < 500, (method, path)
                if response.status in (401, 403):
                    denials[method, path] = (await response.json())["reason"]
    return denials


async def test_table_covers_every_route(tmp_path, monkeypatch):
    applications, add_routes = [], endpoints.add_dashboard_routes
    monkeypatch.setattr(
        endpoints, "add_dashboard_routes", lambda *args: (applications.append(args[0]), add_routes(*args))
    )
    async with Cluster(tmp_path):
        routes = [route for route in applications[0].router.routes() if route.method != "HEAD"]
    for route in routes:
        pattern = re.sub(r"\{\w+}", "[^/]+", route.resource.canonical)
        assert any(method == route.method and re.fullmatch(pattern, path) for method, path in ALLOWED_ROLES), route


async def test_each_role_reaches_exactly_its_endpoints(store):
    member_ids = [store.admin_id, store.replica_ids[0], store.trainer_ids[0], AGGREGATOR_ID, OBSERVER_ID]
    member_ids.append(store.storage_specs[0].member_id)
    members = {store.consortium.roster.members[member_id].role: member_id for member_id in member_ids}
    assert members.keys() == ALL_ROLES
    for role, member_id in members.items():
        denials = await collect_denials(store, create_client_context(store.consortium.credentials[member_id]))
        assert denials == {key: "role_forbidden" for key, roles in ALLOWED_ROLES.items() if role not in roles}, role


async def test_client_without_a_certificate_reaches_nothing(store):
    context = ssl.create_default_context(cafile=store.consortium.credentials[OBSERVER_ID].authority_certificate)
    assert await collect_denials(store, context) == dict.fromkeys(ALLOWED_ROLES, "certificate_required")


@pytest.mark.parametrize("member_id", ["consortium/admin", "unlisted/admin"])
async def test_certificate_that_the_roster_does_not_list_reaches_nothing(store, member_id):
    directory = store.consortium.directory
    credentials, _ = provision_member(directory, load_authority(directory), MemberSpec(member_id, Role.ADMIN))
    denials = await collect_denials(store, create_client_context(credentials))
    assert denials == dict.fromkeys(ALLOWED_ROLES, "not_a_member")


async def test_certificate_of_another_authority_fails_the_handshake(store, tmp_path):
    other = provision_consortium(tmp_path / "other", store.replica_specs, store.tensors)
    authority_certificate = store.consortium.credentials[OBSERVER_ID].authority_certificate
    credentials = replace(other.credentials[other.admin_id], authority_certificate=authority_certificate)
    with pytest.raises(aiohttp.ClientConnectionError):
        await collect_denials(store, create_client_context(credentials))


async def test_repeated_push_with_an_empty_body_is_refused(store):
    """aiohttp shares one reader among empty bodies, whose chunk iterator ends only at its first use."""
    context = create_client_context(store.consortium.credentials[store.replica_ids[0]])
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
        for _ in range(2):
            async with session.post(f"{store.urls[0]}/v1/peer/blobs") as response:
                assert "format version" in (await response.json())["message"]
