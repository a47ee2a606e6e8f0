from pathlib import Path

import pytest
from msgspec.structs import replace

from volary.protocol.messages import UpdateState
from volary.protocol.roster import Role
from volary.testbed.checking.checker import GATE_WAIT_ISSUE, find_violations
from volary.testbed.checking.history import (
    AckEvent,
    AppliedEvent,
    AuditEvent,
    ChainEntry,
    ExportEvent,
    FaultEndEvent,
    FaultEvent,
    FirstLoadEvent,
    MergedEntry,
    ModelEvent,
    NodeEvent,
    OutcomeEvent,
    PinEvent,
    ReadEvent,
    RecomputationEvent,
    RecoveryStartEvent,
    RefusalEvent,
    RejectedEntry,
    StartEvent,
    StopEvent,
    SubmitEvent,
)
from volary.testbed.checking.record import RunRecord
from volary.testbed.faults.summary import list_fault_errors

RESTART = [NodeEvent("a/1", Role.TRAINER, False, time=10), NodeEvent("a/1", Role.TRAINER, True, time=11)]
OLD_DISK = [FaultEvent("old_disk", "a/1", time=10), FaultEndEvent("old_disk", "a/1", 0, time=11)]


def create_history(stop_time=50, is_audited=False):
    return [
        *(NodeEvent(f"store-{index}/replica", Role.REPLICA, True, time=0) for index in range(3)),
        StartEvent(buffer_size=2, max_staleness=0, replica_count=3, attackers=("c/1",), is_audited=is_audited, time=0),
        *(NodeEvent(trainer, Role.TRAINER, True, time=0) for trainer in ("a/1", "b/1", "c/1")),
        SubmitEvent("a/1", "a1", 0, sequence=1, time=1),
        SubmitEvent("b/1", "b1", 0, time=1),
        AckEvent("a/1", "a1", time=2),
        AckEvent("b/1", "b1", time=2),
        ReadEvent("a/1", 1, "h1", time=3),
        AppliedEvent("a/1", 1, time=3),
        OutcomeEvent("a/1", "a1", UpdateState.MERGED, 1, time=3),
        SubmitEvent("a/1", "a2", 1, time=4),
        AckEvent("a/1", "a2", time=5),
        ReadEvent("a/1", 2, "h2", time=6),
        SubmitEvent("b/1", "b2", 2, time=7),
        AckEvent("b/1", "b2", time=8),
        StopEvent(time=stop_time),
        OutcomeEvent("monitor", "b2", UpdateState.PENDING, time=stop_time + 1),
    ]


def create_chain(**last_entry_changes):
    last_entry = ChainEntry(2, "h2", "h1", 9, (MergedEntry("a2", "a/1", 1, 0.5),), model_hash="m2")
    return [
        ChainEntry(0, "h0", None, 0),
        ChainEntry(1, "h1", "h0", 9, (MergedEntry("a1", "a/1", 0, 1.0),), (RejectedEntry("b1", "b/1", "opposed"),)),
        replace(last_entry, **last_entry_changes),
    ]


def save_update(**fields):
    return [
        SubmitEvent("a/1", "a3", fault="replay", time=9, **fields),
        AckEvent("a/1", "a3", time=10),
        OutcomeEvent("monitor", "a3", UpdateState.PENDING, time=52),
    ]


def find_codes(history, chain):
    return {violation.code for violation in find_violations(RunRecord(history, chain))}


def test_correct_run_has_no_violation():
    record = RunRecord(create_history(), create_chain())
    assert find_violations(record) == []
    assert record.pending_update_ids == ["b2"]
    assert [entry.time for entry in record.chain] == [0, 3, 6]


