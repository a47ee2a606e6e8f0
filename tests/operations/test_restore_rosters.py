"""Roster changes that a backup lacks: which of them `store restore sign` and `merge` bring back."""

import asyncio
import contextlib
import errno
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID
from tests.support.restore import (
    create_backup,
    lose_disks,
    prepare_replicas,
    restore_store,
    revert_disk,
    shift_issue_time,
    sign_epoch,
    stop_replicas,
)
from tests.support.trainers import RecordedTrainer, poll_until
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.configuration import save_config
from volary.identity.certificates import read_fingerprint
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.identity.roster import (
    add_members,
    compute_roster_hash,
    renew_member,
    revoke_members,
    revoke_old_certificates,
)
from volary.identity.signatures import Signer
from volary.operations.admin_log import AdminLog
from volary.operations.administration import change_roster
from volary.operations.sibling_chains import read_sibling_rosters
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import Witness
from volary.protocol.roster import Role
from volary.store.recovery.installation import cancel_restore
from volary.store.recovery.roster_fields import list_differences
from volary.trainer.state import read_replica_list

pytestmark = pytest.mark.integration

FIRST_ID, SECOND_ID, TRAINER_ID = "consortium/admin", "second/admin", "bank3/trainer"
CONFIGS = {FIRST_ID: "admin.toml", SECOND_ID: "second.toml"}


class Consortium:
    """Two admins, and a backup from after the second was added."""

    def __init__(self, cluster):
        self.cluster, self.call = cluster, cluster.call
        self.credentials = cluster.consortium.credentials
        self.add_member(SECOND_ID, Role.ADMIN)
        self.call(cluster.commit_versions())
        self.backup = self.call(create_backup(cluster))

    @property
    def roster(self):
        return self.cluster.replicas[0].ledger.view.roster

    def change_roster(self, edit, admin_id=FIRST_ID):
        credentials = self.credentials[admin_id]
        client = self.call(self.cluster.connect(admin_id))
        self.call(change_roster(client, Signer(credentials), edit, AdminLog.open_chain(credentials, "")))

    def _issue_certificate(self, member_id, role):
        directory = self.cluster.consortium.directory
        return provision_member(directory, load_authority(directory), MemberSpec(member_id, role))

    def _install_credentials(self, member_id, credentials):
        """The files are replaced in place, so that an admin keeps its log."""
        if (previous := self.credentials.setdefault(member_id, credentials)) != credentials:
            shutil.copy(credentials.certificate, previous.certificate)
            shutil.copy(credentials.private_key, previous.private_key)
        if member_id in CONFIGS:
            save_config(Path(CONFIGS[member_id]), self.cluster.get_client_config(member_id))

    def add_member(self, member_id, role=Role.TRAINER, admin_id=FIRST_ID):
        credentials, member = self._issue_certificate(member_id, role)
        self.change_roster(lambda roster: add_members(roster, {member_id: member}), admin_id)
        self._install_credentials(member_id, credentials)

    def replace_key(self, member_id, admin_id=FIRST_ID, revokes_old=True):
        credentials, member = self._issue_certificate(member_id, self.roster.members[member_id].role)
        self.change_roster(lambda roster: renew_member(roster, member_id, member.fingerprints[0]), admin_id)
        self._install_credentials(member_id, credentials)
        if self.roster.members[member_id].role is Role.REPLICA:
            self.call(self.cluster.stop_replica(0))
            self.call(self.cluster.start_replicas(0))
        if revokes_old:
            self.change_roster(lambda roster: revoke_old_certificates(roster, [member_id]), admin_id)

    def revoke(self, member_id, admin_id=FIRST_ID):
        self.change_roster(lambda roster: revoke_members(roster, [member_id]), admin_id)

    def get_fingerprint(self, member_id):
        return read_fingerprint(Signer(self.credentials[member_id]).certificate)

    def get_log_path(self, admin_id):
        return self.credentials[admin_id].private_key.with_suffix(".changes")

    def restore_backup(self, *sources, **options):
        self.call(lose_disks(self.cluster))
        return self.call(restore_store(self.cluster, self.backup, *sources, **options))


