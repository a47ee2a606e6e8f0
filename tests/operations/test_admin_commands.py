"""Admins' commands on a store that is halted or has lost a version."""

import time

import pytest

from tests.support.cluster import OBSERVER_ID, wait_until
from tests.support.evaluation import write_evaluation
from tests.support.restore import revert_disk
from volary.evaluation.state import EvaluationState
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import InputError, Reason, UnavailableError
from volary.protocol.evaluation import VersionQuality
from volary.protocol.messages import Witness

pytestmark = pytest.mark.integration


def test_halted_store_records_which_trainers_have_reconnected(cluster):
    witness = Witness(cluster.call(revert_disk(cluster, cluster.commit_versions)).response.head)
    trainer = cluster.trainer_ids[0]
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        cluster.call(cluster.call(cluster.connect(trainer, timeout=0, witness=witness)).poll_head())
    assert list(cluster.replicas[0].contacts.get_trainer_ages()) == [trainer]


def test_unrecoverable_best_version_does_not_block_a_reset_of_the_evaluation(cluster, run_volary, monkeypatch):
    monkeypatch.setattr("volary.store.server.tasks.INVENTORY_INTERVAL", 0.05)
    delta_hash = cluster.call(cluster.commit_versions(2)).manifest.delta_hash
    replica, figures = cluster.replicas[0], (VersionQuality(2, time.time(), 0.5, 3),)
    state = EvaluationState(version=2, versions=figures, candidates=figures)
    cluster.call(write_evaluation(cluster, state))
    cluster.call(cluster.stop_replica(0))
    (replica.blobs.directory.root / BlobKind.DELTA / delta_hash).unlink()
    cluster.call(cluster.start_replicas(0))
    observer = cluster.call(cluster.connect(OBSERVER_ID))

    async def list_unrecoverable_versions():
        return (await observer.get_status()).unrecoverable_versions

    cluster.call(wait_until(list_unrecoverable_versions))
    assert "no replica can rebuild version 2" in run_volary("reset-evaluation admin.toml --timeout 1")
    view = cluster.replicas[0].ledger.view
    assert (view.evaluation.candidates, view.pins) == ((), ())


def test_admin_cannot_revoke_itself(cluster, run_volary):
    run_volary("consortium request second/admin-1")
    run_volary("consortium add admin.toml second/admin-1.csr --bank second --role admin")
    with pytest.raises(InputError, match="cannot revoke itself"):
        run_volary("consortium revoke second/admin-1.toml second")
    assert "second/admin-1" in cluster.replicas[0].ledger.view.roster.members
