"""`store recover` repeats the revocations that it or an earlier recovery could not restore."""

import re
import shutil
from unittest.mock import patch

import pytest

from tests.operations.test_recovery import RestorableStore, add_second_admin
from volary.identity.roster import renew_member
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.operations.change_log import ChangeLog
from volary.protocol.errors import Reason, RefusalError, UnavailableError

pytestmark = pytest.mark.integration

ADD_TRAINER_COMMAND = "consortium add admin.toml bank9/trainer.csr --bank bank9"


@pytest.fixture
def store(cluster):
    restorable = RestorableStore(cluster)
    restorable.create_backup()
    return restorable


def recover_with_conflicting_roster(store, run_volary):
    store.restore_backup()
    admin = store.connect(store.cluster.admin_id)
    store.call(change_roster(admin, Signer(store.admin_credentials), lambda roster: roster))
    if "Repeat the lost roster change: revoke" not in (output := run_volary("store recover admin.toml")):
        pytest.fail(f"the recovery listed no revocation: {output}")
    return output


def recover_without_repetition(store, run_volary):
    """The result of a recovery that is interrupted after it has saved the lost revocations."""
    with patch("volary.operations.recovery.Recovery._repeat_revocations"):
        return recover_with_conflicting_roster(store, run_volary)


FIRST_RECOVERIES = pytest.mark.parametrize(
    "run_first_recovery", [recover_with_conflicting_roster, recover_without_repetition]
)


@FIRST_RECOVERIES
def test_revocation_of_an_admin_is_repeated_after_other_rosters_are_restored(store, run_volary, run_first_recovery):
    add_second_admin(run_volary)
    store.create_backup()
    run_volary("consortium revoke admin.toml second")
    output = run_first_recovery(store, run_volary)
    run_volary("consortium set admin.toml -S 50")
    store.restore_backup()
    second_output = run_volary("store recover admin.toml")
    repeating_output = second_output if run_first_recovery is recover_without_repetition else output
    assert "Repeated the lost revocation for second/admin-1." in repeating_output
    assert store.view.roster.parameters.max_staleness == 50
    with pytest.raises(RefusalError, match=Reason.NOT_A_MEMBER):
        run_volary("consortium show second/admin-1.toml")
    with pytest.raises(RefusalError, match="not halted"):
        run_volary("store recover admin.toml")


@pytest.mark.parametrize("is_renewal_lost", [False, True])
@FIRST_RECOVERIES
def test_revocation_of_an_old_certificate_is_repeated(store, run_volary, run_first_recovery, is_renewal_lost):
    trainer = store.cluster.trainer_ids[0]
    store.renew_certificate(trainer, has_new_key=True)
    if not is_renewal_lost:
        store.create_backup()
    run_volary(f"consortium revoke admin.toml {trainer} --old-certificates")
    expected = store.view.roster.members
    run_first_recovery(store, run_volary)
    store.restore_backup()
    run_volary("store recover admin.toml")
    assert store.view.roster.members == expected


@FIRST_RECOVERIES
def test_member_that_was_revoked_and_added_again_remains(store, run_volary, run_first_recovery):
    run_volary("consortium request bank9/trainer")
    run_volary(ADD_TRAINER_COMMAND)
    store.create_backup()
    expected = store.view.roster.members
    run_volary("consortium revoke admin.toml bank9")
    run_first_recovery(store, run_volary)
    if run_first_recovery is recover_without_repetition:
        run_volary("consortium revoke admin.toml bank9")
    run_volary(ADD_TRAINER_COMMAND)
    with pytest.raises(RefusalError, match="not halted"):
        run_volary("store recover admin.toml")
    store.restore_backup()
    run_volary("store recover admin.toml")
    assert store.view.roster.members == expected


