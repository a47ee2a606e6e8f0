"""A store that was restored from an older backup: the halt, `store recover`, and what both report."""

import errno
import os
import re
import shutil
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, wait_until
from volary.client.download import LocalModel, download_version, fetch_genesis, follow_route, plan_route
from volary.client.store_client import StoreClient
from volary.evaluation.state import EvaluationState
from volary.identity import certificates
from volary.identity.pem import encode_pem, load_authority, load_certificate, load_private_key
from volary.identity.roster import compute_roster_hash, renew_member, revoke_old_certificates
from volary.identity.signatures import Signer, sign_object
from volary.operations.administration import change_roster
from volary.operations.change_log import ChangeLog
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import encode_object
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError
from volary.protocol.evaluation import VersionQuality
from volary.protocol.messages import Head, Witness
from volary.protocol.roster import Role
from volary.store.chain.index import RECENT_VERSION_COUNT
from volary.store.ledger.view import CONTROL_KEY, Control

pytestmark = pytest.mark.integration


class RestorableStore:
    def __init__(self, cluster):
        self.cluster = cluster
        self.call = cluster.call
        self.admin_credentials = cluster.consortium.credentials[cluster.admin_id]
        self._data_directory = cluster.configs[0].data_directory
        self._backup_directory = cluster.directory / "backup"

    @property
    def view(self):
        return self.cluster.replicas[0].ledger.view

    def connect(self, member_id, **options):
        return self.call(self.cluster.connect(member_id, **options))

    def commit_versions(self, count=1):
        """Return a witness of the last one."""
        return Witness(self.call(self.cluster.commit_versions(count)).response.head)

    def restart_replica(self, action=lambda: None):
        self.call(self.cluster.stop_replica(0))
        action()
        self.call(self.cluster.start_replicas(0))

    def create_backup(self):
        shutil.rmtree(self._backup_directory, ignore_errors=True)
        self.restart_replica(lambda: shutil.copytree(self._data_directory, self._backup_directory))

    def restore_backup(self):
        def replace_directory():
            shutil.rmtree(self._data_directory)
            shutil.copytree(self._backup_directory, self._data_directory)

        self.restart_replica(replace_directory)

    def halt_store(self, witness):
        with pytest.raises(UnavailableError, match=Reason.HALTED):
            self.call(self.connect(OBSERVER_ID, timeout=0).present_witness(witness))

    def poll_head(self):
        return self.call(self.connect(OBSERVER_ID).poll_head()).head

    def change_roster(self, edit):
        change_log = ChangeLog.open_chain(self.admin_credentials, "")
        self.call(change_roster(self.connect(self.cluster.admin_id), Signer(self.admin_credentials), edit, change_log))

    def renew_certificate(self, member_id, has_new_key=False):
        credentials = self.cluster.consortium.credentials[member_id]
        previous = load_certificate(credentials.certificate)
        key = certificates.create_private_key() if has_new_key else load_private_key(credentials.private_key, previous)
        identity, authority = Signer(credentials).identity, load_authority(self.cluster.consortium.directory)
        certificate = certificates.issue_certificate(authority, identity, key.public_key())
        self.change_roster(
            lambda roster: renew_member(roster, member_id, certificates.compute_fingerprint(certificate))
        )
        credentials.certificate.write_bytes(encode_pem(certificate))
        credentials.private_key.write_bytes(encode_pem(key))

    def assert_names_no_model(self, version):
        with pytest.raises(RefusalError, match=f"version {version} was lost"):
            self.call(download_version(self.connect(OBSERVER_ID), version))


@pytest.fixture
def store(cluster):
    """It has a backup of version 1."""
    restorable = RestorableStore(cluster)
    restorable.commit_versions()
    restorable.create_backup()
    return restorable


@pytest.mark.parametrize("reused_count", [0, 1, 3])
def test_lost_numbers_name_no_model(store, run_volary, monkeypatch, reused_count):
    # An embedded store that pauses between two reads has lost nothing meanwhile.
    monkeypatch.setattr("volary.store.ledger.transactions._MAX_READ_GAP_SECONDS", 0)
    witness = store.commit_versions(2)
    store.restore_backup()
    for _ in range(reused_count):
        store.call(store.cluster.commit_versions())
    store.halt_store(witness)
    store.restart_replica()
    assert "Lost: versions 2 to 3." in run_volary("store recover admin.toml")
    assert store.poll_head().version == 4
    for command in ("export admin.toml model --version 2", "pin admin.toml 3", "rollback admin.toml 2"):
        with pytest.raises(RefusalError, match="names no model"):
            run_volary(command)
    for version in (1, 4):
        run_volary(f"export admin.toml model --version {version}")
    store.commit_versions()


@pytest.mark.parametrize("reused_count", [1, 4])
def test_number_reused_before_a_restart_and_the_halt_names_no_model(store, run_volary, reused_count):
    witness = store.commit_versions(3)
    store.restore_backup()
    store.commit_versions(reused_count)
    store.restart_replica()
    store.halt_store(witness)
    assert "Lost: versions 2 to 4." in run_volary("store recover admin.toml")
    store.assert_names_no_model(2)
    run_volary("export admin.toml model --version 1")


