"""Seeded random sequences of commits, roster changes, backups and restores, against a model of what was confirmed."""

import datetime
import random
import shutil
from dataclasses import dataclass, field

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.interruption import run_interrupted
from tests.support.restore import create_backup, prepare_replicas, sign_epoch, stop_replicas
from tests.support.trainers import download_model
from volary.client.store_client import StoreClient
from volary.identity.roster import add_members, revoke_members, set_record_counts
from volary.identity.signatures import Signer
from volary.operations.admin_log import AdminLog
from volary.operations.administration import change_roster
from volary.operations.pins import pin_and_save
from volary.protocol.encoding import compute_hash
from volary.protocol.messages import UpdateState
from volary.protocol.privacy import PrivacyPolicy
from volary.protocol.roster import Member, Role
from volary.store.recovery.installation import cancel_restore, install_epoch
from volary.store.recovery.roster_fields import list_differences

pytestmark = pytest.mark.integration

STEP_COUNT = 24
POLICY = PrivacyPolicy(start_time=datetime.datetime(2030, 1, 1, tzinfo=datetime.UTC), epsilon=50.0)


@dataclass
class ConfirmedData:
    """What a backup must hold. The admin's log holds the roster and the pins besides."""

    models: dict = field(default_factory=dict)
    """By version."""
    update_ids: set = field(default_factory=set)

    def copy(self):
        return ConfirmedData(dict(self.models), set(self.update_ids))