@pytest.fixture
def consortium(cluster, run_volary):
    return Consortium(cluster)


def test_lost_revocation_addition_renewals_and_parameters_are_in_the_first_roster(consortium, run_volary):
    consortium.revoke(TRAINER_ID, SECOND_ID)
    consortium.add_member("bank4/trainer")
    for member_id in ("bank0/trainer", FIRST_ID, consortium.cluster.replica_ids[0]):
        consortium.replace_key(member_id)
    run_volary("consortium set admin.toml --max-staleness 77")
    lost_roster = consortium.roster
    for _ in range(2):
        assert f"revoked {TRAINER_ID}" in consortium.restore_backup().roster_changes
        assert (consortium.roster.members, consortium.roster.parameters) == (
            lost_roster.members,
            lost_roster.parameters,
        )
    with pytest.raises(RefusalError, match=Reason.NOT_A_MEMBER):
        consortium.call(consortium.call(consortium.cluster.connect(TRAINER_ID)).poll_head())
    consortium.call(consortium.cluster.commit_versions())
    assert "Audit failed" not in run_volary("audit aggregator.toml", exit_code=3)


def test_surviving_disk_supplies_a_revocation_that_no_log_has(consortium):
    consortium.revoke(TRAINER_ID, SECOND_ID)
    consortium.call(restore_store(consortium.cluster, consortium.backup))
    assert TRAINER_ID not in consortium.roster.members


@pytest.mark.parametrize("method", ["sign", "own merge", "merge of a copy"])
def test_other_admins_changes_are_restored_from_its_log(consortium, run_volary, method):
    consortium.revoke(TRAINER_ID, SECOND_ID)
    consortium.add_member("bank4/trainer", admin_id=SECOND_ID)
    consortium.replace_key("bank0/trainer", SECOND_ID)
    run_volary("pin second.toml 1")
    parameters, members = consortium.roster.parameters, consortium.roster.members
    log_path = consortium.get_log_path(SECOND_ID)
    assert consortium.restore_backup(*[log_path][: method == "sign"]).other_admin_ids == [SECOND_ID]
    if method != "sign":
        # The first admin changes the roster meanwhile, and renews the member whose revocation is lost.
        consortium.replace_key(TRAINER_ID, revokes_old=False)
        run_volary("export second.toml model")
        for command in (f"revoke second.toml {OBSERVER_ID}", "create-successor second.toml next model"):
            with pytest.raises(InputError, match=f"revoked {TRAINER_ID}.*store restore merge"):
                run_volary(f"consortium {command}")
        output = run_volary(
            "store restore merge " + ("second.toml" if method == "own merge" else f"admin.toml {log_path}")
        )
        assert f"revoked {TRAINER_ID}" in output and "Pinned  version 1" in output
    assert (consortium.roster.members, consortium.cluster.replicas[0].ledger.view.pins) == (members, (1,))
    assert consortium.roster.parameters == parameters
    assert "lacks none" in run_volary("store restore merge second.toml")
    consortium.revoke(OBSERVER_ID, SECOND_ID)
    consortium.restore_backup(admin_id=SECOND_ID)
    assert consortium.roster.members == {key: member for key, member in members.items() if key != OBSERVER_ID}