@pytest.mark.parametrize("lost_count", [1, RECENT_VERSION_COUNT + 1])
def test_surviving_version_from_a_fast_clock_is_not_lost(store, run_volary, monkeypatch, lost_count):
    with monkeypatch.context() as patch:
        clock = SimpleNamespace(time=lambda: time.time() + 3600, monotonic=time.monotonic)
        patch.setattr("volary.store.commit.committer.time", clock)
        store.commit_versions()
    store.create_backup()
    witness = store.commit_versions(lost_count)
    store.restore_backup()
    store.halt_store(witness)
    lost_versions = "version 3" if lost_count == 1 else f"versions 3 to {2 + lost_count}"
    assert f"Lost: {lost_versions}." in run_volary("store recover admin.toml")


def test_number_reused_under_a_slow_clock_before_a_restart_names_no_model(store, run_volary, monkeypatch):
    witness = store.commit_versions(2)
    store.restore_backup()
    clock = SimpleNamespace(time=lambda: time.time() - 3600, monotonic=time.monotonic)
    monkeypatch.setattr("volary.store.commit.committer.time", clock)
    store.commit_versions()
    store.restart_replica()
    store.halt_store(witness)
    run_volary("store recover admin.toml")
    store.assert_names_no_model(2)


def test_recovery_does_not_restore_a_pin_that_another_admin_removed(store, run_volary):
    run_volary("pin admin.toml 1")
    store.call(store.connect(store.cluster.admin_id).unpin_version(1))
    with pytest.raises(RefusalError, match="not halted"):
        run_volary("store recover admin.toml")


def test_pin_that_was_lost_after_an_earlier_unpin_is_restored(store, run_volary):
    for command in ("pin", "unpin"):
        run_volary(f"{command} admin.toml 1")
    store.create_backup()
    for command in ("pin", "unpin", "pin"):
        run_volary(f"{command} admin.toml 1")
    store.restore_backup()
    assert "Restored the lost pin of version 1." in run_volary("store recover admin.toml")
    store.call(store.connect(store.cluster.admin_id).unpin_version(1))
    with pytest.raises(RefusalError, match="not halted"):
        run_volary("store recover admin.toml")
    assert store.view.pins == ()


def test_lost_number_is_not_the_best_version(store, run_volary):
    witness = store.commit_versions(2)
    store.restore_backup()
    store.commit_versions()
    figures = tuple(VersionQuality(version, time.time(), 0.5, 3) for version in (1, 2))
    state = EvaluationState(version=2, versions=figures, candidates=figures)
    assert store.call(store.cluster.replicas[0].ledger.replace_evaluation(state))
    store.halt_store(witness)
    run_volary("store recover admin.toml")
    assert "Pinned version 1, the best so far." in run_volary("reset-evaluation admin.toml")


def test_recovery_of_a_running_store_is_refused_but_a_retry_is_not(store, run_volary):
    with pytest.raises(RefusalError, match="not halted"):
        run_volary("store recover admin.toml")
    witness = store.commit_versions()
    store.restore_backup()
    store.halt_store(witness)
    witnesses = store.cluster.replicas[0].witnesses
    assert store.call(witnesses.recover_store("a" * 32)) == store.call(witnesses.recover_store("a" * 32))
    with pytest.raises(RefusalError, match=r"not halted.*lost version 2"):
        run_volary("store recover admin.toml")
    assert store.poll_head().epoch == 1


def test_witness_after_the_recovery_raises_the_head_without_a_halt(store, run_volary):
    early_witness, late_witness = store.commit_versions(), store.commit_versions(3)
    store.restore_backup()
    store.halt_store(early_witness)
    run_volary("store recover admin.toml")
    assert store.poll_head().version == 3
    head = store.call(store.connect(OBSERVER_ID, witness=late_witness).poll_head()).head
    assert (head.epoch, head.version) == (1, 6)
    for version in (2, 3, 5):
        store.assert_names_no_model(version)
    store.commit_versions()


def test_second_restore_of_the_same_backup_starts_another_epoch(store, run_volary):
    for epoch in (1, 2):
        witness = store.commit_versions()
        store.restore_backup()
        store.halt_store(witness)
        run_volary("store recover admin.toml")
        assert (store.poll_head().epoch, store.poll_head().version) == (epoch, 1 + 2 * epoch)
    store.assert_names_no_model(3)


def test_halted_store_records_which_trainers_have_reconnected(store):
    witness = store.commit_versions()
    store.restore_backup()
    trainer = store.cluster.trainer_ids[0]
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        store.call(store.connect(trainer, timeout=0, witness=witness).poll_head())
    assert list(store.cluster.replicas[0].contacts.get_trainer_ages()) == [trainer]


@pytest.mark.parametrize("has_new_key", [False, True])
def test_admin_with_a_lost_certificate_recovers_the_store(store, run_volary, has_new_key):
    admin_id = store.cluster.admin_id
    run_volary("consortium set admin.toml --max-staleness 100")
    store.renew_certificate(admin_id, has_new_key)
    store.change_roster(lambda roster: revoke_old_certificates(roster, [admin_id]))
    witness, roster = store.commit_versions(), store.view.roster
    store.restore_backup()
    store.halt_store(witness)
    run_volary("store recover admin.toml")
    assert (store.view.roster, store.poll_head().epoch) == (roster, 1)


