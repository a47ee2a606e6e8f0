"""The supervisor's pure decisions, checked exhaustively on small clusters."""

import itertools

from volary.store.supervisor.decisions import (
    MAX_FAILURE_COUNT,
    Action,
    ExitCause,
    count_failures,
    decide_join_step,
    decide_start,
    may_remove_member,
    should_evict_learner,
)
from volary.store.supervisor.messages import AddLearner, DirectoryState, EtcdMember, Membership, RemoveMember, Report
from volary.store.supervisor.output import classify_log_line
from volary.store.supervisor.settings import SupervisorSettings

SETTINGS = SupervisorSettings()
EMPTY = Report(directory_state=DirectoryState.EMPTY)
SUSPECT = Report(directory_state=DirectoryState.SUSPECT)


def create_trusted(**fields):
    return Report(directory_state=DirectoryState.TRUSTED, **fields)


def create_initialized(nonce):
    return Report(directory_state=DirectoryState.INITIALIZED, nonce=nonce)


SERVING = create_trusted(is_running=True, is_serving=True)


def decide(reports, member_index=0, waited_seconds=0, failure_count=0):
    """None in `reports` is a replica that does not answer."""
    answers = {str(index): report for index, report in enumerate(reports) if report is not None}
    replica_ids = [str(index) for index in range(len(reports))]
    return decide_start(str(member_index), replica_ids, answers, waited_seconds, failure_count, SETTINGS)


def test_untrusted_directory_never_starts_and_is_discarded_only_with_a_quorum():
    peer_reports = [None, EMPTY, SUSPECT, create_initialized("peer"), create_trusted(), SERVING]
    for own, *others in itertools.product([EMPTY, SUSPECT], peer_reports, peer_reports):
        assert decide([own, *others], waited_seconds=1e9) is (Action.REJOIN if SERVING in others else Action.WAIT)


def test_cluster_is_created_only_if_every_replica_answers_that_it_is_initialized():
    initialized = create_initialized("peer")
    for others in itertools.product([None, EMPTY, SUSPECT, initialized, create_trusted(), SERVING], repeat=2):
        is_expected = others == (initialized, initialized)
        assert (decide([create_initialized("own"), *others], waited_seconds=1e9) is Action.BOOTSTRAP) == is_expected


def test_late_founder_starts_but_a_second_init_does_not():
    founder = create_trusted(founder_nonces=frozenset({"first", "peer"}))
    assert decide([create_initialized("first"), founder, None]) is Action.BOOTSTRAP
    assert decide([create_initialized("second"), founder, create_initialized("peer")]) is Action.WAIT


def test_replica_outside_its_own_roster_never_creates_a_cluster():
    reports = {key: create_initialized(key) for key in ("new", "a", "b", "c")}
    assert decide_start("new", ["a", "b", "c"], reports, 1e9, 0, SETTINGS) is Action.WAIT


def test_repeated_failures_discard_a_directory_only_with_a_quorum():
    own = create_trusted()
    assert decide([own, SERVING, SERVING], failure_count=MAX_FAILURE_COUNT - 1) is Action.START
    assert decide([own, SERVING, SERVING], failure_count=MAX_FAILURE_COUNT) is Action.REJOIN
    assert decide([own, SERVING, None], failure_count=MAX_FAILURE_COUNT) is Action.START
    assert decide([own, own, own], failure_count=MAX_FAILURE_COUNT) is Action.START
    assert count_failures(2, classify_log_line("write wal/0.tmp: no space left on device")) == 0
    assert count_failures(0, classify_log_line("tocommit(61) is out of range [lastIndex(0)]")) == MAX_FAILURE_COUNT
    assert count_failures(1, ExitCause.UNKNOWN) == 2


def test_join_steps():
    voter, own, learner = EtcdMember(1, "a"), EtcdMember(2, "own"), EtcdMember(3, "c", is_learner=True)
    assert decide_join_step(Membership((voter, learner, own), "own"), "own") == RemoveMember(2)
    assert decide_join_step(Membership((voter, learner), "own"), "own") == learner
    assert decide_join_step(Membership((voter,), "own"), "own") == AddLearner("own")
    assert should_evict_learner(False, SETTINGS.stopped_learner_timeout, SETTINGS)
    assert not should_evict_learner(True, SETTINGS.stopped_learner_timeout, SETTINGS)


def test_removal_needs_a_serving_majority_of_the_rest_and_no_roster_that_lists_the_member():
    members = [EtcdMember(index, url) for index, url in enumerate("abcd")]
    dissenting = create_trusted(is_serving=True, peer_urls=frozenset("abcd"))
    assert may_remove_member(members[3], members, {"a": SERVING, "b": SERVING})
    assert not may_remove_member(members[3], members, {"a": SERVING, "b": create_trusted(), "d": SERVING})
    assert not may_remove_member(members[3], members, {"a": SERVING, "b": SERVING, "c": dissenting})
