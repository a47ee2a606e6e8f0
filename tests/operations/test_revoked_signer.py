"""A late witness of a recovered loss, whose signer's certificate was revoked after the recovery."""

import contextlib

import pytest

from tests.operations.test_recovery import RestorableStore
from tests.support.cluster import OBSERVER_ID
from volary.identity.roster import revoke_old_certificates
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import TracedHead, Witness
from volary.store.chain.outcomes import MAX_REVOKED_SIGNER_VERSION_COUNT

pytestmark = pytest.mark.integration


class RecoveredStore(RestorableStore):
    """Versions 2 to 5 were lost, the recovery knew only of version 2, and the replica now has another key."""

    def __init__(self, cluster, run_volary):
        super().__init__(cluster)
        self.commit_versions()
        self.create_backup()
        early_witness, self.late_witness = self.commit_versions(), self.commit_versions(3)
        self.restore_backup()
        self.halt_store(early_witness)
        run_volary("store recover admin.toml")
        self.revoked_signer = cluster.replicas[0].signer
        self.renew_certificate(cluster.replica_ids[0], has_new_key=True)
        self.restart_replica()
        self.change_roster(lambda roster: revoke_old_certificates(roster, cluster.replica_ids))

    def present_witness(self, member_id, witness):
        self.call(self.connect(member_id).present_witness(witness))


@pytest.fixture
def store(cluster, run_volary):
    return RecoveredStore(cluster, run_volary)


@pytest.mark.parametrize("is_admin", [False, True])
def test_late_witness_withdraws_its_numbers_after_its_signer_was_revoked(store, is_admin):
    store.present_witness(store.cluster.admin_id if is_admin else store.cluster.trainer_ids[0], store.late_witness)
    assert store.view.get_lost_versions() == ((2, 5),)
    assert not store.view.control.is_halted


def test_revoked_key_withdraws_nothing_outside_the_limits_of_a_late_witness(store):
    trainer_id = store.cluster.trainer_ids[0]
    for epoch, version in ((0, 1), (0, 3 + MAX_REVOKED_SIGNER_VERSION_COUNT), (1, 5)):
        store.present_witness(trainer_id, Witness(store.revoked_signer.sign(TracedHead(epoch, version, "0" * 64))))
    store.present_witness(OBSERVER_ID, store.late_witness)
    store.commit_versions()
    store.present_witness(trainer_id, store.late_witness)
    assert store.view.get_lost_versions() == ((2, 2),)
    assert not store.view.control.is_halted


def test_branch_ids_from_a_revoked_key_withdraw_no_surviving_version(store):
    signed = store.revoked_signer.sign(TracedHead(0, 4, "0" * 64, branch_ids=b""))
    store.present_witness(store.cluster.trainer_ids[0], Witness(signed))
    assert store.view.get_lost_versions() == ((2, 4),)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a revoked key must not be able to halt the store")
def test_lost_head_halts_the_store_although_its_signer_was_revoked_before_any_recovery(cluster):
    store = RestorableStore(cluster)
    store.commit_versions()
    store.create_backup()
    witness = store.commit_versions()
    store.restore_backup()
    store.renew_certificate(cluster.replica_ids[0], has_new_key=True)
    store.restart_replica()
    store.change_roster(lambda roster: revoke_old_certificates(roster, cluster.replica_ids))
    with contextlib.suppress(UnavailableError):
        store.call(store.connect(cluster.trainer_ids[0], timeout=0).present_witness(witness))
    assert store.view.control.is_halted