@pytest.mark.parametrize(("is_restarted", "remedy"), [(False, "merge"), (True, "restore")])
def test_trainer_supplies_revocations_that_no_disk_or_log_has(consortium, run_volary, is_restarted, remedy):
    cluster = consortium.cluster
    old_key = consortium.call(cluster.connect(OBSERVER_ID))
    with contextlib.ExitStack() as stack:
        stack.enter_context(RecordedTrainer(cluster, 2))
        consortium.revoke(TRAINER_ID)
        consortium.replace_key(OBSERVER_ID)
        members = consortium.roster.members
        poll_until(
            lambda: (
                read_replica_list(cluster.directory / "state/bank2/trainer").roster_number == consortium.roster.number
            )
        )
        shutil.rmtree(consortium.get_log_path(FIRST_ID))
        if is_restarted:
            stack.close()
        assert consortium.restore_backup().roster_changes == []
        if is_restarted:
            stack.enter_context(RecordedTrainer(cluster, 2))
        poll_until(lambda: cluster.replicas[0].ledger.view.list_unmerged_rosters())
    consortium.call(cluster.stop_replica(0))
    consortium.call(cluster.start_replicas(0))
    for client in (old_key, consortium.call(cluster.connect(TRAINER_ID))):
        with pytest.raises(RefusalError, match=Reason.NOT_A_MEMBER):
            consortium.call(client.poll_head())
    consortium.call(cluster.commit_versions())
    admin = consortium.call(cluster.connect(FIRST_ID))
    assert "lost_revocations" in [problem.code for problem in consortium.call(admin.get_status()).health.problems]
    with pytest.raises(InputError, match="store restore merge"):
        consortium.revoke("bank0/trainer")
    run_volary("store restore merge second.toml") if remedy == "merge" else consortium.call(restore_store(cluster))
    assert consortium.roster.members == members
    assert consortium.call(admin.get_status()).lost_roster_hashes == ()
    consortium.revoke("bank0/trainer")


def test_presented_roster_revokes_nobody_unless_it_is_lost_and_a_current_admin_signed_it(consortium):
    first_roster, revoked_admin = consortium.roster, Signer(consortium.credentials[SECOND_ID])
    consortium.revoke(SECOND_ID)
    consortium.add_member("bank4/trainer")
    consortium.restore_backup()
    consortium.add_member("bank5/trainer")
    client, admin = consortium.call(consortium.cluster.connect(OBSERVER_ID)), Signer(consortium.credentials[FIRST_ID])
    without_trainer = replace(revoke_members(first_roster, [TRAINER_ID]), number=10)

    def present_roster(signed):
        consortium.call(
            client._call(Request("PUT", "/v1/lost-rosters", msgspec.json.encode(signed), max_size=MAX_MESSAGE_SIZE))
        )

    for signer in (revoked_admin, Signer(consortium.credentials[OBSERVER_ID])):
        with pytest.raises(RefusalError, match=Reason.SIGNATURE_INVALID):
            present_roster(signer.sign(without_trainer))
    for signed in AdminLog.open_chain(consortium.credentials[FIRST_ID], "").read_rosters():
        present_roster(signed)
    present_roster(admin.sign(replace(without_trainer, epoch=consortium.roster.epoch)))
    assert consortium.cluster.replicas[0].ledger.view.lost_revocations.fingerprints == frozenset()


def test_merge_reports_what_it_cannot_repeat(consortium, run_volary):
    consortium.call(consortium.cluster.commit_versions())
    for command in ("pin second.toml 2", "rollback second.toml 0", "consortium set second.toml --max-staleness 77"):
        run_volary(command)
    consortium.restore_backup()
    run_volary("consortium set admin.toml --max-staleness 66")
    output = run_volary("store restore merge second.toml")
    for text in ("the pin of version 2", "the rollback to version 0 in version 3", "max_staleness=77"):
        assert text in output


def test_member_that_was_added_again_with_a_new_key_remains(consortium, run_volary):
    consortium.revoke(TRAINER_ID, SECOND_ID)
    consortium.restore_backup()
    consortium.revoke(TRAINER_ID)
    consortium.add_member(TRAINER_ID)
    run_volary("store restore merge second.toml")
    consortium.restore_backup(admin_id=SECOND_ID)
    assert consortium.roster.members[TRAINER_ID].fingerprints == (consortium.get_fingerprint(TRAINER_ID),)


def test_pin_that_another_admin_removed_stays_removed_unless_it_was_made_again(consortium, run_volary):
    run_volary("pin admin.toml 1")
    run_volary("unpin second.toml 1")
    consortium.backup = consortium.call(create_backup(consortium.cluster))
    assert consortium.restore_backup().pins == []
    run_volary("pin admin.toml 1")
    assert consortium.restore_backup().pins == [1]