def test_addition_cancels_only_the_lost_revocation_of_its_certificate(store, run_volary):
    trainer = store.cluster.trainer_ids[0]
    run_volary("consortium request bank9/trainer")
    run_volary(ADD_TRAINER_COMMAND)
    run_volary(f"consortium revoke admin.toml bank9 {trainer}")
    recover_without_repetition(store, run_volary)
    run_volary(ADD_TRAINER_COMMAND)
    assert f"Repeated the lost revocation for {trainer}." in run_volary("store recover admin.toml")
    assert "bank9/trainer" in store.view.roster.members
    store.create_backup()
    run_volary("consortium revoke admin.toml bank9")
    recover_with_conflicting_roster(store, run_volary)
    assert "bank9/trainer" not in store.view.roster.members


@FIRST_RECOVERIES
def test_second_revocation_of_a_certificate_is_repeated(store, run_volary, run_first_recovery):
    run_volary("consortium request bank9/trainer")
    for _ in range(2):
        run_volary(ADD_TRAINER_COMMAND)
        store.create_backup()
        run_volary("consortium revoke admin.toml bank9")
    run_first_recovery(store, run_volary)
    store.restore_backup()
    run_volary("store recover admin.toml")
    assert "bank9/trainer" not in store.view.roster.members


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/recovery-forgot-a-reported-revocation.md")
def test_revocation_of_a_replica_certificate_is_repeated(store, run_volary):
    replica_id = store.cluster.replica_ids[0]
    (fingerprint,) = store.view.roster.members[replica_id].fingerprints
    store.renew_certificate(replica_id, has_new_key=True)
    store.create_backup()
    run_volary(f"consortium revoke admin.toml {replica_id} --old-certificates")
    witness = store.commit_versions()
    recover_with_conflicting_roster(store, run_volary)
    store.restore_backup()
    store.halt_store(witness)
    run_volary("store recover admin.toml")
    assert fingerprint not in store.view.roster.members[replica_id].fingerprints


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_revocation_of_a_member_is_repeated_after_another_admin_renews_it(store, run_volary, is_interrupted):
    trainer = store.cluster.trainer_ids[0]
    run_volary(f"consortium revoke admin.toml {trainer}")
    store.restore_backup()
    admin, signer = store.connect(store.cluster.admin_id), Signer(store.admin_credentials)
    store.call(change_roster(admin, signer, lambda roster: renew_member(roster, trainer, "0" * 64)))
    if is_interrupted:
        with patch("volary.operations.recovery.Recovery._repeat_revocations"):
            run_volary("store recover admin.toml")
    run_volary("store recover admin.toml")
    assert trainer not in store.view.roster.members


def test_repeated_renewal_lists_no_key_that_was_revoked_later(store, run_volary):
    trainer = store.cluster.trainer_ids[0]
    add_second_admin(run_volary)
    store.create_backup()
    store.renew_certificate(trainer, has_new_key=True)
    run_volary(f"consortium revoke admin.toml {trainer} --old-certificates")
    recover_with_conflicting_roster(store, run_volary)
    run_volary(f"consortium revoke admin.toml {trainer}")
    store.restore_backup()
    run_volary("consortium set second/admin-1.toml -S 50")
    run_volary("store recover admin.toml")
    assert trainer not in store.view.roster.members


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/recovery-repeats-a-superseded-revocation.md"
)
def test_repeated_renewal_lists_no_key_that_another_admin_revoked(store, run_volary):
    trainer = store.cluster.trainer_ids[0]
    add_second_admin(run_volary)
    store.create_backup()
    store.renew_certificate(trainer, has_new_key=True)
    run_volary(f"consortium revoke admin.toml {trainer} --old-certificates")
    (fingerprint,) = store.view.roster.members[trainer].fingerprints
    run_volary(f"consortium revoke second/admin-1.toml {trainer}")
    recover_with_conflicting_roster(store, run_volary)
    assert all(fingerprint not in member.fingerprints for member in store.view.roster.members.values())