@pytest.mark.parametrize(
    ("events", "expected_codes"),
    [
        ([AckEvent("c/1", "c1", time=9)], {"update_lost"}),
        ([AckEvent("c/1", "c1", time=9), OutcomeEvent("c/1", "c1", UpdateState.PENDING, time=10)], {"update_lost"}),
        ([OutcomeEvent("monitor", "b2", UpdateState.UNKNOWN, time=52)], {"update_lost", "update_unknown"}),
        ([AckEvent("c/1", "c1", time=2), OutcomeEvent("m", "c1", UpdateState.PENDING, time=52)], {"update_skipped"}),
        ([OutcomeEvent("a/1", "a1", UpdateState.MERGED, 2, time=9)], {"outcome_mismatch"}),
        ([OutcomeEvent("b/1", "b1", UpdateState.MERGED, 1, time=9)], {"outcome_mismatch"}),
        ([ReadEvent("b/1", 2, "other", time=9)], {"fork"}),
        ([ReadEvent("b/1", 3, "h3", time=9)], {"fork"}),
        ([ReadEvent("a/1", 1, "h1", time=9)], {"version_decreased"}),
        ([AppliedEvent("a/1", 0, time=9)], {"version_decreased"}),
        ([*RESTART, AppliedEvent("a/1", 0, time=12)], set()),
        ([*RESTART, ReadEvent("a/1", 1, "h1", time=12)], {"version_decreased"}),
        ([*RESTART, SubmitEvent("a/1", "a3", 0, time=12)], {"version_decreased"}),
        ([FaultEvent("wiped_disk", "a/1", time=10), *RESTART, ReadEvent("a/1", 1, "h1", time=12)], set()),
        ([FaultEvent("wiped_disk", "b/1", time=10), *RESTART, ReadEvent("a/1", 1, "h1")], {"version_decreased"}),
        ([*OLD_DISK, ReadEvent("a/1", 1, "h1"), FirstLoadEvent("a/1", 0)], set()),
        ([OLD_DISK[0], ReadEvent("a/1", 1, "h1"), OLD_DISK[1]], {"version_decreased"}),
        ([*OLD_DISK, ReadEvent("a/1", 2, "h2"), *RESTART, ReadEvent("a/1", 1, "h1")], {"version_decreased"}),
        ([*RESTART, FirstLoadEvent("a/1", 1)], set()),
        ([*RESTART, AppliedEvent("a/1", 0), FirstLoadEvent("a/1", 0)], {"version_decreased"}),
        ([PinEvent(2), ExportEvent("store-0/replica", 2, "m2")], set()),
        ([PinEvent(1), ExportEvent("store-0/replica", 2, "m2")], {"export_failed"}),
        ([PinEvent(2)], {"export_failed"}),
        ([OutcomeEvent("probe", "a1", UpdateState.UNKNOWN, time=9)], {"update_unknown"}),
        ([OutcomeEvent("probe", "a1", UpdateState.UNKNOWN, time=1.5)], set()),
        ([ModelEvent("a/1", 2, "m2", time=9)], set()),
        ([ModelEvent("a/1", 2, "other", time=9)], {"model_mismatch"}),
        ([ExportEvent("store-0/replica", 2, "m2")], set()),
        ([ExportEvent("store-0/replica", 2, "other")], {"export_failed"}),
        ([ExportEvent("store-0/replica", 1, None, "not_found")], {"export_failed"}),
        ([RefusalEvent("a/1", "a1", "too_stale", time=9)], {"refused_update_saved"}),
        ([RefusalEvent("probe", "", "halted", time=9)], {"store_halted"}),
        (save_update(base_version=2), set()),
        (save_update(base_version=1), {"stale_update_saved"}),
        (save_update(base_version=2, is_invalid=True), {"invalid_update_saved"}),
        (save_update(base_version=2, sequence=1), {"sequence_reused"}),
    ],
)
def test_violation_in_history_is_found(events, expected_codes):
    assert find_codes([*create_history(), *events], create_chain()) == expected_codes