def test_revocation_and_pin_are_restored_and_other_losses_are_reported(store, run_volary):
    store.commit_versions()
    for command in (
        "consortium revoke admin.toml bank3",
        "pin admin.toml 1",
        "pin admin.toml 2",
        "rollback admin.toml 1",
    ):
        run_volary(command)
    witness = store.commit_versions()
    store.restore_backup()
    store.halt_store(witness)
    output = run_volary("store recover admin.toml")
    assert "Restored the lost roster 1." in output
    assert "bank3/trainer" not in store.view.roster.members
    assert store.view.pins == (1,)
    assert "The pin of version 2 is lost" in output
    assert "The rollback to version 1 in version 3 is lost" in output
    run_volary("audit admin.toml")


@pytest.mark.parametrize("is_halted", [False, True])
def test_pinned_version_that_no_other_client_has_seen_is_lost_too(store, run_volary, is_halted):
    witness = store.commit_versions()
    store.commit_versions()
    run_volary("pin admin.toml 3")
    store.restore_backup()
    if is_halted:
        store.halt_store(witness)
    assert "The pin of version 3 is lost" in run_volary("store recover admin.toml")
    assert store.poll_head().version == 4
    store.assert_names_no_model(3)


@pytest.mark.parametrize("reused_count", [1, 2])
@pytest.mark.parametrize("command", ["pin admin.toml 2", "rollback admin.toml 2"])
def test_command_after_a_restore_keeps_the_saved_head_that_proves_the_loss(store, run_volary, command, reused_count):
    store.commit_versions()
    run_volary("pin admin.toml 2")
    store.restore_backup()
    store.commit_versions(reused_count)
    with pytest.raises(UnavailableError, match="volary store recover"):
        run_volary(f"{command} --timeout 1")
    assert "The pin of version 2 is lost" in run_volary("store recover admin.toml")
    store.assert_names_no_model(2)
    for _ in range(2):
        run_volary("pin admin.toml 1")
    assert store.view.pins == (1,)


def test_download_passes_through_lost_numbers_without_being_at_one(store, run_volary):
    witness = store.commit_versions(3)
    store.restore_backup()
    store.commit_versions()
    store.halt_store(witness)
    run_volary("store recover admin.toml")

    async def follow_chain():
        client = await store.cluster.connect(OBSERVER_ID)
        head = await client.poll_head()
        model = LocalModel(await fetch_genesis(client, head))
        route = await plan_route(client, model, head, head.head.version)
        changes = follow_route(model, route, lambda kind, name, _: client.get_blob(kind, name))
        versions = [model.position.version async for _ in changes if model.position]
        assert np.array_equal(model.values, await store.cluster.replicas[0].archive.build_model(5))
        return versions

    assert store.call(follow_chain()) == [0, 1, 5]


def test_lost_roster_is_restored_without_a_halt_and_blocks_other_changes(store, run_volary):
    run_volary("consortium revoke admin.toml bank3")
    store.restore_backup()
    with pytest.raises(InputError, match="store recover"):
        run_volary("consortium set admin.toml --max-staleness 100")
    assert "Restored the lost roster 1" in run_volary("store recover admin.toml")
    assert "bank3/trainer" not in store.view.roster.members
    run_volary("consortium set admin.toml --max-staleness 100")


@pytest.mark.parametrize("has_change_log", [False, True])
def test_successor_does_not_undo_a_lost_revocation(store, run_volary, has_change_log):
    run_volary("consortium revoke admin.toml bank3")
    witness = store.commit_versions()
    run_volary("export admin.toml model.safetensors")
    store.restore_backup()
    if not has_change_log:  # Another admin made the revocation.
        shutil.rmtree(store.admin_credentials.private_key.with_suffix(".changes"))
        store.halt_store(witness)
    with pytest.raises((InputError, UnavailableError), match="lacks rosters" if has_change_log else Reason.HALTED):
        run_volary("consortium create-successor admin.toml next model.safetensors")
    assert not list(Path().glob("**/*next*"))


def test_successor_is_refused_if_the_store_has_lost_a_saved_head(store, run_volary):
    store.commit_versions()
    run_volary("pin admin.toml 2")
    store.restore_backup()
    store.commit_versions()
    run_volary("export admin.toml model.safetensors --version 2")
    with pytest.raises(UnavailableError, match="volary store recover"):
        run_volary("consortium create-successor admin.toml next model.safetensors --timeout 1")
    assert not list(Path().glob("**/*next*"))
    assert "Lost: version 2." in run_volary("store recover admin.toml")
    run_volary("export admin.toml model.safetensors")
    assert "Created model next" in run_volary("consortium create-successor admin.toml next model.safetensors")


@pytest.mark.parametrize("command", ["store recover second/admin-1.toml", "pin admin.toml 1"])
def test_successor_is_refused_while_another_admins_roster_is_lost(store, run_volary, command):
    add_second_admin(run_volary)
    store.create_backup()
    run_volary("consortium revoke second/admin-1.toml bank3")
    store.commit_versions()
    run_volary("pin admin.toml 2")
    run_volary("export admin.toml model.safetensors --version 1")
    store.restore_backup()
    run_volary("store recover admin.toml")
    with pytest.raises(InputError, match="has lost roster 2"):
        run_volary("consortium create-successor admin.toml next model.safetensors")
    run_volary(command)
    assert "Created model next" in run_volary("consortium create-successor admin.toml next model.safetensors")