def test_admin_that_no_known_roster_lists_restores_with_the_authoritys_key(consortium):
    consortium.add_member("third/admin", Role.ADMIN)
    consortium.restore_backup(admin_id="third/admin")
    consortium.revoke(TRAINER_ID, "third/admin")
    assert "third/admin" in consortium.roster.members and TRAINER_ID not in consortium.roster.members


def test_revoked_admin_is_not_revived_and_cannot_sign(consortium):
    consortium.revoke(SECOND_ID)
    consortium.call(lose_disks(consortium.cluster))
    sources = [*prepare_replicas(consortium.cluster, [0]), consortium.backup, consortium.get_log_path(FIRST_ID)]
    with pytest.raises(InputError, match=f"{SECOND_ID} was revoked"):
        sign_epoch(consortium.cluster, sources, SECOND_ID)
    consortium.restore_backup()
    assert SECOND_ID not in consortium.roster.members


def test_revoked_key_of_a_replica_cannot_take_part(consortium, tmp_path):
    credentials = consortium.credentials[replica_id := consortium.cluster.replica_ids[0]]
    old_files = {path: path.read_bytes() for path in (credentials.certificate, credentials.private_key)}
    consortium.replace_key(replica_id)
    for path, data in old_files.items():
        path.write_bytes(data)
    with pytest.raises(InputError, match=f"{replica_id} was revoked"):
        consortium.restore_backup()


def test_admin_cannot_start_or_drop_an_epoch_through_the_api(consortium):
    cluster, signer = consortium.cluster, Signer(consortium.credentials[FIRST_ID])
    consortium.restore_backup()
    admin = consortium.call(cluster.connect(FIRST_ID))
    roster, signed = consortium.call(admin.get_roster())
    child = replace(roster, number=roster.number + 1, parent=compute_roster_hash(signed))
    for epoch, reason in (
        (replace(roster.epoch, number=child.number), Reason.SIGNATURE_INVALID),
        (replace(roster.epoch, nonces={}), Reason.ROSTER_INVALID),
    ):
        with pytest.raises(RefusalError, match=reason):
            consortium.call(admin.put_roster(signer.sign(replace(child, epoch=epoch))))


def test_running_trainer_follows_rosters_after_it_saw_lost_ones(consortium):
    cluster = consortium.cluster
    with RecordedTrainer(cluster, 3) as trainer:
        consortium.add_member("bank4/trainer", admin_id=SECOND_ID)
        consortium.replace_key(cluster.replica_ids[0], SECOND_ID)
        version = consortium.call(cluster.commit_versions()).head.version
        poll_until(lambda: trainer.synchronize() == version)
        consortium.restore_backup()
        consortium.call(cluster.commit_versions())
        poll_until(lambda: trainer.synchronize() > 10**12)
        consortium.replace_key(cluster.replica_ids[0])
        version = consortium.call(cluster.commit_versions()).head.version
        poll_until(lambda: trainer.synchronize() == version)
        trainer.flat[0] += 1
        trainer.submit()
        poll_until(lambda: TRAINER_ID in cluster.replicas[0].ledger.view.inbox)


def test_revocation_that_a_reverted_disk_lost_blocks_other_changes_until_it_is_merged(consortium, run_volary):
    async def revoke_twice():
        for member_id in (TRAINER_ID, OBSERVER_ID):
            await asyncio.to_thread(consortium.revoke, member_id)

    consortium.call(revert_disk(consortium.cluster, revoke_twice))
    consortium.add_member("bank4/trainer", admin_id=SECOND_ID)
    with pytest.raises(InputError, match="store restore merge"):
        consortium.revoke("bank0/trainer")
    run_volary("store restore merge admin.toml")
    consortium.add_member("bank5/trainer")
    consortium.restore_backup()
    assert consortium.roster.members.keys() & {TRAINER_ID, OBSERVER_ID, "bank4/trainer", "bank5/trainer"} == {
        "bank4/trainer",
        "bank5/trainer",
    }