@pytest.mark.parametrize("is_revoking_admin_first", [False, True])
def test_lost_addition_after_a_repeated_revocation_is_listed(store, run_volary, is_revoking_admin_first):
    add_second_admin(run_volary)
    run_volary("consortium request bank9/trainer")
    run_volary(ADD_TRAINER_COMMAND)
    store.create_backup()
    expected = store.view.roster.members
    run_volary("consortium revoke second/admin-1.toml bank9")
    run_volary(ADD_TRAINER_COMMAND)
    store.restore_backup()
    admin = store.connect(store.cluster.admin_id)
    store.call(change_roster(admin, Signer(store.admin_credentials), lambda roster: roster))
    paths = sorted(["admin.toml", "second/admin-1.toml"], reverse=is_revoking_admin_first)
    outputs = {path: run_volary(f"store recover {path}") for path in paths}
    condition = "" if is_revoking_admin_first else "if another admin repeats its earlier revocation, "
    condition += "unless it was revoked again"
    assert f"Repeat the lost roster change: add bank9/trainer, {condition}" in outputs["admin.toml"]
    run_volary(ADD_TRAINER_COMMAND)
    with pytest.raises(RefusalError, match="not halted"):
        run_volary("store recover second/admin-1.toml")
    assert store.view.roster.members == expected


def test_lost_renewal_of_a_revoked_member_is_not_listed_as_an_addition(store, run_volary):
    trainer = store.cluster.trainer_ids[0]
    add_second_admin(run_volary)
    store.create_backup()
    store.renew_certificate(trainer, has_new_key=True)
    run_volary("consortium set admin.toml -S 50")
    store.restore_backup()
    run_volary(f"consortium revoke second/admin-1.toml {trainer}")
    changes = re.findall(r"Repeat the lost roster change: (.*)\.", run_volary("store recover admin.toml"))
    assert changes == ["set --max-staleness 50"]


def lose_revocation_and_addition(store, run_volary):
    """Lose 3 rosters that revoke two trainers and add one again. Return the members of the last one."""
    add_second_admin(run_volary)
    run_volary("consortium request bank9/trainer")
    run_volary(ADD_TRAINER_COMMAND)
    store.create_backup()
    run_volary("consortium revoke admin.toml bank9")
    run_volary("consortium revoke admin.toml bank3")
    run_volary(ADD_TRAINER_COMMAND)
    members = store.view.roster.members
    store.restore_backup()
    run_volary("consortium set second/admin-1.toml -S 50")
    return members


def test_revocation_that_a_lost_roster_undid_is_not_repeated(store, run_volary):
    expected = lose_revocation_and_addition(store, run_volary)
    assert "Repeated the lost revocation for bank3/trainer." in run_volary("store recover admin.toml")
    assert store.view.roster.members == expected


@pytest.mark.parametrize("deletion_count", [1, 2])
def test_recovery_can_be_repeated_after_it_deleted_some_lost_rosters(store, run_volary, deletion_count):
    expected = lose_revocation_and_addition(store, run_volary)
    delete_entry, deleted_kinds = ChangeLog.delete_entry, []

    def delete_and_interrupt(change_log, kind, number):
        delete_entry(change_log, kind, number)
        deleted_kinds.append(kind)
        if deleted_kinds.count("roster") == deletion_count:
            raise RuntimeError("injected interruption")

    with patch.object(ChangeLog, "delete_entry", delete_and_interrupt), pytest.raises(RuntimeError, match="injected"):
        run_volary("store recover admin.toml")
    run_volary("store recover admin.toml")
    assert store.view.roster.members == expected
    with pytest.raises(RefusalError, match="not halted"):
        run_volary("store recover admin.toml")