class Operator:
    """Each public method is one step, which begins and ends with a running store."""

    def __init__(self, cluster, seed):
        self._cluster, self._call, self._config, self._rng = (
            cluster,
            cluster.call,
            cluster.configs[0],
            random.Random(seed),
        )
        self._credentials = cluster.consortium.credentials[cluster.admin_id]
        self._log = AdminLog.open_chain(self._credentials, "")
        self._data, self._roster, self._pins = ConfirmedData(), cluster.consortium.roster, set()
        self._pending_trainers, self._backups, self._unused_epochs = set(), [], []
        self._used_versions, self._lost_pins = set(), set()
        self._confirm_version(0)
        self.commit_version()
        self.back_up()

    def _run_as(self, member_id, operation):
        async def run_operation():
            async with StoreClient(self._cluster.get_client_config(member_id)) as client:
                return await operation(client)

        return self._call(run_operation())

    def _confirm_version(self, version):
        assert all(version > other for other in self._used_versions)
        self._used_versions.add(version)
        self._data.models[version] = self._call(download_model(self._cluster, version))
        self._pending_trainers.clear()

    def submit_update(self):
        trainer = self._rng.choice(sorted(set(self._cluster.trainer_ids) - self._pending_trainers))
        version = max(self._data.models)
        self._pending_trainers.add(trainer)
        is_full = len(self._pending_trainers) == self._roster.parameters.buffer_size

        async def submit_and_wait(client):
            sequence = (await client.poll_head()).response.last_sequence + 1
            acknowledgement = await client.submit_update(*self._cluster.create_update(trainer, sequence, version))
            while is_full and (await client.poll_head(version, timeout=30)).head.version == version:
                continue
            return acknowledgement.update_id

        self._data.update_ids.add(self._run_as(trainer, submit_and_wait))
        if is_full:
            self._confirm_version(version + 1)

    def commit_version(self):
        self.submit_update()
        while self._pending_trainers:
            self.submit_update()

    def change_roster(self):
        roster, number = self._roster, self._rng.randrange(50, 10**6)
        observer = Member(Role.OBSERVER, (compute_hash(str(number).encode()),))
        policy = roster.privacy or POLICY
        edited = self._rng.choice(
            [
                replace(roster, parameters=replace(roster.parameters, max_staleness=number)),
                replace(roster, privacy=replace(policy, epsilon=policy.epsilon - 1)),
                set_record_counts(roster, {self._rng.choice(self._cluster.trainer_ids): number}),
                set_record_counts(roster, dict.fromkeys(self._cluster.trainer_ids)),
                add_members(roster, {f"guest/observer{number}": observer}),
                revoke_members(roster, [key for key in roster.members if key.startswith("guest/")]),
            ]
        )
        self._roster = self._run_as(
            self._cluster.admin_id,
            lambda client: change_roster(
                client, Signer(self._credentials), lambda current: replace(edited, epoch=current.epoch), self._log
            ),
        )

    def pin_head(self):
        self._pins.add(version := max(self._data.models))
        self._run_as(self._cluster.admin_id, lambda client: pin_and_save(client, self._log, version))

    def back_up(self):
        self._backups.append(self._call(create_backup(self._cluster)))
        self._backed_up_data = self._data.copy()

    def _sign_epoch(self, is_disk_lost=False):
        """An unused epoch's directory stands for another replica that has installed it."""
        candidates = [*self._backups, *([] if is_disk_lost else self._unused_epochs)]
        sources = {*self._rng.sample(candidates, self._rng.randint(0, len(candidates)))}
        sources = sorted(sources | {self._backups[-1]} if is_disk_lost else sources, key=candidates.index)
        return sign_epoch(self._cluster, [*sources, *prepare_replicas(self._cluster, [0])])

    def cancel_restore(self):
        self._call(stop_replicas(self._cluster))
        self._unused_epochs.append(self._sign_epoch()[0])
        cancel_restore(self._config)
        self._call(self._cluster.start_replicas(0))

    def restore_store(self, is_disk_lost=False):
        self._call(stop_replicas(self._cluster))
        if is_disk_lost:
            shutil.rmtree(self._config.data_directory)
            self._data, self._unused_epochs = self._backed_up_data.copy(), []
            self._lost_pins |= self._pins - self._data.models.keys()
            self._pins -= self._lost_pins
        for _ in range(self._rng.randrange(3)):  # The installation is interrupted, or its epoch is never started.
            path, _ = self._sign_epoch(is_disk_lost)
            run_interrupted(lambda: install_epoch(self._config, path), self._rng.randrange(80))  # noqa: B023
        path, report = self._sign_epoch(is_disk_lost)
        assert report.losses == [f"the pin of version {version}" for version in sorted(self._lost_pins)]
        assert report.restored_version == max(self._data.models)
        install_epoch(self._config, path)
        self._call(self._cluster.start_replicas(0))
        self._confirm_version(report.epoch)
        assert np.array_equal(self._data.models[report.epoch], self._data.models[report.restored_version])
        self._run_as(self._cluster.admin_id, self._check_store)

    def restore_lost_disk(self):
        self.restore_store(is_disk_lost=True)

    async def _check_store(self, client):
        assert list_differences(self._roster, (await client.get_roster())[0]) == []
        assert set((await client.get_state()).pins) == self._pins
        for version, model in self._data.models.items():
            assert np.array_equal(await download_model(self._cluster, version), model)
        for update_id in self._data.update_ids:
            assert (await client.get_outcome(update_id)).state in (UpdateState.MERGED, UpdateState.REJECTED)


@pytest.mark.parametrize("seed", [*range(5), 110])
def test_restores_keep_exactly_what_was_confirmed(cluster, run_volary, seed):
    operator = Operator(cluster, seed)
    weights = {
        operator.submit_update: 3,
        operator.commit_version: 2,
        operator.change_roster: 4,
        operator.pin_head: 1,
        operator.back_up: 1,
        operator.cancel_restore: 2,
        operator.restore_store: 1,
        operator.restore_lost_disk: 1,
    }
    for run_step in [
        *random.Random(seed).choices([*weights], [*weights.values()], k=STEP_COUNT),
        operator.restore_store,
    ]:
        run_step()
    assert "Audit failed" not in run_volary("audit aggregator.toml", exit_code=3)