def test_destroyed_old_roster_does_not_block_a_revocation(consortium):
    directory = consortium.cluster.replicas[0].blobs.directory
    consortium.revoke(OBSERVER_ID)
    directory.delete_blobs(BlobKind.CHAIN, [consortium.roster.parent])
    consortium.revoke(TRAINER_ID, SECOND_ID)
    assert TRAINER_ID not in consortium.roster.members


def test_log_that_cannot_be_written_fails_no_command_and_an_unreadable_one_hides_no_revocation(
    consortium, monkeypatch, caplog
):
    def fail_operation(*_):
        raise OSError(errno.EACCES, "Permission denied")

    with monkeypatch.context() as patch:
        patch.setattr("volary.operations.admin_log.write_file_atomically", fail_operation)
        consortium.revoke(OBSERVER_ID)
    assert "a restore may lose roster 2" in caplog.text
    consortium.revoke(TRAINER_ID)
    with monkeypatch.context() as patch:
        patch.setattr("volary.operations.admin_log.list_files", fail_operation)
        with pytest.raises(InputError, match="cannot read the admin's saved changes"):
            consortium.restore_backup()
    path = next(consortium.get_log_path(FIRST_ID).rglob("3.roster"))
    path.write_bytes(path.read_bytes()[:-5])
    with pytest.raises(InputError, match=r"3\.roster is damaged"):
        consortium.restore_backup()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no source of the restore knows the revocation")
def test_revocation_that_no_source_has_holds_before_a_trainer_reconnects(consortium):
    consortium.revoke(TRAINER_ID, SECOND_ID)
    consortium.restore_backup()
    assert TRAINER_ID not in consortium.roster.members


@pytest.mark.parametrize("is_key_reverted", [False, True])
def test_head_that_a_renewed_key_signed_halts_a_reverted_store(consortium, monkeypatch, is_key_reverted):
    shift_issue_time(monkeypatch, 2)
    cluster = consortium.cluster
    credentials = consortium.credentials[replica_id := cluster.replica_ids[0]]
    old_files = {path: path.read_bytes() for path in (credentials.certificate, credentials.private_key)}

    async def renew_and_commit():
        await asyncio.to_thread(consortium.replace_key, replica_id)
        head = await cluster.commit_versions()
        for path, data in old_files.items() if is_key_reverted else ():
            path.write_bytes(data)
        return Witness(head.response.head)

    witness = consortium.call(revert_disk(cluster, renew_and_commit))
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        consortium.call(consortium.call(cluster.connect(OBSERVER_ID, timeout=0)).present_witness(witness))


def change_settings(consortium, run_volary, config):
    Path("counts.csv").write_text(f"trainer,record_count\n{TRAINER_ID},5000\n")
    for command in (f"set {config} -S 32", f"set-record-counts {config} counts.csv", f"require-privacy {config}"):
        run_volary(f"consortium {command}")
    return consortium.roster


@pytest.mark.parametrize("method", ["sign", "merge"])
def test_every_lost_field_returns_and_keeps_later_changes(consortium, run_volary, method):
    expected = change_settings(consortium, run_volary, "second.toml")
    consortium.restore_backup()
    run_volary("consortium set admin.toml --downlink-bytes-per-second 777")
    if method == "merge":
        with pytest.raises(InputError, match=r"privacy policy.*record count"):
            consortium.revoke(OBSERVER_ID, SECOND_ID)
        assert "changed the privacy policy" in run_volary("store restore merge second.toml")
    else:
        report = consortium.call(restore_store(consortium.cluster, consortium.get_log_path(SECOND_ID)))
        assert "changed the privacy policy" in report.roster_changes and report.losses == []
    expected = replace(expected, parameters=replace(expected.parameters, downlink_bytes_per_second=777))
    assert list_differences(expected, consortium.roster) == []
    run_volary("consortium set admin.toml -S 128")
    consortium.call(restore_store(consortium.cluster, consortium.get_log_path(SECOND_ID)))
    assert consortium.roster.parameters.max_staleness == 128


