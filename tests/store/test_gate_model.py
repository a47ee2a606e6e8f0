"""Seeded schedules of restarts, partitions, reverts and rejoins against the start gate's decisions."""

import pytest

from tests.support.gate_model import GateModel, LostEntryError
from volary.store.supervisor import gate

pytestmark = pytest.mark.simulation

SEED_COUNT, STEP_COUNT = 1200, 120
decide_gate = gate.decide_gate


def run_schedules(replica_count, faulty_count):
    for seed in range(SEED_COUNT):
        model = GateModel(replica_count, faulty_count, seed)
        model.run_steps(STEP_COUNT)
        yield model


@pytest.mark.parametrize("replica_count", [3, 4, 5])
def test_no_committed_entry_is_lost_when_a_minority_is_reverted(replica_count):
    models = list(run_schedules(replica_count, (replica_count - 1) // 2))
    assert sum(len(model.history) for model in models) > 5 * SEED_COUNT
    assert sum(any(member.etcd_id > replica_count for member in model.history[-1]) for model in models) > 100


@pytest.mark.parametrize("replica_count", [3, 5])
def test_store_recovers_from_any_schedule_without_disk_faults_once_all_replicas_answer(replica_count):
    for model in run_schedules(replica_count, faulty_count=0):
        for node in model.nodes:
            node.fence()
        assert model.recover_store(), model.trace[-6:]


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
