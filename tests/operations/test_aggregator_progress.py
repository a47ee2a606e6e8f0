"""An aggregator keeps verifying through moves, losses and load, and health reports one that does not."""

import asyncio
import contextlib
import dataclasses
import time

import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, wait_until
from tests.support.restore import create_backup, lose_disks, restore_store, stop_replicas
from tests.support.trainers import change_roster, revoke_member
from volary.aggregator import remote
from volary.aggregator.recomputation import find_mismatch
from volary.aggregator.reports import VersionResult, publish_results
from volary.client.failover import ReplicaSet
from volary.concurrency import cancel_tasks
from volary.identity.signatures import Signer
from volary.protocol.chain import Manifest
from volary.protocol.encoding import decode_object
from volary.protocol.errors import Reason, RefusalError
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration


def connect_aggregator(cluster):
    return cluster.call(cluster.connect(AGGREGATOR_ID)), Signer(cluster.consortium.credentials[AGGREGATOR_ID])


def verify_versions(cluster):
    cluster.call(remote.RemoteAggregator(*connect_aggregator(cluster), 1).verify_committed_versions())


@contextlib.contextmanager
def run_aggregator(cluster):
    """Yield its client, and a function that waits until it has verified the head."""

    async def start_task():
        return asyncio.create_task(remote.RemoteAggregator(client, signer, 1).run_forever())

    def is_head_verified():
        replica = cluster.replicas[0]
        unverified = replica.verifications.get_unverified_versions()
        return task.result() if task.done() else all(last < replica.ledger.view.head.version for _, last in unverified)

    client, signer = connect_aggregator(cluster)
    task = cluster.call(start_task())
    try:
        yield client, lambda: cluster.call(wait_until(is_head_verified))
    finally:
        cluster.call(cancel_tasks([task]))


def test_aggregator_follows_a_moved_replica(cluster):
    spec = dataclasses.replace(cluster.replica_specs[0], url=cluster.reserve_url())
    members = cluster.consortium.roster.members
    moved = members | {spec.member_id: replace(members[spec.member_id], url=spec.url)}
    with run_aggregator(cluster) as (client, wait_for_verification):
        cluster.call(change_roster(cluster, lambda roster: replace(roster, members=moved)))
        cluster.call(wait_until(lambda: spec.url in client.replicas.urls))
        cluster.call(cluster.stop_replica(0))
        cluster.configs, cluster.urls = [cluster.create_store_config(spec)], (spec.url,)
        cluster.call(cluster.start_replicas(0))
        cluster.call(cluster.commit_versions())
        wait_for_verification()


def test_aggregator_survives_the_loss_of_a_version_that_it_has_not_yet_reported(cluster, monkeypatch):
    async def publish_after_recovery(client, signer, results):
        if 2 in results:
            is_waiting.set()
            await is_recovered.wait()
        await publish_results(client, signer, results)

    is_waiting, is_recovered = asyncio.Event(), asyncio.Event()
    cluster.call(cluster.commit_versions())
    backup = cluster.call(create_backup(cluster))
    cluster.call(cluster.commit_versions())
    monkeypatch.setattr(remote, "publish_results", publish_after_recovery)
    with run_aggregator(cluster) as (_, wait_for_verification):
        cluster.call(wait_until(is_waiting.is_set))
        cluster.call(lose_disks(cluster))
        cluster.call(restore_store(cluster, backup))
        cluster.call(set_event(is_recovered))
        cluster.call(cluster.commit_versions())
        wait_for_verification()


async def set_event(event):
    event.set()


def test_report_on_a_lost_head_keeps_only_its_earlier_alarms(cluster, run_volary):
    first_head = cluster.call(cluster.commit_versions()).head
    second = cluster.call(cluster.commit_versions())
    results = {head.version: VersionResult(head.hash, is_equal=False) for head in (first_head, second.head)}
    cluster.call(publish_results(*connect_aggregator(cluster), results))
    cluster.call(stop_replicas(cluster))
    # A ledger that is ahead of the blobs holds the report, but not the version that it names.
    (cluster.configs[0].data_directory / "blobs/chain" / second.manifest.record_hash).unlink()
    cluster.call(restore_store(cluster, max_version=1))
    head_version = cluster.call(cluster.commit_versions()).head.version
    assert "chain_broken" not in run_volary("audit observer.toml", exit_code=1)
    verify_versions(cluster)
    verifications = cluster.replicas[0].verifications
    assert verifications.get_alarms() == {AGGREGATOR_ID: ((1, 1),)}
    assert all(last < head_version for _, last in verifications.get_unverified_versions())


async def test_rotation_spreads_calls_over_the_replicas_that_work():
    async def get_url(url, stall_timeout):
        return url

    replicas = ReplicaSet([])
    replicas.replace_urls(["a", "b", "c", "failed"], ["fallback"])
    next(endpoint for endpoint in replicas.rank_endpoints() if endpoint.url == "failed").record_failure()
    urls = [await replicas.call_any(get_url, 30, rotation=index) for index in range(6)]
    assert urls == ["a", "b", "c"] * 2


