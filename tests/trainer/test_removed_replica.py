"""A removed replica that keeps serving its last roster receives no update."""

import asyncio
import dataclasses
import json
import shutil

import pytest
from msgspec.structs import replace

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, change_roster, poll_until
from volary.client.failover import ReplicaSet
from volary.client.transport import Transport
from volary.identity.pem import load_authority
from volary.identity.provisioning import provision_member
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import UpdateState
from volary.trainer import follower

pytestmark = pytest.mark.integration


def move_replica(cluster):
    """Give the replica a new URL and certificate. Replica 0 then runs with the old ones, on a copy of its data."""
    old_config, spec = cluster.configs[0], dataclasses.replace(cluster.replica_specs[0], url=cluster.reserve_url())
    cluster.call(cluster.stop_replica(0))
    old_directory = shutil.copytree(old_config.data_directory, cluster.directory / "old")
    cluster.call(cluster.start_replicas(0))
    new_directory = shutil.copytree(cluster.consortium.directory, cluster.directory / "new")
    credentials, member = provision_member(new_directory, load_authority(new_directory), spec)
    members = cluster.consortium.roster.members | {spec.member_id: member}
    cluster.call(change_roster(cluster, lambda roster: replace(roster, members=members)))
    cluster.call(cluster.stop_replica(0))
    new_config = replace(cluster.create_store_config(spec), credentials=credentials)
    cluster.configs = [replace(old_config, data_directory=old_directory), new_config]
    cluster.call(cluster.start_replicas(0, 1))
    return spec.url


@pytest.mark.parametrize("has_state", [False, True])
def test_trainer_that_prefers_a_removed_replica_submits_to_a_current_one(tmp_path, monkeypatch, has_state):
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        (old_url,) = cluster.urls
        if has_state:
            with RecordedTrainer(cluster) as trainer:
                trainer.synchronize()
        new_url = move_replica(cluster)
        rank_endpoints = ReplicaSet.rank_endpoints

        def prefer_old_url(*arguments):
            return sorted(rank_endpoints(*arguments), key=lambda item: (item.penalty_end, item.url != old_url))

        monkeypatch.setattr(ReplicaSet, "rank_endpoints", prefer_old_url)
        for _ in range(2):
            with RecordedTrainer(cluster, replica_urls=(old_url, new_url)) as trainer:
                trainer.synchronize()
                trainer.flat += 1
                trainer.submit()
                assert trainer.flush(30).state is UpdateState.MERGED
                client = trainer._session.shared.client
                assert client.replica_list.urls == {new_url}
                assert client.replicas.urls == (new_url,) or not has_state
        assert [cluster.replicas[index].ledger.view.head.version for index in (0, 1)] == [0, 2]


@pytest.mark.parametrize("fault", ["none", "refuses blobs", "never finishes", "names an unknown roster"])
def test_running_trainer_leaves_a_removed_replica_that_obstructs_the_roster(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(follower, "ROSTER_CONFIRMATION_SECONDS", 0.5)
    monkeypatch.setattr("volary.client.store_client.ROSTER_QUERY_TIMEOUT_SECONDS", 3)
    monkeypatch.setattr(follower, "_SHORT_POLL_SECONDS", 0.1)
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        (old_url,), new_url = cluster.urls, move_replica(cluster)
        rank_endpoints, send_request = ReplicaSet.rank_endpoints, Transport.send_request
        is_removed, false_heads = False, []

        async def send_to_adversary(transport, url, request, *arguments):
            """Until `is_removed`, the trainer reaches only the old replica."""
            if url == new_url and not (is_removed and (false_heads or fault != "names an unknown roster")):
                raise UnavailableError("connection refused")
            is_lying = is_removed and url == old_url
            if is_lying and fault == "refuses blobs" and request.path.startswith("/v1/blobs"):
                raise RefusalError(Reason.BAD_REQUEST, "no")
            if is_lying and fault == "never finishes" and request.path == "/v1/head":
                await asyncio.Event().wait()
            body = await send_request(transport, url, request, *arguments)
            if is_lying and fault == "names an unknown roster" and request.path.startswith("/v1/head?"):
                false_heads.append(body := json.dumps(json.loads(body) | {"roster_hash": "0" * 64}).encode())
            return body

        def prefer_old_url(*arguments):
            return sorted(rank_endpoints(*arguments), key=lambda item: (item.penalty_end, item.url != old_url))

        monkeypatch.setattr(ReplicaSet, "rank_endpoints", prefer_old_url)
        monkeypatch.setattr(Transport, "send_request", send_to_adversary)
        with RecordedTrainer(cluster, replica_urls=(old_url, new_url)) as trainer:
            trainer.synchronize()
            is_removed, shared = True, trainer._session.shared
            poll_until(lambda: shared.client.replicas.urls == (new_url,), timeout=20)
            poll_until(lambda: shared.directory.record.replica_list.removed_urls == {old_url})
            trainer.flat += 1
            trainer.submit()
            assert trainer.flush(30).state is UpdateState.MERGED
        assert cluster.replicas[0].ledger.view.head.version == 0
