"""Retention, repair and the detection of lost data, on real replicas."""

import shutil

import msgspec
import numpy as np
import pytest

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from tests.support.restore import restore_store, shift_issue_time
from volary.aggregation.registry import RULE_VERSION
from volary.client.download import download_version
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.identity.signatures import Signer
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import Head, UpdateState, Witness
from volary.protocol.roster import Role, Signature
from volary.protocol.update import compute_update_id
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration

SHORT_RETENTION = RetentionConfig(update_versions=1, delta_versions=2, snapshot_interval=2)


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr("volary.store.server.tasks.RETENTION_INTERVAL", 0.1)


async def submit_update(cluster, index, sequence=1, base_version=0):
    trainer = cluster.trainer_ids[index]
    client = await cluster.connect(trainer, timeout=0)
    header, payload = cluster.create_update(trainer, sequence, base_version)
    await client.submit_update(header, payload)
    return client, header, payload


def corrupt_payloads(cluster):
    """In place: if a concurrent read then finds the file truncated, it appends its intact copy again."""
    for path in cluster.directory.glob("*/*/blobs/update/*"):
        with path.open("r+b") as file:
            file.seek(path.stat().st_size - 1)
            file.write(b"?")


async def test_retention_keeps_recent_and_pinned_versions_only(tmp_path):
    async with Cluster(tmp_path, retention=SHORT_RETENTION) as cluster:
        admin = await cluster.connect(cluster.admin_id)
        await cluster.commit_versions(3)
        await admin.pin_version(3)
        *_, pinned_model = await download_version(admin, 3)
        await cluster.commit_versions(8)
        replica = cluster.replicas[0]
        await wait_until(lambda: sorted(replica.snapshots.by_version) == [0, 2, 8, 10])
        await wait_until(lambda: len(replica.blobs.directory.list_names(BlobKind.UPDATE)) == 3)
        await cluster.commit_versions(2)
        await wait_until(
            lambda: replica.chain.list_delta_hashes(5, 5)[0] not in replica.blobs.directory.list_names(BlobKind.DELTA)
        )
        assert np.array_equal((await download_version(admin, 3))[-1], pinned_model)
        for call in (download_version(admin, 5), admin.pin_version(5)):
            with pytest.raises(RefusalError) as caught:
                await call
            assert caught.value.reason is Reason.NOT_RETAINED
        assert len(await admin.get_manifests(0, 13)) == 14


