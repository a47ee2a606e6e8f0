"""Seeded schedules of restarts, partitions, reverts and rejoins against the start gate's decisions."""

import pytest

from tests.support.gate_model import Disk, GateModel, LostEntryError
from volary.store.supervisor import gate

pytestmark = pytest.mark.simulation

SEED_COUNT, STEP_COUNT = 1200, 120
decide_gate = gate.decide_gate


def run_schedules(replica_count, faulty_count, is_extended=False):
    for seed in range(SEED_COUNT):
        model = GateModel(replica_count, faulty_count, seed, is_extended)
        model.run_steps(STEP_COUNT)
        yield model


@pytest.mark.parametrize("replica_count", [3, 4, 5])
def test_no_committed_entry_is_lost_when_a_minority_is_reverted(replica_count):
    models = list(run_schedules(replica_count, (replica_count - 1) // 2))
    assert sum(len(model.history) for model in models) > 5 * SEED_COUNT
    assert sum(any(member.etcd_id > replica_count for member in model.history[-1]) for model in models) > 100


@pytest.mark.parametrize("replica_count", [3, 5])
def test_no_committed_entry_is_lost_with_partial_barriers_and_resumed_ids(replica_count):
    models = run_schedules(replica_count, replica_count // 2, is_extended=True)
    assert sum(model.resumption_count for model in models) > 0


@pytest.mark.parametrize("replica_count", [3, 5])
def test_store_recovers_from_any_schedule_without_disk_faults_once_all_replicas_answer(replica_count):
    for model in run_schedules(replica_count, faulty_count=0):
        for node in model.nodes:
            node.fence()
        assert model.recover_store(), model.trace[-6:]


@pytest.mark.parametrize("replica_count", [3, 5])
def test_store_recovers_from_any_schedule_that_ends_with_the_loss_of_a_minority_of_the_disks(replica_count):
    resumption_count = 0
    for model in run_schedules(replica_count, faulty_count=0):
        for node in model.nodes:
            if node.disk.log_length:  # A running member saves each list within `poll_seconds`.
                node.write_disk(members=model.history[node.disk.log_length - 1])
            node.fence()
        for node in model.nodes[: replica_count // 2]:
            node.disk = Disk()
        assert model.recover_store(), model.trace[-1:]
        model.check_invariant()
        resumption_count += model.resumption_count
    assert resumption_count > 50


def admit_after_a_timeout(*arguments):
    return gate.Admit() if isinstance(decision := decide_gate(*arguments), gate.Wait) else decision


def admit_all_peers(*arguments):
    return gate.Admit() if isinstance(decision := decide_gate(*arguments), gate.Admit) else decision


def collect_own_list(own_url, reports):
    return gate._list_saved_urls(reports[own_url]) | {own_url}


@pytest.mark.parametrize(
    ("name", "mutant"),
    [
        ("decide_gate", admit_after_a_timeout),
        ("decide_gate", admit_all_peers),
        ("collect_required_urls", collect_own_list),
        ("may_promote_learner", lambda *_: True),
    ],
)
def test_model_loses_an_entry_without_each_rule(monkeypatch, name, mutant):
    monkeypatch.setattr(gate, name, mutant)
    with pytest.raises(LostEntryError):
        list(run_schedules(3, faulty_count=1))


def test_model_loses_an_entry_when_a_majority_is_reverted():
    with pytest.raises(LostEntryError):
        list(run_schedules(3, faulty_count=2))


def describe_nodes(nodes):
    return [(node.disk, node.admitted_urls, node.is_fenced, node.must_rejoin) for node in nodes]


@pytest.mark.parametrize("replica_count", [3, 5])
def test_revert_with_memory_is_indistinguishable_from_a_crash_of_a_minority(replica_count):
    """So a majority that commits after that crash, as promise 5 demands, also commits after the revert."""
    crashed, reverted = (GateModel(replica_count, 1, seed=0) for _ in range(2))
    for model in (crashed, reverted):
        assert model.recover_store()
    majority = replica_count // 2 + 1
    node, entry_count = reverted.nodes[0], len(reverted.history)
    snapshot = node.disk, node.admitted_urls, node.is_fenced
    reverted.write_entry(reverted.nodes[:majority])
    node.disk, node.admitted_urls, node.is_fenced = snapshot
    assert len(reverted.history) == entry_count + 1

    # The other holders of the entry are down.
    crashed_majority, reverted_majority = ([model.nodes[0], *model.nodes[majority:]] for model in (crashed, reverted))
    assert describe_nodes(crashed_majority) == describe_nodes(reverted_majority)
    crashed.write_entry(crashed_majority)
    assert len(crashed.history) == entry_count + 1
    with pytest.raises(LostEntryError):
        reverted.check_invariant()
    reverted.nodes[majority].fence()
    reverted.check_invariant()