@pytest.mark.parametrize(
    ("changes", "expected_code"),
    [
        ({"parent": "h0"}, "chain_broken"),
        ({"version": 3}, "chain_broken"),
        ({"merged": ()}, "update_lost"),
        ({"restored_version": 0}, "wrong_version"),
        ({"restored_version": 0}, "undone_work_merged"),
        ({"rejected": (RejectedEntry("a1", "a/1", "stale"),)}, "update_repeated"),
        ({"rejected": (RejectedEntry("b2", "b/1", ""),)}, "reason_missing"),
        ({"rejected": (RejectedEntry("b2", "b/1", "payload_unavailable"),)}, "payload_lost"),
        ({"merged": (MergedEntry("a2", "a/1", 1, 0.0),)}, "weight_not_positive"),
        ({"merged": (MergedEntry("a2", "b/1", 1, 1.0),)}, "update_not_submitted"),
        ({"merged": (MergedEntry("a2", "a/1", 1, 1.0), MergedEntry("a3", "a/1", 1, 1.0))}, "trainer_repeated"),
        ({"merged": (MergedEntry("a2", "a/1", 0, 1.0),)}, "base_version_mismatch"),
        ({"merged": (MergedEntry("a2", "a/1", 0, 1.0),)}, "stale_merge"),
        ({"merged": (MergedEntry("b2", "b/1", 2, 1.0),)}, "stale_merge"),
    ],
)
def test_violation_in_chain_is_found(changes, expected_code):
    assert expected_code in find_codes(create_history(), create_chain(**changes))


@pytest.mark.parametrize(
    ("stopped_nodes", "expected_codes"),
    [
        ([], {"commit_gap"}),
        (["store-0/replica"], {"commit_gap"}),
        (["c/1"], {"commit_gap"}),
        (["store-0/replica", "store-1/replica"], set()),
        (["a/1"], set()),
    ],
)
def test_commit_gap_counts_only_with_majority_and_honest_trainers(stopped_nodes, expected_codes):
    events = [
        NodeEvent(node, Role.REPLICA if "replica" in node else Role.TRAINER, is_up, time=time)
        for is_up, time in ((False, 30), (True, 45))
        for node in stopped_nodes
    ]
    assert find_codes([*create_history(stop_time=100), *events], create_chain()) == expected_codes


@pytest.mark.parametrize(
    ("has_restarted", "return_time", "expected_issue"),
    [(False, 150, None), (True, 150, GATE_WAIT_ISSUE), (True, 50, GATE_WAIT_ISSUE), (True, 30, None)],
)
def test_commit_gap_counts_while_the_gate_waits_and_names_the_issue(has_restarted, return_time, expected_issue):
    events = [NodeEvent(f"store-{index}/replica", Role.REPLICA, False, time=10) for index in range(2)]
    events.append(NodeEvent("store-0/replica", Role.REPLICA, True, has_restarted, time=12))
    events.append(NodeEvent("store-1/replica", Role.REPLICA, True, True, time=return_time))
    [violation] = find_violations(RunRecord([*create_history(stop_time=100), *events], create_chain()))
    assert (violation.promise, violation.code, violation.known_issue) == (5, "commit_gap", expected_issue)
    assert "for 88.0 s" in violation.message and ("start gate" in violation.message) == has_restarted
    assert (Path(__file__).parents[2] / GATE_WAIT_ISSUE).exists()


@pytest.mark.parametrize(
    ("end_time", "error", "outage_seconds", "expected_count"),
    [(65, None, 0, 0), (79, None, 0, 1), (None, None, 0, 1), (79, "not ready", 0, 1), (79, None, 20, 0)],
)
def test_recovery_is_limited_while_the_replicas_have_a_quorum(end_time, error, outage_seconds, expected_count):
    events = [RecoveryStartEvent("wiped_disk", "storage-0/storage", 1, time=10)]
    for is_up, time in ((False, 20), (True, 20 + outage_seconds)):
        events += [NodeEvent(f"store-{index}/replica", Role.REPLICA, is_up, is_up, time=time) for index in range(3)]
    if end_time:
        events.append(FaultEndEvent("wiped_disk", "storage-0/storage", 1, error=error, time=end_time))
    record = RunRecord([*create_history(stop_time=100), *events], create_chain())
    assert len(list_fault_errors(record)) == expected_count