@pytest.mark.parametrize("cluster", [{"replica_count": 3}], indirect=True)
def test_payload_downloads_start_at_different_replicas(cluster, monkeypatch):
    async def send_and_record(url, request, stall_timeout):
        if request.path.startswith("/v1/blobs/update/"):
            first_urls.setdefault(request.path, url)
        return await send_request(url, request, stall_timeout)

    cluster.call(cluster.commit_versions())
    (client, signer), first_urls = connect_aggregator(cluster), {}
    send_request = client._transport.send_request
    monkeypatch.setattr(client._transport, "send_request", send_and_record)
    monkeypatch.setattr("volary.client.failover.Endpoint.get_sort_key", lambda endpoint, *_, **__: (endpoint.rank,))
    cluster.call(remote.RemoteAggregator(client, signer, 1).verify_committed_versions())
    assert sorted(first_urls.values()) == sorted(cluster.urls)


def test_aggregator_verifies_a_backlog_beside_a_slow_download_and_a_slow_report(cluster, monkeypatch):
    async def delay_second_version(client, manifest, *arguments):
        if (version := decode_object(manifest, Manifest).version) == 2:
            await wait_until(lambda: 7 in versions)
        mismatch = await find_mismatch(client, manifest, *arguments)
        versions.append(version)
        return mismatch

    async def delay_report(*arguments):
        await wait_until(lambda: len(versions) == 7)
        await publish_results(*arguments)

    versions = []
    cluster.call(cluster.commit_versions(7))
    monkeypatch.setattr(remote, "REPORT_INTERVAL", 0)
    monkeypatch.setattr(remote, "find_mismatch", delay_second_version)
    monkeypatch.setattr(remote, "publish_results", delay_report)
    verify_versions(cluster)
    assert sorted(versions) == list(range(1, 8))
    assert cluster.replicas[0].verifications.get_unverified_versions() == ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="retention does not wait for an aggregator")
@pytest.mark.parametrize("cluster", [{"retention": RetentionConfig(update_versions=1)}], indirect=True)
def test_slow_aggregator_verifies_every_version(cluster):
    cluster.call(cluster.commit_versions(3))
    verify_versions(cluster)
    assert cluster.replicas[0].verifications.get_unverified_versions() == ()


def test_aggregator_that_retention_overtakes_continues_with_the_newest_version(cluster, monkeypatch):
    async def expire_first_version(client, manifest, *_):
        manifests.append(manifest)
        if len(manifests) == 1:
            raise RefusalError(Reason.NOT_RETAINED, "the payloads were deleted during the download")

    manifests = []
    cluster.call(cluster.commit_versions(3))
    monkeypatch.setattr(remote, "find_mismatch", expire_first_version)
    verify_versions(cluster)
    assert manifests == [cluster.replicas[0].chain.get_manifests(version, version)[0] for version in (1, 3, 2)]


def test_aggregator_that_is_behind_prefers_a_new_version_to_its_backlog(cluster, monkeypatch):
    async def commit_during_verification(client, manifest, *_):
        manifests.append(manifest)
        if len(manifests) == 1:
            raise RefusalError(Reason.NOT_RETAINED, "the payloads were deleted during the download")
        if len(manifests) == 2:
            await cluster.commit_versions()

    manifests = []
    cluster.call(cluster.commit_versions(3))
    monkeypatch.setattr(remote, "find_mismatch", commit_during_verification)
    monkeypatch.setattr(remote, "REPORT_INTERVAL", 0)
    verify_versions(cluster)
    assert manifests == [cluster.replicas[0].chain.get_manifests(version, version)[0] for version in (1, 3, 4, 2)]


@pytest.mark.parametrize("cluster", [{"retention": RetentionConfig(update_versions=2)}], indirect=True)
def test_health_reports_an_aggregator_that_stopped(cluster, monkeypatch):
    def get_overdue_versions():
        status = cluster.call(observer.get_status())
        has_problem = any(problem.code == "verification_behind" for problem in status.health.problems)
        assert has_problem == bool(status.overdue_versions)
        return status.overdue_versions

    observer = cluster.call(cluster.connect(OBSERVER_ID))
    monkeypatch.setattr("volary.store.chain.verifications.MAX_VERIFICATION_DELAY_SECONDS", 3600)
    verify_versions(cluster)
    cluster.call(cluster.commit_versions(2))
    assert get_overdue_versions() == ()
    cluster.call(cluster.commit_versions())
    assert get_overdue_versions() == ((1, 1),)
    monkeypatch.setattr(cluster.replicas[0].pacing, "_get_time", lambda: time.monotonic() + 7200)
    assert get_overdue_versions() == ((1, 3),)
    verify_versions(cluster)
    assert get_overdue_versions() == ((1, 1),)
    cluster.call(revoke_member(cluster, AGGREGATOR_ID))
    assert get_overdue_versions() == ()