def test_merge_takes_the_strictest_terms_and_keeps_a_roster_that_it_cannot_repeat(consortium, run_volary):
    run_volary("consortium require-privacy second.toml --epsilon 2 --partition-days 40")
    consortium.restore_backup()
    run_volary("consortium require-privacy admin.toml --delta 1e-9")
    assert "partition_days=40" in run_volary("store restore merge second.toml")
    assert (consortium.roster.privacy.epsilon, consortium.roster.privacy.delta) == (2, 1e-9)
    assert len(list(consortium.get_log_path(SECOND_ID).rglob("2.*.unmerged"))) == 1
    consortium.revoke(OBSERVER_ID, SECOND_ID)


def sign_and_cancel(cluster, *sources):
    cluster.call(stop_replicas(cluster))
    sign_epoch(cluster, [*prepare_replicas(cluster, [0]), *sources])
    cancel_restore(cluster.configs[0])
    cluster.call(cluster.start_replicas(0))


def test_cancelled_restore_changes_no_later_roster(consortium, run_volary):
    sign_and_cancel(cluster := consortium.cluster)
    change_settings(consortium, run_volary, "admin.toml")
    moved = replace(consortium.roster.members[cluster.replica_ids[0]], peer_url=cluster.reserve_url())
    consortium.change_roster(lambda roster: replace(roster, members=roster.members | {cluster.replica_ids[0]: moved}))
    expected = consortium.roster
    assert list(read_sibling_rosters(consortium.credentials[FIRST_ID], "next").values()) == [expected]
    consortium.restore_backup()
    assert list_differences(expected, consortium.roster) == []


def test_cancelled_restore_overwrites_no_saved_roster(consortium, run_volary):
    consortium.call(revert_disk(consortium.cluster, lambda: asyncio.to_thread(consortium.revoke, TRAINER_ID)))
    consortium.add_member("bank4/trainer", admin_id=SECOND_ID)
    sign_and_cancel(consortium.cluster)
    log = AdminLog.open_chain(consortium.credentials[FIRST_ID], "")
    assert len(list(log.directory.glob("2.*roster"))) == 2
    assert f"revoked {TRAINER_ID}" in run_volary("store restore merge admin.toml")
    assert "bank4/trainer" in consortium.roster.members


@pytest.mark.parametrize("remedy", ["merge", "restore"])
def test_presented_revocation_of_an_admin_that_the_backup_lacks_is_merged(consortium, run_volary, remedy):
    cluster, admin_id = consortium.cluster, "third/admin"
    consortium.add_member(admin_id, Role.ADMIN)
    consortium.revoke(TRAINER_ID, admin_id)
    lost_roster = AdminLog.open_chain(consortium.credentials[admin_id], "").read_rosters()[-1]
    for member_id in (FIRST_ID, admin_id):
        shutil.rmtree(consortium.get_log_path(member_id))
    consortium.restore_backup(admin_id=admin_id)
    client = consortium.call(cluster.connect(OBSERVER_ID))
    consortium.call(
        client._call(Request("PUT", "/v1/lost-rosters", msgspec.json.encode(lost_roster), max_size=MAX_MESSAGE_SIZE))
    )
    run_volary("store restore merge admin.toml") if remedy == "merge" else consortium.call(restore_store(cluster))
    assert TRAINER_ID not in consortium.roster.members


def test_setting_of_the_store_wins_against_a_longer_branch_that_a_revert_lost(consortium, run_volary):
    async def set_twice():
        for max_staleness in (55, 66):
            await asyncio.to_thread(run_volary, f"consortium set admin.toml -S {max_staleness}")

    consortium.call(revert_disk(consortium.cluster, set_twice))
    run_volary("consortium set second.toml -S 77")
    report = consortium.call(restore_store(consortium.cluster))
    assert consortium.roster.parameters.max_staleness == 77
    assert report.losses == ["the setting max_staleness=66 in roster 3"]