def test_revocation_is_restored_with_the_earlier_rosters_of_another_admin(store, run_volary):
    admin = store.connect(store.cluster.admin_id)
    for _ in range(2):
        store.call(change_roster(admin, Signer(store.admin_credentials), lambda roster: roster))
    run_volary("consortium revoke admin.toml bank3")
    witness, roster = store.commit_versions(), store.view.roster
    store.restore_backup()
    store.halt_store(witness)
    assert "Restored the lost roster 3." in run_volary("store recover admin.toml")
    assert store.view.roster == roster


def test_pending_updates_of_readded_trainers_do_not_delay_a_lost_revocation(store, run_volary):
    cluster, members = store.cluster, store.view.roster.members
    update_ids = []
    for trainer in cluster.trainer_ids[:2]:
        client = store.connect(trainer)
        update_ids.append(store.call(client.submit_update(*cluster.create_update(trainer, 2, 1))).update_id)
    store.create_backup()
    for trainer in cluster.trainer_ids[:2]:
        run_volary(f"consortium revoke admin.toml {trainer}")
        store.change_roster(lambda roster: replace(roster, members=members))
    run_volary("consortium revoke admin.toml bank3")
    witness, roster = store.commit_versions(), store.view.roster
    store.restore_backup()
    store.halt_store(witness)
    assert "Restored the lost roster 5.\nThe store accepts writes." in run_volary("store recover admin.toml")
    assert store.view.roster == roster
    store.commit_versions()
    assert {cluster.replicas[0].chain.get_outcome(name).state for name in update_ids} == {"rejected"}
    run_volary("audit admin.toml")


def test_revocation_that_conflicts_with_a_newer_roster_is_reported(store, run_volary):
    run_volary("consortium revoke admin.toml bank3")
    store.restore_backup()
    admin = store.connect(store.cluster.admin_id)
    store.call(change_roster(admin, Signer(store.admin_credentials), lambda roster: roster))
    assert "Repeat the lost roster change: revoke bank3/trainer." in run_volary("store recover admin.toml")
    assert "bank3/trainer" not in store.view.roster.members
    run_volary("consortium revoke admin.toml bank2")


def test_reported_revocation_is_listed_again_after_another_restore(store, run_volary):
    run_volary("consortium revoke admin.toml bank3")
    witness = store.commit_versions()
    store.restore_backup()
    admin = store.connect(store.cluster.admin_id)
    store.call(change_roster(admin, Signer(store.admin_credentials), lambda roster: roster))
    assert "Repeat the lost roster change: revoke bank3/trainer" in run_volary("store recover admin.toml")
    store.restore_backup()
    store.halt_store(witness)
    assert re.search(r"Reported before.*revoke bank3/trainer", run_volary("store recover admin.toml"))


def test_only_the_lost_changes_of_a_conflicting_roster_are_listed(store, run_volary):
    first, second, third, fourth = store.cluster.trainer_ids[:4]
    for command in ("set admin.toml -S 50 --max-trainers-per-bank 4", f"revoke admin.toml {third} {fourth}"):
        run_volary(f"consortium {command}")
    store.restore_backup()

    def edit_roster(roster):
        members = {key: member for key, member in roster.members.items() if key not in (first, third)}
        members["bank9/trainer"] = replace(members[second], fingerprints=("0" * 64,))
        parameters = replace(roster.parameters, max_trainers_per_bank=4, downlink_bytes_per_second=1000)
        return replace(roster, members=members, parameters=parameters)

    store.call(change_roster(store.connect(store.cluster.admin_id), Signer(store.admin_credentials), edit_roster))
    changes = re.findall(r"Repeat the lost roster change: (.*)\.", run_volary("store recover admin.toml"))
    assert changes == [f"revoke {fourth}", "set --max-staleness 50"]


def test_admin_that_was_added_after_the_backup_recovers_the_store(store, run_volary):
    run_volary("consortium request second/admin-1")
    run_volary("consortium add admin.toml second/admin-1.csr --bank second --role admin")
    run_volary(f"consortium revoke second/admin-1.toml {store.cluster.admin_id}")
    witness, roster = store.commit_versions(), store.view.roster
    store.restore_backup()
    store.halt_store(witness)
    run_volary("store recover second/admin-1.toml")
    assert (store.view.roster, store.poll_head().epoch) == (roster, 1)
    with pytest.raises(RefusalError, match=Reason.NOT_A_MEMBER):
        run_volary("store recover admin.toml")
    assert store.view.roster == roster


def test_pin_of_a_number_that_a_late_witness_withdraws_is_reported(store, run_volary):
    early_witness, late_witness = store.commit_versions(), store.commit_versions(3)
    store.restore_backup()
    store.halt_store(early_witness)
    run_volary("store recover admin.toml")
    store.commit_versions()
    for version in (1, 4):
        run_volary(f"pin admin.toml {version}")
    store.call(store.connect(OBSERVER_ID, witness=late_witness).poll_head())
    assert store.call(store.connect(OBSERVER_ID).get_status()).pinned_versions == (1,)
    assert "The pin of version 4 is lost" in run_volary("store recover admin.toml")
    store.restart_replica()
    assert store.view.pins == (1,)


