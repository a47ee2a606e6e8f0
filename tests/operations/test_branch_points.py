"""The first lost version is found after restarts in both histories, and for a head that release 0.6.0 signed."""

import random
from types import SimpleNamespace

import msgspec
import pytest

from tests.operations.test_recovery import RestorableStore
from volary.protocol.messages import Head, ReplicaHealth, TracedHead
from volary.store.chain import version_hashes
from volary.store.commit.rule_adoption import runs_earlier_release
from volary.store.ledger import branch_points
from volary.store.ledger.branch_points import find_divergent_version

pytestmark = pytest.mark.integration


def commit_with_restarts(store, count):
    for _ in range(count):
        witness = store.commit_versions()
        store.restart_replica()
    return witness


@pytest.mark.parametrize("reused_count", [0, 2])
def test_restarts_in_both_histories_do_not_move_the_first_lost_version(cluster, run_volary, reused_count):
    store = RestorableStore(cluster)
    commit_with_restarts(store, 2)
    store.create_backup()
    witness = commit_with_restarts(store, 3)
    store.restore_backup()
    if reused_count:
        commit_with_restarts(store, reused_count)
    store.halt_store(witness)
    assert "Lost: versions 3 to 5." in run_volary("store recover admin.toml")
    run_volary("export admin.toml model --version 2")


@pytest.mark.parametrize(
    ("state", "rule_version", "expected"),
    [("ready", None, True), ("starting", 6, True), ("starting", None, False), ("unreachable", None, False)],
)
def test_only_a_replica_that_answers_counts_as_an_earlier_release(state, rule_version, expected):
    assert runs_earlier_release(ReplicaHealth("bank/store", "", state, rule_version=rule_version)) == expected


def test_head_from_release_0_6_0_may_descend_from_every_commit_after_a_rolling_upgrade():
    points = branch_points.append_branch_point([], 5, has_old_replica=True)
    points = branch_points.append_branch_point(points, 9, has_old_replica=False)
    assert find_divergent_version(points, TracedHead(0, 12, "")) is None


@pytest.mark.parametrize("is_clock_random", [False, True])
def test_ids_that_a_head_has_dropped_do_not_withdraw_its_ancestors(monkeypatch, is_clock_random):
    if is_clock_random:
        monkeypatch.setattr(branch_points, "time", SimpleNamespace(time=random.Random(0).random))
    history = []
    for version in range(1, 3 * branch_points.MAX_BRANCH_POINT_COUNT):
        history.append(branch_points.append_branch_point(history[-1] if history else [], version, False))
    lost_head = branch_points.create_traced_head(Head(0, len(history), ""), history[-1], 0)
    assert [find_divergent_version(points, lost_head) for points in history] == [None] * len(history)
    restored_points = history[-branch_points.MAX_BRANCH_POINT_COUNT]
    reused_point = msgspec.structs.replace(restored_points[-1], version=restored_points[-1].version + 1, id=b"next")
    assert find_divergent_version([*restored_points, reused_point], lost_head) == reused_point.version


@pytest.mark.parametrize(
    ("is_clock_behind", "sampled_point_count"),
    [
        (False, 1),
        (True, 2),
        pytest.param(
            True,
            1,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither an ID nor a time differs"),
        ),
    ],
)
def test_reused_number_is_found_after_more_restarts_than_a_head_lists(
    cluster, run_volary, monkeypatch, is_clock_behind, sampled_point_count
):
    monkeypatch.setattr(version_hashes, "SAMPLED_BRANCH_POINT_COUNT", sampled_point_count)
    monkeypatch.setattr(branch_points, "MAX_BRANCH_POINT_COUNT", 2)
    store = RestorableStore(cluster)
    store.commit_versions()
    store.create_backup()
    store.commit_versions(2)
    store.restart_replica()
    witness = store.commit_versions(4)
    store.restore_backup()
    if is_clock_behind:
        monkeypatch.setattr(branch_points, "time", SimpleNamespace(time=lambda: 0.0))
    commit_with_restarts(store, 1)
    store.halt_store(witness)
    assert "Lost: versions 2 to 7." in run_volary("store recover admin.toml")


def mark_number_as_reused(*values, reason):
    """Only a download that is not refused counts as the expected failure."""
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason))


@pytest.mark.parametrize(
    ("restart_count", "sampled_point_count"),
    [(2, 1), (3, 2), mark_number_as_reused(3, 1, reason="the ledger has dropped the first point")],
)
def test_reused_number_is_found_after_the_restored_store_restarts_repeatedly(
    cluster, run_volary, monkeypatch, restart_count, sampled_point_count
):
    monkeypatch.setattr(version_hashes, "SAMPLED_BRANCH_POINT_COUNT", sampled_point_count)
    monkeypatch.setattr(branch_points, "MAX_BRANCH_POINT_COUNT", 2)
    store = RestorableStore(cluster)
    store.commit_versions()
    store.create_backup()
    store.commit_versions(2)
    store.restart_replica()
    witness = store.commit_versions(4)
    store.restore_backup()
    commit_with_restarts(store, restart_count)
    store.halt_store(witness)
    run_volary("store recover admin.toml")
    run_volary("export admin.toml model --version 1")
    store.assert_names_no_model(2)


@pytest.mark.parametrize("is_first_witness", [False, True])
def test_witness_of_an_earlier_loss_withdraws_no_version_between_the_losses(cluster, run_volary, is_first_witness):
    store = RestorableStore(cluster)
    store.commit_versions()
    store.create_backup()
    early_witness = store.commit_versions()
    store.restore_backup()
    store.commit_versions(3)
    store.create_backup()
    witness = store.commit_versions(2)
    store.restore_backup()
    if is_first_witness:
        store.halt_store(early_witness)
    store.halt_store(witness)
    run_volary("store recover admin.toml")
    store.call(store.connect(cluster.admin_id).present_witness(early_witness))
    assert store.view.get_lost_versions() == ((2, 2), (5, 6))
