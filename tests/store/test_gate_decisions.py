"""The cases of the start gate that its model does not generate: rosters, terms, learners and other clusters."""

from msgspec.structs import replace

from volary.store.supervisor.gate import Admit, Rejoin, Wait, decide_gate, select_resumed_members, select_silent_member
from volary.store.supervisor.messages import DirectoryState, EtcdMember, Report
from volary.store.supervisor.wal import LogPosition

MEMBERS = {url: EtcdMember(index + 1, url) for index, url in enumerate("abcde")}


def list_members(urls):
    return tuple(MEMBERS[url] for url in urls)


def create_report(saved="abc", roster="abc", position=(1, 1), **fields):
    return Report(
        directory_state=DirectoryState.TRUSTED,
        members=saved and list_members(saved),
        peer_urls=frozenset(roster),
        position=LogPosition(*position),
        **fields,
    )


def decide(barriers=None, **reports):
    return decide_gate("a", 1, reports, {url: list_members(urls) for url, urls in (barriers or {}).items()})


def test_report_without_a_saved_list_requires_the_whole_roster():
    assert decide(a=create_report("ab"), b=create_report("ab")) == Admit()
    assert decide(a=create_report("ab"), b=create_report(None)) == Wait(frozenset("c"))


def test_revoked_member_is_not_required_but_one_that_only_a_peer_knows_is():
    assert decide(a=create_report(roster="ab"), b=create_report(roster="ab")) == Admit()
    assert decide(a=create_report("ab", "ab"), b=create_report("abd", "abd")) == Wait(frozenset("d"))


def test_learner_is_required_unless_there_is_only_one_voter():
    def add_learner(report):
        return replace(report, members=(*report.members, EtcdMember(3, "c", is_learner=True)))

    assert decide(a=add_learner(create_report("ab")), b=create_report("ab")) == Wait(frozenset("c"))
    assert decide(a=add_learner(create_report("a", "ac"))) == Admit()


def test_higher_term_is_newer_than_a_longer_log_and_a_learner_is_never_newest():
    reports = {"a": create_report(position=(1, 9)), "b": create_report(position=(2, 3))}
    assert decide(**reports, c=create_report(position=(2, 4))) == Admit(frozenset("c"))
    assert decide(**reports, c=create_report(position=(2, 4), is_learner=True)) == Admit(frozenset("b"))


def test_claim_to_serve_is_no_answer_without_a_barrier():
    reports = {"a": create_report(), "b": create_report(is_serving=True), "c": create_report()}
    assert decide(**reports) == Wait(frozenset("b"))
    assert decide({"b": "abc"}, **reports) == Admit()


def test_only_a_cluster_with_a_majority_of_the_roster_makes_a_member_rejoin():
    reports = {"a": create_report(), "b": create_report("b", "b", (9, 9), is_serving=True), "c": create_report()}
    assert decide({"b": "bc", "c": "bc"}, **reports) == Rejoin()
    assert decide({"b": "b", "c": "b"}, **reports) == Admit()
    assert decide({"b": "b"}, **reports) == Admit()


def test_only_a_majority_of_the_other_replicas_makes_a_member_rejoin():
    serving = create_report("abcde", "abcde", is_serving=True)
    reports = {"a": create_report("abcde", "abcde"), "b": serving, "c": serving, "d": serving}
    assert decide(dict.fromkeys("bcd", "bcde"), **reports) == Rejoin()
    assert decide(dict.fromkeys("bc", "bcde"), **reports) == Wait(frozenset("bcde"))
    reports = {"a": create_report(), "b": create_report(is_serving=True), "c": create_report()}
    assert decide({"b": "bc"}, **reports) == Wait(frozenset("b"))


def test_outdated_members_wait_for_two_voters_of_five_that_have_removed_them():
    reports = dict.fromkeys("abc", create_report("abcde", "abcde"))
    reports |= dict.fromkeys("de", create_report("de", "abcde", is_serving=True))
    assert decide(dict.fromkeys("de", "de"), **reports) == Wait(frozenset("de"))


def test_three_voters_of_five_replicas_cannot_vouch_for_their_own_list():
    assert decide(**dict.fromkeys("abc", create_report("abc", "abcde"))) == Wait(frozenset("de"))
    assert decide(**dict.fromkeys("abc", create_report("abc", "abcd"))) == Admit()
    assert decide(**dict.fromkeys("abcd", create_report("abcd", "abcde"))) == Admit()


def test_log_under_a_replaced_id_is_lost_only_if_a_majority_has_saved_its_successor():
    reverted = create_report(etcd_id=99)
    holder, removed = create_report("ab", position=(1, 9), is_running=True), create_report(position=(1, 5))
    assert select_resumed_members("a", {"a": reverted, "b": holder, "c": removed}) == list_members("ab")
    agreeing = replace(removed, members=(EtcdMember(99, "a"), *list_members("bc")))
    assert select_resumed_members("a", {"a": reverted, "b": holder, "c": agreeing}) is None


def test_one_barrier_of_five_replicas_does_not_admit_a_member():
    serving = create_report("abcde", "abcde", is_serving=True)
    reports = {"a": create_report("abcde", "abcde"), "b": serving, "c": serving}
    assert decide({"b": "abcde"}, **reports) == Wait(frozenset("cde"))
    assert decide({"b": "abcde", "c": "abcde"}, **reports) == Admit()


def test_replica_that_cannot_read_its_log_has_not_answered():
    for state in DirectoryState:
        unreadable = replace(create_report(None, position=(0, 0)), directory_state=state, has_io_error=True)
        assert decide(a=create_report(), b=create_report(), c=unreadable) == Wait(frozenset("c"))


def test_lost_voter_resumes_its_id_only_if_a_minority_is_lost_and_the_rest_have_no_quorum():
    empty = replace(create_report(None, position=(0, 0)), directory_state=DirectoryState.EMPTY)
    holder, outdated = create_report("ab", position=(1, 9), is_running=True), create_report(is_running=True)
    assert select_resumed_members("a", {"a": empty, "b": holder, "c": outdated}) == list_members("ab")
    assert select_resumed_members("a", {"a": empty, "b": holder, "c": empty}) is None
    assert select_resumed_members("a", {"a": empty, "b": holder}) is None
    assert select_resumed_members("a", {"a": empty, "b": outdated, "c": outdated}) is None
    assert select_resumed_members("c", {"a": holder, "b": holder, "c": empty}) is None


def test_silent_voter_stays_while_the_others_have_no_quorum_without_it():
    serving = create_report(is_serving=True)
    assert select_silent_member("bc", list_members("abc"), {"a": serving}, 3) is None
    assert select_silent_member("c", list_members("abc"), {"a": serving, "b": create_report()}, 3) is None
    assert select_silent_member("c", list_members("abc"), {"a": serving, "b": serving}, 3) == MEMBERS["c"]