def test_read_only_change_log_hides_no_loss(store, run_volary, monkeypatch):
    store.commit_versions()
    for command in ("pin admin.toml 2", "rollback admin.toml 1"):
        run_volary(command)
    store.restore_backup()
    unlink = Path.unlink

    def unlink_writable_file(path, **options):
        if ".changes" in str(path):
            raise OSError(errno.EROFS, "Read-only file system")
        unlink(path, **options)

    monkeypatch.setattr(Path, "unlink", unlink_writable_file)
    output = run_volary("store recover admin.toml")
    assert "The pin of version 2 is lost" in output
    assert "The rollback to version 1 in version 3 is lost" in output


@pytest.mark.parametrize("command", ["store recover admin.toml", "consortium revoke admin.toml bank2"])
def test_unreadable_change_log_hides_no_lost_revocation(store, run_volary, monkeypatch, command):
    witness = store.commit_versions()
    run_volary("consortium revoke admin.toml bank3")
    store.restore_backup()
    if "recover" in command:
        store.halt_store(witness)

    def inject_error(function):
        def call_function(path, *arguments, **options):
            if ".changes" in str(path):
                raise OSError(errno.EACCES, "Permission denied", str(path))
            return function(path, *arguments, **options)

        return call_function

    with monkeypatch.context() as patch:
        for name in ("listdir", "scandir", "open"):
            patch.setattr(os, name, inject_error(getattr(os, name)))
        with pytest.raises(InputError, match=r"\.changes.*Permission denied"):
            run_volary(command)
    assert "Restored the lost roster 1." in run_volary("store recover admin.toml")
    assert "bank3/trainer" not in store.view.roster.members


def test_unrecoverable_best_version_does_not_block_a_reset_of_the_evaluation(store, run_volary, monkeypatch):
    monkeypatch.setattr("volary.store.server.tasks.INVENTORY_INTERVAL", 0.05)
    store.commit_versions()
    replica = store.cluster.replicas[0]
    figures = (VersionQuality(2, time.time(), 0.5, 3),)
    assert store.call(
        replica.ledger.replace_evaluation(EvaluationState(version=2, versions=figures, candidates=figures))
    )
    delta_hash = replica.chain.get_recent_versions(1)[0][0].delta_hash
    store.restart_replica((replica.blobs.directory.root / BlobKind.DELTA / delta_hash).unlink)
    observer = store.connect(OBSERVER_ID)

    async def list_unrecoverable_versions():
        return (await observer.get_status()).unrecoverable_versions

    store.call(wait_until(list_unrecoverable_versions))
    assert "no replica can rebuild version 2" in run_volary("reset-evaluation admin.toml --timeout 1")
    assert (store.view.evaluation.candidates, store.view.pins) == ((), ())


def test_client_reveals_a_roster_that_the_admin_lacks_and_follows_later_ones(store, run_volary):
    client = store.connect(store.cluster.trainer_ids[0])

    def follow_roster():
        store.call(client.follow_roster(store.call(client.poll_head()).response.roster_hash))

    for max_staleness in (100, 101):
        run_volary(f"consortium set admin.toml --max-staleness {max_staleness}")
    store.commit_versions()
    follow_roster()
    shutil.rmtree(store.admin_credentials.private_key.with_suffix(".changes"))
    store.restore_backup()
    client.timeout = 0
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        store.call(client.poll_head())
    client.timeout = 30
    assert "has seen roster 2, but the store has roster 0" in run_volary("store recover admin.toml")
    follow_roster()
    run_volary("consortium set admin.toml --max-staleness 50")
    follow_roster()
    assert (client.roster.parameters.max_staleness, client.replica_list.roster_number) == (50, 1)


def test_head_reveals_a_lost_roster_although_its_client_states_none(store, run_volary):
    run_volary("consortium revoke admin.toml bank3")
    witness = store.commit_versions()
    shutil.rmtree(store.admin_credentials.private_key.with_suffix(".changes"))
    store.restore_backup()
    store.halt_store(witness)
    assert "has seen roster 1, but the store has roster 0" in run_volary("store recover admin.toml")


@pytest.mark.parametrize("has_lost_pin", [False, True])
def test_repeated_recovery_reports_the_losses_of_an_interrupted_one(store, run_volary, has_lost_pin):
    run_volary("consortium revoke admin.toml bank3")
    witness = store.commit_versions()
    shutil.rmtree(store.admin_credentials.private_key.with_suffix(".changes"))
    if has_lost_pin:
        run_volary("pin admin.toml 1")
    store.restore_backup()
    store.halt_store(witness)
    store.call(store.connect(store.cluster.admin_id).recover_store())  # The command ends before it prints the result.
    try:
        output = run_volary("store recover admin.toml")
    except RefusalError as error:
        output = str(error)
    assert ("Restored the lost pin" in output) == has_lost_pin
    assert "lost version 2" in output
    assert "has seen roster 1, but the store has roster 0" in output