def test_member_that_another_admin_added_with_a_new_key_remains(store, run_volary):
    add_second_admin(run_volary)
    shutil.copy(store.cluster.consortium.directory / "authority.key", "second")
    store.create_backup()
    run_volary("consortium request bank9/trainer")
    run_volary(ADD_TRAINER_COMMAND)
    run_volary("consortium revoke admin.toml bank9 bank3")
    store.restore_backup()
    run_volary("consortium request bank9/trainer --output-directory replacement")
    run_volary("consortium add second/admin-1.toml replacement/trainer.csr --bank bank9")
    expected = store.view.roster.members["bank9/trainer"]
    assert "Repeated the lost revocation for bank3/trainer." in run_volary("store recover admin.toml")
    assert store.view.roster.members["bank9/trainer"] == expected


def test_revocation_of_the_certificate_in_use_does_not_block_other_revocations(store, run_volary):
    admin_id, certificate_path = store.cluster.admin_id, store.admin_credentials.certificate
    expected, old_certificate = store.view.roster.members[admin_id], certificate_path.read_bytes()
    store.renew_certificate(admin_id)
    run_volary(f"consortium revoke admin.toml {admin_id} --old-certificates")
    run_volary("consortium revoke admin.toml bank3")
    certificate_path.write_bytes(old_certificate)  # The backup's roster lists only this certificate.
    output = recover_with_conflicting_roster(store, run_volary)
    assert f"Repeat the lost roster change: revoke {admin_id} --old-certificates." in output
    assert "Repeated the lost revocation for bank3/trainer." in output
    assert "bank3/trainer" not in store.view.roster.members
    assert store.view.roster.members[admin_id] == expected


RENEWED_BEFORE_RECOVERY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/renewal-keeps-a-revoked-key.md"
)


def prepare_renewal_by_second_admin(store, run_volary):
    add_second_admin(run_volary)
    shutil.copy(store.cluster.consortium.directory / "authority.key", "second")
    run_volary("consortium request bank9/trainer")
    run_volary(ADD_TRAINER_COMMAND)
    store.create_backup()


@RENEWED_BEFORE_RECOVERY
def test_revocation_of_a_member_is_repeated_after_another_admin_completes_its_renewal(store, run_volary):
    prepare_renewal_by_second_admin(store, run_volary)
    run_volary("consortium revoke admin.toml bank9")
    store.restore_backup()
    run_volary("consortium renew second/admin-1.toml bank9/trainer.csr --bank bank9")
    run_volary("consortium revoke second/admin-1.toml bank9/trainer --old-certificates")
    run_volary("store recover admin.toml")
    assert "bank9/trainer" not in store.view.roster.members


@RENEWED_BEFORE_RECOVERY
def test_revocation_of_a_key_is_repeated_after_another_admin_renews_that_key(store, run_volary):
    prepare_renewal_by_second_admin(store, run_volary)
    run_volary("consortium request bank9/trainer --output-directory replacement")
    run_volary("consortium renew admin.toml replacement/trainer.csr --bank bank9")
    run_volary("consortium revoke admin.toml bank9/trainer --old-certificates")
    store.restore_backup()
    run_volary("consortium renew second/admin-1.toml bank9/trainer.csr --bank bank9")
    fingerprint = store.view.roster.members["bank9/trainer"].fingerprints[-1]
    run_volary("store recover admin.toml")
    assert all(fingerprint not in member.fingerprints for member in store.view.roster.members.values())


def test_pin_that_waits_for_copies_does_not_prevent_a_revocation(store, run_volary):
    store.commit_versions()
    store.create_backup()
    run_volary("pin admin.toml 1")
    run_volary("consortium revoke admin.toml bank3")
    error = UnavailableError("version 1 is confirmed by 1 of 3 replicas")
    with (
        patch("volary.client.store_client.StoreClient.pin_version", side_effect=error),
        pytest.raises(UnavailableError, match="confirmed by 1 of 3"),
    ):
        recover_with_conflicting_roster(store, run_volary)
    assert "bank3/trainer" not in store.view.roster.members
    assert "Restored the lost pin of version 1." in run_volary("store recover admin.toml")
