"""The parts of the separate-machines benchmark that need no second machine."""

from pathlib import Path

import numpy as np
import pytest

from benchmarks.consortium_run import plan
from benchmarks.consortium_run.report import merge_histories
from benchmarks.consortium_run.trainer import encode_flipped_draft
from volary.codec.layout import Layout
from volary.codec.sparse import decode_sparse, encode_with_feedback
from volary.protocol.errors import InputError
from volary.protocol.roster import Role, get_bank
from volary.testbed.checker import find_violations
from volary.testbed.checking.history import ChainEntry, NodeEvent, StartEvent, StopEvent
from volary.testbed.checking.record import RunRecord
from volary.trainer.accumulator import UpdateDraft

HOSTS = [f"replica{index}.invalid" for index in range(5)]


@pytest.fixture
def scenario_path(tmp_path):
    text = Path(plan.__file__).with_name("scenario.toml").read_text()
    for old, new in {"50_000_000": "100_000", "count = 300": "count = 20", "count = 1200": "count = 80"}.items():
        text = text.replace(old, new)
    (path := tmp_path / "scenario.toml").write_text(text)
    return path


def test_each_bank_runs_whole_on_one_machine(tmp_path, scenario_path):
    plan.prepare_run(tmp_path / "run", scenario_path, HOSTS, trainer_machine_count=3)
    run = plan.Run(tmp_path / "run")
    roles = [run.plan.get_role(index) for index in range(len(run.plan.machines))]
    assert roles == [Role.REPLICA] * 5 + [Role.OBSERVER] + [Role.TRAINER] * 3
    machines = [[spec.name for spec in specs] for specs in run.plan.machines[6:]]
    assert sorted(name for names in machines for name in names) == sorted(run.workload.topology.trainer_ids)
    assert sum(len(set(map(get_bank, names))) for names in machines) == 20
    assert max(map(len, machines)) - min(map(len, machines)) <= max(
        map(len, run.workload.topology.trainers_by_bank.values())
    )
    assert len(run.plan.crashes) == 63


def test_prepare_refuses_a_wrong_host_count(tmp_path, scenario_path):
    with pytest.raises(InputError, match="--hosts"):
        plan.prepare_run(tmp_path / "run", scenario_path, HOSTS[:3], trainer_machine_count=3)
    assert not (tmp_path / "run").exists()


def test_in_place_sign_flip_negates_the_honest_update_and_keeps_its_residual():
    values = np.random.default_rng(0).standard_normal(50_000, dtype=np.float32)
    layout, residual = Layout.from_tensors({"weight": values}), values.copy()
    honest_indices, honest_values = decode_sparse(layout, encode_with_feedback(layout, residual))
    payload, base_version = encode_flipped_draft(8.0, UpdateDraft(layout, values, values, 3, 4, 128))
    indices, flipped_values = decode_sparse(layout, payload)
    assert base_version == 3
    np.testing.assert_array_equal(indices, honest_indices)
    np.testing.assert_allclose(flipped_values, -8 * honest_values, rtol=1e-5)
    np.testing.assert_allclose(values, residual, atol=1e-5)


@pytest.mark.parametrize(("idle_seconds", "expected_codes"), [(59, []), (61, ["commit_gap"])])
def test_commit_gaps_count_from_the_start_time(idle_seconds, expected_codes):
    histories = [
        [NodeEvent("store/replica", Role.REPLICA, True, time=0)],
        [StartEvent(buffer_size=1, max_staleness=1, replica_count=1, time=100), StopEvent(time=100 + idle_seconds)],
        [NodeEvent("bank/trainer", Role.TRAINER, True, time=1)],
    ]
    record = RunRecord(merge_histories(histories), [ChainEntry(0, "genesis", None, 2)])
    assert [violation.code for violation in find_violations(record)] == expected_codes