def test_recovery_of_an_older_backup_keeps_the_changes_for_that_of_a_newer_one(store, run_volary):
    store.commit_versions()
    data_directory, newer_backup = store.cluster.configs[0].data_directory, store.cluster.directory / "newer-backup"
    store.restart_replica(lambda: shutil.copytree(data_directory, newer_backup))
    for command in ("pin admin.toml 2", "rollback admin.toml 1"):
        run_volary(command)
    store.restore_backup()
    assert "The pin of version 2 is lost" in run_volary("store recover admin.toml")
    with pytest.raises(RefusalError, match="not halted"):
        run_volary("store recover admin.toml")
    store.restart_replica(lambda: (shutil.rmtree(data_directory), newer_backup.rename(data_directory)))
    assert "The rollback to version 1 in version 3 is lost" in run_volary("store recover admin.toml")
    assert store.view.pins == (2,)


@pytest.mark.xfail(strict=True, reason="release 0.6.0 saves no pin outside the store, so nothing records its loss")
def test_lost_pin_of_release_0_6_0_is_reported(store, run_volary):
    store.call(store.connect(store.cluster.admin_id).pin_version(1))
    witness = store.commit_versions()
    store.restore_backup()
    store.halt_store(witness)
    assert "pin of version 1" in run_volary("store recover admin.toml")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="release 0.6.0 records no range of lost numbers")
def test_number_that_a_recovery_by_release_0_6_0_skipped_names_no_model(store):
    store.commit_versions(2)
    store.restore_backup()
    # The only write of such a recovery.
    store.call(store.cluster.replicas[0].ledger._write([], (CONTROL_KEY, encode_object(Control(1, min_version=4)))))
    assert store.poll_head().version == 4
    store.restart_replica()
    store.assert_names_no_model(3)


def test_destroyed_old_roster_does_not_block_a_revocation(store, run_volary):
    run_volary("consortium set admin.toml -S 50")
    old_hash = store.view.roster_hash
    run_volary("consortium set admin.toml -S 60")
    shutil.rmtree(ChangeLog.open_chain(store.admin_credentials, "").directory)
    (store.cluster.configs[0].data_directory / "blobs/chain" / old_hash).unlink()
    run_volary(f"consortium revoke admin.toml {OBSERVER_ID}")
    assert OBSERVER_ID not in store.view.roster.members


@pytest.mark.parametrize("is_added_again", [False, True])
def test_revocation_of_a_member_that_was_added_after_the_backup_is_listed(store, run_volary, is_added_again):
    run_volary("consortium request bank9/trainer")
    run_volary("consortium add admin.toml bank9/trainer.csr --bank bank9")
    extended_roster = store.view.roster
    run_volary("consortium revoke admin.toml bank9")
    store.restore_backup()
    admin, signer = store.connect(store.cluster.admin_id), Signer(store.admin_credentials)
    store.call(change_roster(admin, signer, lambda roster: roster))
    if is_added_again:
        store.call(change_roster(admin, signer, lambda _: extended_roster))
    assert "Repeat the lost roster change: revoke bank9/trainer" in run_volary("store recover admin.toml")


@pytest.mark.parametrize("options", ["-K 5 -f 2", "-K 7 -f 2", "-K 1 -f 0 -S 50"])
def test_listed_commands_restore_the_lost_parameters(store, run_volary, options):
    run_volary("consortium set admin.toml -K 7 -f 1")
    store.create_backup()
    run_volary(f"consortium set admin.toml {options}")
    expected = store.view.roster.parameters
    store.restore_backup()
    admin = store.connect(store.cluster.admin_id)
    store.call(change_roster(admin, Signer(store.admin_credentials), lambda roster: roster))
    for listed_options in re.findall(r"change: set (.*)\.", run_volary("store recover admin.toml")):
        run_volary(f"consortium set admin.toml {listed_options}")
    assert store.view.roster.parameters == expected