async def test_download_of_a_committed_version_waits_for_a_replica_that_lags(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        observer = await cluster.connect(OBSERVER_ID)
        lagging_heads, poll_head = [await observer.poll_head()], observer.poll_head
        await cluster.commit_versions()

        async def poll_lagging_head(*arguments):
            return lagging_heads.pop() if lagging_heads else await poll_head(*arguments)

        monkeypatch.setattr(observer, "poll_head", poll_lagging_head)
        assert (await download_version(observer, 1))[0].version == 1


async def test_wiped_replica_repairs_itself_and_then_serves_alone_with_one_other(tmp_path):
    async with Cluster(tmp_path, replica_count=3, retention=SHORT_RETENTION) as cluster:
        await cluster.commit_versions(13)
        _, header, _ = await submit_update(cluster, 3, base_version=13)
        *_, model = await download_version(await cluster.connect(OBSERVER_ID), 13)
        await cluster.stop_replica(0)
        shutil.rmtree(cluster.configs[0].data_directory)
        await cluster.start_replicas(0)
        replica = cluster.replicas[0]
        assert compute_update_id(header) in replica.blobs.directory.list_names(BlobKind.UPDATE)
        await wait_until(lambda: sorted(replica.snapshots.by_version) == [0, 10, 12])
        await cluster.stop_replica(1)
        observer = await cluster.connect(OBSERVER_ID, 0)
        assert np.array_equal((await download_version(observer, 13))[-1], model)


@pytest.mark.parametrize("is_uploaded_again", [True, False])
async def test_destroyed_payload_is_uploaded_again_or_rejected_with_a_reason(tmp_path, monkeypatch, is_uploaded_again):
    monkeypatch.setattr("volary.store.submit.payload_repair.REUPLOAD_GRACE_SECONDS", 60 if is_uploaded_again else 0.2)
    async with Cluster(tmp_path) as cluster:
        client, header, payload = await submit_update(cluster, 0)
        update_id = compute_update_id(header)
        corrupt_payloads(cluster)
        for index in (1, 2):
            await submit_update(cluster, index)
        if is_uploaded_again:
            await wait_until(lambda: cluster.replicas[0].outcomes.get_cached_outcome(update_id).is_payload_missing)
            assert (await client.get_status()).waiting_for == "payloads"
            await client.submit_update(header, payload)
        await client.poll_head(0, timeout=30)
        outcome = await client.get_outcome(update_id)
        expected = (UpdateState.MERGED, None) if is_uploaded_again else (UpdateState.REJECTED, "payload_unavailable")
        assert (outcome.state, outcome.reason) == expected


async def test_full_disk_refuses_submits_and_keeps_pending_updates(tmp_path):
    async with Cluster(tmp_path) as cluster:
        client, header, _ = await submit_update(cluster, 0)
        replica = cluster.replicas[0]
        replica.config = msgspec.structs.replace(replica.config, min_free_disk_bytes=2**52)
        with pytest.raises(UnavailableError, match=Reason.DISK_FULL):
            await submit_update(cluster, 1)
        assert (await client.get_status()).waiting_for == "disk_space"
        assert (await client.get_outcome(compute_update_id(header))).state is UpdateState.PENDING


@pytest.mark.parametrize("lost", ["head", "acknowledgement"])
async def test_reverted_disk_halts_the_store_until_a_restore_skips_the_lost_numbers(tmp_path, lost):
    async with Cluster(tmp_path) as cluster:
        data_directory = cluster.configs[0].data_directory
        await cluster.commit_versions(1)
        await cluster.stop_replica(0)
        shutil.copytree(data_directory, tmp_path / "backup")
        await cluster.start_replicas(0)
        head = await cluster.commit_versions(2)
        client, *_ = await submit_update(cluster, 3, base_version=3)
        witness = Witness(head.response.head) if lost == "head" else Witness(None, client.witness.acknowledgement)
        await cluster.stop_replica(0)
        shutil.rmtree(data_directory)
        shutil.move(tmp_path / "backup", data_directory)
        await cluster.start_replicas(0)

        admin = await cluster.connect(cluster.admin_id, timeout=0)
        with pytest.raises(UnavailableError, match=Reason.HALTED):
            await admin.present_witness(witness)
        with pytest.raises(UnavailableError, match=Reason.HALTED):
            await submit_update(cluster, 0, 2, 1)
        epoch = (await restore_store(cluster)).epoch
        recovered = (await (await cluster.connect(OBSERVER_ID)).poll_head()).head
        assert (recovered.epoch, recovered.version) == (epoch, epoch) and epoch > 3
        await (await cluster.connect(cluster.admin_id)).present_witness(witness)
        assert (await cluster.commit_versions(1)).head.version == epoch + 1


async def test_forged_witness_cannot_halt_the_store(tmp_path):
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.trainer_ids[0])
        signed_head = (await client.poll_head()).response.head
        forged_body = cluster.replicas[0].signer.sign(Head(0, 99, "0" * 64)).body
        with pytest.raises(RefusalError) as caught:
            await client.present_witness(Witness(msgspec.structs.replace(signed_head, body=forged_body)))
        assert caught.value.reason is Reason.SIGNATURE_INVALID
        assert (await cluster.commit_versions(1)).head.epoch == 0


async def test_unlisted_certificates_halt_only_with_a_majority_and_the_own_later_key(tmp_path, monkeypatch):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        directory, client = cluster.consortium.directory, await cluster.connect(cluster.admin_id, 0)
        own_id, second_id, third_id = cluster.replica_ids

        def create_signer(member_id, offset_seconds):
            with monkeypatch.context() as patch:
                shift_issue_time(patch, offset_seconds)
                specification = MemberSpec(member_id, Role.REPLICA, cluster.urls[0])
                return Signer(provision_member(directory, load_authority(directory), specification)[0])

        def create_witness(first, *others):
            signed = first.sign(Head(0, 99, "0" * 64))
            cosignatures = tuple(Signature(signer.certificate, signer.sign_body(signed.body)) for signer in others)
            return Witness(msgspec.structs.replace(signed, cosignatures=cosignatures))

        own, second, third, foreign = (create_signer(key, 2) for key in (own_id, second_id, third_id, "other/store"))
        earlier, listed = create_signer(own_id, -3600), cluster.replicas[0].signer
        for signers in ([own], [own, own], [own, foreign], [earlier, second], [listed, second], [second, third]):
            await client.present_witness(create_witness(*signers))
        await cluster.commit_versions()
        with pytest.raises(RefusalError, match=Reason.HALTED):
            await cluster.replicas[0].witnesses.check_witness(create_witness(second, own))


async def test_seal_of_a_release_that_no_longer_runs_is_finished(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.commit.committer.require_rule_version", lambda *_: RULE_VERSION + 1)
    monkeypatch.setattr("volary.store.commit.scheduler.FOREIGN_RULE_TIMEOUT", 0.2)
    async with Cluster(tmp_path) as cluster:
        head = await cluster.commit_versions(1)
        assert head.manifest.seal.rule_version == RULE_VERSION
