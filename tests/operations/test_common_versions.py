"""A store that learns of a second history withdraws only the numbers at which the two differ."""

import pytest

from tests.operations.test_recovery import RestorableStore
from volary.protocol.messages import Witness
from volary.store.chain import version_hashes

pytestmark = pytest.mark.integration

WITNESS_KINDS = ["head"]


@pytest.fixture
def store(cluster, run_volary):
    """It has a backup of version 3, and a pin of version 2."""
    restorable = RestorableStore(cluster)
    restorable.commit_versions(3)
    run_volary("pin admin.toml 2")
    restorable.create_backup()
    return restorable


def create_second_history(store, witness_kind, version_count):
    """Return a witness of `version_count` versions after the backup, which is then restored."""
    witness = store.commit_versions(version_count) if version_count else None
    store.restore_backup()
    # Equals a replica that has run since version 0, while the second history ran on a copy of its directory.
    store.cluster.replicas[0].ledger.reconnection_version = 0
    return witness


def present_witness(store, witness):
    store.halt_store(witness)
    assert store.view.control.is_halted


@pytest.mark.parametrize("witness_kind", WITNESS_KINDS)
@pytest.mark.parametrize("own_count", [0, 10])
def test_second_history_withdraws_no_common_version(store, run_volary, witness_kind, own_count):
    witness = create_second_history(store, witness_kind, 8)
    if own_count:
        store.commit_versions(own_count)
    present_witness(store, witness)
    assert "Lost: versions 4 to 11." in run_volary("store recover admin.toml")
    assert store.view.pins == (2,)
    for version in (2, 3):
        run_volary(f"export admin.toml model --version {version}")
    store.assert_names_no_model(4)


@pytest.mark.parametrize("witness_kind", WITNESS_KINDS)
def test_divergence_before_the_last_restart_is_found(store, monkeypatch, witness_kind):
    witness = create_second_history(store, witness_kind, 2)
    with monkeypatch.context() as patch:
        patch.setattr("volary.store.ledger.transactions.append_branch_point", lambda points, *_: points)
        store.commit_versions(3)
    store.restart_replica()
    present_witness(store, witness)
    assert store.view.get_lost_versions() == ((4, 5),)


@pytest.mark.parametrize("is_reversed", [False, True])
def test_two_other_histories_withdraw_no_version_between_them(store, is_reversed):
    witnesses = [create_second_history(store, "head", 1)]
    store.commit_versions(3)
    store.create_backup()
    witnesses.append(create_second_history(store, "head", 2))
    for witness in reversed(witnesses) if is_reversed else witnesses:
        present_witness(store, witness)
    assert store.view.get_lost_versions() == ((4, 4), (7, 8))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sample omits the last common version")
@pytest.mark.parametrize("witness_kind", WITNESS_KINDS)
def test_long_second_history_withdraws_no_common_version(store, monkeypatch, witness_kind):
    monkeypatch.setattr(version_hashes, "SAMPLED_BRANCH_POINT_COUNT", 1)
    monkeypatch.setattr(version_hashes, "REPLICA_SAMPLE_DENSITY", 2)
    store.commit_versions()
    store.restart_replica()
    present_witness(store, create_second_history(store, witness_kind, 4))
    assert store.view.get_lost_versions() == ((4, 8),)


@pytest.mark.parametrize(
    "has_head",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="an acknowledgement has no hashes"),
        ),
    ],
)
def test_acknowledgement_of_a_second_history_withdraws_no_common_version(store, has_head):
    head = store.commit_versions(2).head
    trainer = store.cluster.trainer_ids[0]
    client = store.connect(trainer)
    store.call(client.submit_update(*store.cluster.create_update(trainer, 6, 5)))
    create_second_history(store, "head", 0)
    store.halt_store(Witness(head if has_head else None, client.witness.acknowledgement))
    assert store.view.get_lost_versions() == ((4, 5),)