@pytest.mark.parametrize(
    ("deferred_id", "faults", "expected_codes"),
    [
        ("c1", [FaultEvent("corrupted_blob", "store-0/replica", time=3)], set()),
        ("other", [FaultEvent("corrupted_blob", "store-0/replica", time=3)], {"update_skipped"}),
        ("c1", [FaultEvent("kill", "store-0/replica", time=3)], {"update_skipped"}),
    ],
)
def test_deferral_needs_a_fault_that_destroys_payloads(deferred_id, faults, expected_codes):
    update = [SubmitEvent("c/1", "c1", 0, time=1), AckEvent("c/1", "c1", time=2)]
    history = [*create_history(), *update, *faults, OutcomeEvent("monitor", "c1", UpdateState.PENDING, time=52)]
    assert find_codes(history, create_chain(deferred_ids=(deferred_id,))) == expected_codes


@pytest.mark.parametrize("kind", ["kill", "wiped_disk"])
@pytest.mark.parametrize(("node_count", "expected_codes"), [(2, {"update_skipped"}), (3, set())])
def test_deferral_needs_faults_at_three_storage_nodes(kind, node_count, expected_codes):
    update = [SubmitEvent("c/1", "c1", 0, time=1), AckEvent("c/1", "c1", time=2)]
    node_ids = [f"storage-{index}/storage" for index in range(node_count)]
    faults = [
        event
        for name in node_ids
        for event in (NodeEvent(name, Role.STORAGE, False, time=3), FaultEvent(kind, name, time=3))
    ]
    history = [*create_history(), *update, *faults, OutcomeEvent("monitor", "c1", UpdateState.PENDING, time=52)]
    assert find_codes(history, create_chain(deferred_ids=("c1",))) == expected_codes


@pytest.mark.parametrize(
    ("kind", "end_time", "expected_codes"),
    [("kill", 5.5, set()), ("kill", 4.5, {"update_skipped"}), ("clock_skew", 9, {"update_skipped"})],
)
def test_deferral_needs_three_storage_nodes_that_are_unreadable_at_once(kind, end_time, expected_codes):
    update = [SubmitEvent("c/1", "c1", 0, time=1), AckEvent("c/1", "c1", time=2)]
    node_ids = [f"storage-{index}/storage" for index in range(3)]
    faults = [
        *(NodeEvent(name, Role.STORAGE, True, time=0) for name in node_ids),
        FaultEvent(kind, node_ids[0], time=3),
        FaultEndEvent(kind, node_ids[0], 0, time=end_time),
        *(FaultEvent("kill", name, 1, time=5) for name in node_ids[1:]),
    ]
    history = [*create_history(), *update, *faults, OutcomeEvent("monitor", "c1", UpdateState.PENDING, time=52)]
    assert find_codes(history, create_chain(deferred_ids=("c1",))) == expected_codes


def test_version_without_merged_update_does_not_end_commit_gap():
    chain = [*create_chain(), ChainEntry(3, "h3", "h2", 50, (), (RejectedEntry("b2", "b/1", "opposed"),))]
    assert find_codes(create_history(stop_time=100), chain) == {"commit_gap"}


@pytest.mark.parametrize(
    ("events", "expected_codes"),
    [
        ([RecomputationEvent(2, "h2"), AuditEvent(())], set()),
        ([RecomputationEvent(2, "other"), AuditEvent(())], {"wrong_version"}),
        ([AuditEvent(())], {"version_not_recomputed"}),
        ([RecomputationEvent(2, "h2"), AuditEvent(("update_lost",))], {"audit_finding"}),
        ([RecomputationEvent(2, "h2")], {"audit_finding"}),
    ],
)
def test_audited_run_needs_every_recomputation_and_the_audit(events, expected_codes):
    history = [*create_history(is_audited=True), RecomputationEvent(1, "h1"), *events]
    assert find_codes(history, create_chain()) == expected_codes


@pytest.mark.parametrize(
    ("applied_version", "events", "is_stalled"),
    [(2, [], False), (1, [], True), (2, [SubmitEvent("a/1", "a3", 2, time=9)], True)],
)
def test_trainer_that_stops_progressing_is_found(applied_version, events, is_stalled):
    applied = [AppliedEvent(trainer, applied_version, time=9) for trainer in ("a/1", "b/1", "c/1")]
    history = [*create_history(stop_time=100, is_audited=True), *applied, *events]
    assert ("trainer_stalled" in find_codes(history, create_chain())) == is_stalled