@pytest.mark.parametrize("max_staleness", [66, 128])
def test_setting_of_an_older_lost_epoch_does_not_return(consortium, run_volary, max_staleness):
    consortium.restore_backup()
    run_volary("consortium set admin.toml -S 55")
    other_backup = consortium.call(create_backup(consortium.cluster))
    consortium.restore_backup()
    run_volary(f"consortium set admin.toml -S {max_staleness}")
    consortium.restore_backup()
    consortium.revoke(OBSERVER_ID)
    report = consortium.call(restore_store(consortium.cluster, other_backup))
    assert consortium.roster.parameters.max_staleness == max_staleness
    assert not any("setting" in loss for loss in report.losses)


@pytest.mark.parametrize("max_staleness", [66, 128])
def test_later_setting_stays_when_a_newer_backup_replaces_its_epoch(consortium, run_volary, max_staleness):
    run_volary("consortium set second.toml -S 55")
    version = consortium.call(consortium.cluster.commit_versions()).head.version
    newer_backup = consortium.call(create_backup(consortium.cluster))
    consortium.restore_backup()
    run_volary("store restore merge second.toml")
    run_volary(f"consortium set admin.toml -S {max_staleness}")
    report = consortium.call(restore_store(consortium.cluster, newer_backup, max_version=version))
    assert consortium.roster.parameters.max_staleness == max_staleness
    assert not any("setting" in loss for loss in report.losses)
    assert "Repeat" not in run_volary("store restore merge admin.toml")


def test_member_that_was_added_again_after_a_cancelled_restore_remains(consortium, run_volary):
    member = consortium.roster.members[TRAINER_ID]
    consortium.revoke(TRAINER_ID)
    sign_and_cancel(consortium.cluster)
    consortium.change_roster(lambda roster: add_members(roster, {TRAINER_ID: member}))
    consortium.revoke(OBSERVER_ID)
    assert "lacks none" in run_volary("store restore merge admin.toml")
    consortium.restore_backup()
    assert consortium.roster.members[TRAINER_ID] == member


def test_roster_with_a_conflict_still_revokes_and_blocks_no_command(consortium, run_volary):
    consortium.add_member("third/admin", Role.ADMIN)
    consortium.backup = consortium.call(create_backup(consortium.cluster))
    consortium.add_member("bank4/trainer", admin_id="third/admin")
    consortium.revoke("bank4/trainer", SECOND_ID)
    run_volary("consortium set second.toml -S 64")
    consortium.restore_backup()
    run_volary("consortium set admin.toml -S 100")
    assert "max_staleness=64" in run_volary("store restore merge second.toml")
    consortium.revoke(OBSERVER_ID, SECOND_ID)
    assert "added bank4" in run_volary(f"store restore merge admin.toml {consortium.get_log_path('third/admin')}")
    assert run_volary("store restore merge second.toml").split() == ["Roster", "revoked", "bank4/trainer"]
    report = consortium.restore_backup(consortium.get_log_path("third/admin"), admin_id=SECOND_ID)
    assert "bank4/trainer" not in consortium.roster.members
    assert consortium.roster.parameters.max_staleness == 100
    assert not any("setting" in loss for loss in report.losses)


def test_lost_revocation_of_a_replica_is_printed_by_each_merge_and_blocks_only_until_the_first(consortium, run_volary):
    credentials = consortium.credentials[replica_id := consortium.cluster.replica_ids[0]]
    old_files = {path: path.read_bytes() for path in (credentials.certificate, credentials.private_key)}
    consortium.replace_key(replica_id, SECOND_ID)
    for path, data in old_files.items():
        path.write_bytes(data)
    consortium.restore_backup()
    with pytest.raises(InputError, match=f"revoke {replica_id}"):
        consortium.revoke(OBSERVER_ID, SECOND_ID)
    for member_id in (OBSERVER_ID, TRAINER_ID):
        assert f"Repeat  revoke {replica_id}" in run_volary("store restore merge second.toml")
        consortium.revoke(member_id, SECOND_ID)