def test_lost_rollback_is_reported_although_its_command_failed_after_the_acceptance(store, run_volary, monkeypatch):
    poll_head = StoreClient.poll_head

    async def fail_after_acceptance(client, *arguments):
        if store.view.control.rollbacks:
            raise UnavailableError("the connection is closed")
        return await poll_head(client, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(StoreClient, "poll_head", fail_after_acceptance)
        with pytest.raises(UnavailableError, match="accepted as version 2"):
            run_volary("rollback admin.toml 0")
    store.restore_backup()
    assert "The rollback to version 0 in version 2 is lost" in run_volary("store recover admin.toml")


def add_second_admin(run_volary):
    run_volary("consortium request second/admin-1")
    run_volary("consortium add admin.toml second/admin-1.csr --bank second --role admin")


def test_admin_cannot_revoke_itself(store, run_volary):
    add_second_admin(run_volary)
    with pytest.raises(InputError, match="cannot revoke itself"):
        run_volary("consortium revoke second/admin-1.toml second")
    assert "second/admin-1" in store.view.roster.members


@pytest.mark.parametrize("is_revocation_restored", [False, True])
def test_revoked_admin_lists_its_pins_and_rollbacks(store, run_volary, monkeypatch, is_revocation_restored):
    add_second_admin(run_volary)
    store.create_backup()
    for command in (
        "pin second/admin-1.toml 1",
        "rollback second/admin-1.toml 0",
        "consortium revoke admin.toml second",
    ):
        run_volary(command)
    store.restore_backup()
    lines = []
    monkeypatch.setattr("typer.echo", lines.append)
    if is_revocation_restored:
        run_volary("store recover admin.toml")
        assert "Restored the lost roster 2." in lines
        with pytest.raises(RefusalError, match=Reason.NOT_A_MEMBER):
            run_volary("store recover second/admin-1.toml")
    else:
        run_volary("store recover second/admin-1.toml")
    for expected in ("pin of version 1", "rollback to version 0 in version 2"):
        assert any(expected in line for line in lines)


def test_pin_of_a_revoked_admin_is_restored_by_the_admin_that_revoked_it(store, run_volary):
    add_second_admin(run_volary)
    store.commit_versions()
    store.create_backup()
    store.commit_versions()
    for version in (1, 2, 3):
        run_volary(f"pin second/admin-1.toml {version}")
    run_volary("consortium revoke admin.toml second")
    run_volary("unpin admin.toml 2")
    store.restore_backup()
    store.commit_versions()
    assert "The pin of version 3 is lost" in run_volary("store recover admin.toml")
    assert store.view.pins == (1,)


def test_revoked_admin_lists_its_roster_changes(store, run_volary, monkeypatch):
    add_second_admin(run_volary)
    run_volary("consortium set admin.toml -S 50")
    store.create_backup()
    run_volary("consortium revoke second/admin-1.toml bank3")
    store.restore_backup()
    run_volary("consortium revoke admin.toml second")
    lines = []
    monkeypatch.setattr("typer.echo", lines.append)
    with pytest.raises(RefusalError, match=Reason.NOT_A_MEMBER):
        run_volary("store recover second/admin-1.toml")
    assert [line.rpartition("lost: ")[2] for line in lines] == ["revoke bank3/trainer in roster 3."]


def test_saved_head_proves_a_loss_although_a_lost_roster_revokes_its_signer(store, run_volary):
    replica_id = store.cluster.replica_ids[0]
    store.commit_versions()
    run_volary("pin admin.toml 2")
    store.renew_certificate(replica_id, has_new_key=True)
    store.restart_replica()
    store.change_roster(lambda roster: revoke_old_certificates(roster, [replica_id]))
    store.restore_backup()
    assert "Lost: version 2." in run_volary("store recover admin.toml")


def test_damaged_saved_head_is_named(store, run_volary):
    run_volary("pin admin.toml 1")
    change_log = ChangeLog.open_chain(store.admin_credentials, "")
    (signed,) = change_log.read_heads(store.connect(OBSERVER_ID).verifier)
    change_log.save_head(replace(signed, signature=signed.signature[::-1]))
    for command in ("store recover admin.toml", "pin admin.toml 1"):
        with pytest.raises(InputError, match=r"1\.\w+\.head is damaged; delete it"):
            run_volary(command)


def test_lost_revocation_of_a_key_is_listed_with_its_renewal(store, run_volary):
    trainer = store.cluster.trainer_ids[0]
    store.renew_certificate(trainer, has_new_key=True)
    run_volary(f"consortium revoke admin.toml {trainer} --old-certificates")
    store.restore_backup()
    admin = store.connect(store.cluster.admin_id)
    store.call(change_roster(admin, Signer(store.admin_credentials), lambda roster: roster))
    changes = re.findall(r"Repeat the lost roster change: (.*)\.", run_volary("store recover admin.toml"))
    assert changes[1:] == [f"revoke {trainer} --old-certificates"]


@pytest.mark.parametrize("cluster", [{"replica_count": 3}], indirect=True)
def test_recovery_asks_for_the_renewed_certificates_of_the_replicas(cluster, run_volary, monkeypatch):
    store, change_log = (
        RestorableStore(cluster),
        ChangeLog.open_chain(cluster.consortium.credentials[cluster.admin_id], ""),
    )

    def renew_replicas(roster):
        for index, member_id in enumerate(cluster.replica_ids):
            roster = renew_member(roster, member_id, str(index) * 64)
        return roster

    store.change_roster(renew_replicas)
    roster, signed = store.call(store.connect(cluster.admin_id).get_roster())
    lost_roster = replace(
        revoke_old_certificates(roster, cluster.replica_ids), number=2, parent=compute_roster_hash(signed)
    )
    change_log.save_roster(Signer(store.admin_credentials).sign(lost_roster))
    monkeypatch.setattr("volary.cli.store._RECOVERY_TIMEOUT", 3)
    with pytest.raises(UnavailableError, match="install their renewed keys"):
        run_volary("store recover admin.toml")
    assert change_log.list_numbers("roster") == [0, 1, 2]


@pytest.mark.parametrize("is_revoking_admin_first", [False, True])
def test_number_that_another_admin_pinned_is_lost_although_a_lost_roster_revokes_its_signer(
    store, run_volary, is_revoking_admin_first
):
    add_second_admin(run_volary)
    store.create_backup()
    store.commit_versions()
    run_volary("pin second/admin-1.toml 2")
    replica_id = store.cluster.replica_ids[0]
    store.renew_certificate(replica_id, has_new_key=True)
    store.restart_replica()
    run_volary(f"consortium revoke admin.toml {replica_id} --old-certificates")
    run_volary("consortium set second/admin-1.toml -S 50")
    store.restore_backup()
    run_volary(f"store recover {'admin.toml' if is_revoking_admin_first else 'second/admin-1.toml'}")
    store.commit_versions()
    store.assert_names_no_model(2)


def read_saved_versions(change_log, client):
    heads = (client.verifier.verify(signed, Head, Role.REPLICA) for signed in change_log.read_heads(client.verifier))
    return {signer.member_id: head.version for head, signer in heads}


def test_pin_is_restored_with_the_files_of_a_renewal_in_another_directory(store, run_volary):
    run_volary("pin admin.toml 1")
    admin_id = store.cluster.admin_id
    run_volary(f"consortium request {admin_id} --output-directory renewed")
    (request_path,) = Path("renewed").glob("*.csr")
    run_volary(f"consortium renew admin.toml {request_path} --bank {admin_id.partition('/')[0]} --role admin")
    config_path = request_path.with_suffix(".toml")
    run_volary(f"consortium revoke {config_path} {admin_id} --old-certificates")
    store.restore_backup()
    assert "Restored the lost pin of version 1." in run_volary(f"store recover {config_path}")
    assert store.view.pins == (1,)


def test_pin_saves_a_head_although_every_replica_exceeds_the_head_timeout(store, run_volary, monkeypatch):
    monkeypatch.setattr("volary.client.store_client._REPLICA_HEAD_TIMEOUT_SECONDS", 0)
    store.commit_versions()
    run_volary("pin admin.toml 2")
    store.restore_backup()
    assert "Lost: version 2." in run_volary("store recover admin.toml")


def sign_head_as_added_replica(store):
    """Return the current head, signed by a replica that the backup's roster does not list."""
    key, identity = certificates.create_private_key(), certificates.Identity("added", "store", Role.REPLICA)
    authority = load_authority(store.cluster.consortium.directory)
    certificate = certificates.issue_certificate(authority, identity, key.public_key())
    return sign_object(store.poll_head(), certificate.public_bytes(Encoding.DER), key)


@pytest.mark.parametrize("later_count", [0, 1])
def test_head_of_an_added_replica_does_not_replace_the_head_of_a_pin(store, run_volary, later_count):
    store.commit_versions()
    run_volary("pin admin.toml 2")
    for _ in range(later_count):
        store.commit_versions()
    ChangeLog.open_chain(store.admin_credentials, "").save_head(sign_head_as_added_replica(store))
    store.restore_backup()
    assert "Lost: version 2." in run_volary("store recover admin.toml")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the store ignores a head whose signer its roster does not list"
)
def test_pinned_number_is_lost_although_only_an_added_replica_signed_its_head(store, run_volary, monkeypatch):
    store.commit_versions()
    signed = sign_head_as_added_replica(store)
    monkeypatch.setattr(StoreClient, "fetch_replica_heads", AsyncMock(return_value=[signed]))
    run_volary("pin admin.toml 2")
    store.restore_backup()
    assert "Lost: version 2." in run_volary("store recover admin.toml")


