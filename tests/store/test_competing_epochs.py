"""A restored epoch beside the replicas of another."""

import asyncio
import shutil
from unittest import mock

import numpy as np
import pytest

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from tests.support.restore import (
    create_path,
    lose_disks,
    prepare_replicas,
    restore_store,
    sign_epoch,
    stop_replicas,
    wait_for_copies,
    wait_until_ready,
)
from tests.support.trainers import change_roster, download_model
from volary.identity.roster import add_members
from volary.protocol.errors import InputError, Reason, UnavailableError
from volary.protocol.messages import Witness
from volary.store.ledger.membership import Membership
from volary.store.recovery.installation import cancel_restore, install_epoch

pytestmark = pytest.mark.integration


async def test_minority_restores_alone_ignores_the_old_majority_and_grows_again(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions(2)
        await wait_for_copies(cluster, 2)
        members = cluster.replicas[0].ledger.view.roster.members
        epoch = (await restore_store(cluster, indices=[0])).epoch
        observer = await cluster.connect(OBSERVER_ID, replica_index=0)
        await cluster.start_replicas(1, 2, wait=False)
        await cluster.commit_versions()
        await cluster.stop_replica(0)
        await cluster.start_replicas(0)
        assert (await cluster.commit_versions()).head.version == epoch + 2
        for index in (1, 2):
            member_id = cluster.replica_ids[index]
            await change_roster(cluster, lambda roster: add_members(roster, {member_id: members[member_id]}))  # noqa: B023
            await wait_until(lambda: cluster.replicas[index].publisher.is_ready)  # noqa: B023
        await wait_until_ready(cluster)
        await cluster.commit_versions()
        assert (await observer.poll_head()).head.version == epoch + 3
        assert {replica.ledger.view.control.epoch for replica in cluster.replicas.values()} == {epoch}


async def test_two_epochs_for_one_preparation_start_neither_and_a_third_succeeds(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions(2)
        await wait_for_copies(cluster, 2)
        model = await download_model(cluster)
        await stop_replicas(cluster)

        def install_two_epochs():
            prepared = prepare_replicas(cluster, range(3))
            first, second = (sign_epoch(cluster, prepared)[0] for _ in range(2))
            for config, path in zip(cluster.configs, (first, second, second), strict=True):
                install_epoch(config, path)
            with pytest.raises(InputError, match="only once"):
                install_epoch(cluster.configs[0], second)

        await asyncio.to_thread(install_two_epochs)
        await cluster.start_replicas(0, 1, 2, wait=False)
        await wait_until(lambda: len(list(cluster.configs[0].data_directory.glob("retired-*"))) == 2)
        with pytest.raises(UnavailableError):
            await (await cluster.connect(OBSERVER_ID, timeout=8)).poll_head()
        await restore_store(cluster)
        assert np.array_equal(await download_model(cluster), model)
        await cluster.commit_versions()


async def test_store_of_an_ended_epoch_halts_at_the_first_reader_of_the_new_one(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        await stop_replicas(cluster)
        directories = [config.data_directory for config in cluster.configs]
        old_disks = [directory.rename(create_path(cluster, "old")) for directory in directories]
        await restore_store(cluster, *old_disks)
        witness = Witness((await cluster.commit_versions()).response.head)
        await lose_disks(cluster)
        for old_disk, directory in zip(old_disks, directories, strict=True):
            old_disk.rename(directory)
        await cluster.start_replicas(0, 1, 2)
        with pytest.raises(UnavailableError, match=Reason.HALTED):
            await (await cluster.connect(OBSERVER_ID, timeout=0, witness=witness)).poll_head()


async def test_client_follows_restores_at_disjoint_replicas_and_counts_only_their_refusals(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        await wait_for_copies(cluster, 1)
        client = await cluster.connect(OBSERVER_ID)
        await client.follow_roster("")
        for index in (0, 1):
            epoch = (await restore_store(cluster, indices=[index])).epoch
            assert (await client.poll_head()).head.version == epoch
            await client.follow_roster("")
            assert client.replica_list.urls == {cluster.urls[index]}
        await (new_client := await cluster.connect(cluster.admin_id)).get_roster()
        assert await new_client.get_record_block(0) is None


async def test_replicas_that_cancelled_keep_their_data_when_the_installed_one_runs(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions(2)
        await wait_for_copies(cluster, 2)
        await stop_replicas(cluster)

        def install_at_one():
            install_epoch(cluster.configs[0], sign_epoch(cluster, prepare_replicas(cluster, range(3)))[0])
            for config in cluster.configs[1:]:
                cancel_restore(config)

        await asyncio.to_thread(install_at_one)
        with mock.patch.object(Membership, "leave_epoch", autospec=True, side_effect=Membership.leave_epoch) as leave:
            await cluster.start_replicas(0, 1, 2, wait=False)
            await wait_until(lambda: leave.call_count >= 6)
        assert not [path for config in cluster.configs[1:] for path in config.data_directory.glob("retired-*")]
        await cluster.stop_replica(0)
        shutil.rmtree(cluster.configs[0].data_directory)
        await cluster.start_replicas(0)
        await wait_until_ready(cluster)
        assert (await cluster.commit_versions()).head.version == 3