def test_interrupted_revocation_has_saved_the_head(store, run_volary, monkeypatch):
    replica_id, put_roster = store.cluster.replica_ids[0], StoreClient.put_roster

    async def put_roster_and_fail(client, signed):
        await put_roster(client, signed)
        raise UnavailableError("interrupted")

    store.commit_versions()
    store.renew_certificate(replica_id, has_new_key=True)
    store.restart_replica()
    with monkeypatch.context() as patch:
        patch.setattr(StoreClient, "put_roster", put_roster_and_fail)
        with pytest.raises(UnavailableError, match="interrupted"):
            run_volary(f"consortium revoke admin.toml {replica_id} --old-certificates")
    store.restore_backup()
    assert "Lost: version 2." in run_volary("store recover admin.toml")


def test_revocation_after_a_restore_presents_the_head_of_the_revoked_signer_first(store, run_volary):
    replica_id = store.cluster.replica_ids[0]
    store.commit_versions()
    run_volary("pin admin.toml 2")
    store.restore_backup()
    store.renew_certificate(replica_id, has_new_key=True)
    store.restart_replica()
    with pytest.raises(UnavailableError, match="volary store recover"):
        run_volary(f"consortium revoke admin.toml {replica_id} --old-certificates --timeout 1")
    assert "Lost: version 2." in run_volary("store recover admin.toml")


def test_revocation_succeeds_although_the_roster_changes_whenever_it_saves_heads(store, run_volary, monkeypatch):
    replica_id, fetch_replica_heads = store.cluster.replica_ids[0], StoreClient.fetch_replica_heads

    async def change_roster_and_fetch(client, roster, min_version):
        await change_roster(client, Signer(store.admin_credentials), lambda current: current)
        return await fetch_replica_heads(client, roster, min_version)

    store.renew_certificate(replica_id, has_new_key=True)
    store.restart_replica()
    monkeypatch.setattr(StoreClient, "fetch_replica_heads", change_roster_and_fetch)
    run_volary(f"consortium revoke admin.toml {replica_id} --old-certificates")
    roster, _ = store.call(store.connect(OBSERVER_ID).get_roster())
    assert len(roster.members[replica_id].fingerprints) == 1


def test_reported_revocation_is_restored_after_another_restore(store, run_volary):
    run_volary("consortium revoke admin.toml bank3")
    witness = store.commit_versions()
    store.restore_backup()
    admin = store.connect(store.cluster.admin_id)
    store.call(change_roster(admin, Signer(store.admin_credentials), lambda roster: roster))
    run_volary("store recover admin.toml")
    store.restore_backup()
    store.halt_store(witness)
    run_volary("store recover admin.toml")
    assert "bank3/trainer" not in store.view.roster.members
