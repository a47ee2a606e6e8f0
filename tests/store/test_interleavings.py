"""Seeded interleavings of the store's own procedures, with an invariant check at every write, deletion and answer."""

from collections import Counter

import pytest

from tests.support.interleaving.exploration import find_violation, group_violations, run_schedules, start_workers

pytestmark = pytest.mark.simulation

SCHEDULE_COUNT = 3200

NECESSARY_COMPARISONS = [
    *(("submit", key) for key in ("inbox", "seal", "roster", "control")),
    *(("seal", key) for key in ("seal", "roster", "control")),
    *((transaction, key) for transaction in ("amend", "commit") for key in ("head", "seal", "control")),
    *(("roster", key) for key in ("roster", "control")),
    *(("pins", key) for key in ("pins", "head", "control")),
    *(("rollback", key) for key in ("head", "roster", "control", "pins")),
    ("control", "control"),
    ("create", "head"),
]
REDUNDANT_COMPARISONS = [
    # The head never falls while the metadata store keeps its writes. This compare guards against a rolled-back one.
    ("submit", "head"),
    # The head moves only after a new seal, which the compare of the seal key detects.
    ("seal", "head"),
    # No schedule writes an evaluation, whose candidates act as pins.
    ("rollback", "evaluation"),
    ("pins", "evaluation"),
]
# The schedules have no admin's signature. test_admin_signatures.py shows that each of these is necessary.
PROOF_COMPARISONS = [("pins", "roster"), ("pins", "rule_version"), ("rollback", "rule_version")]


@pytest.fixture(scope="module")
def workers():
    with start_workers(2) as workers:
        yield workers


@pytest.fixture(scope="module")
def results(workers):
    return run_schedules(workers, range(SCHEDULE_COUNT))


def test_no_schedule_violates_an_invariant(results):
    """Repeat a failure with `python -m tests.support.interleaving.exploration --first-seed N --schedule-count 1`."""
    assert group_violations(results) == {}


def test_schedules_contain_every_fault_and_outcome(results):
    counts = sum((result.counts for result in results), Counter())
    faults = ("crash", "timeout", "late_transaction", "stale_read", "lost_comparison", "retry", "unreferenced_deletion")
    outcomes = ("merged", "stale", "revoked", "payload_unavailable", "buffer_discarded", "deferral", "rolled_back")
    assert [name for name in (*faults, *outcomes) if counts[name] < 50] == []


def test_a_seed_determines_its_schedule(workers, results):
    assert run_schedules(workers, range(19, -1, -1)) == results[19::-1]


def test_every_comparison_is_listed_and_redundant_ones_never_decide(results):
    expected = {*NECESSARY_COMPARISONS, *REDUNDANT_COMPARISONS, *PROOF_COMPARISONS}
    assert set().union(*(result.comparisons for result in results)) == expected
    assert set().union(*(result.decisive_comparisons for result in results)).isdisjoint(REDUNDANT_COMPARISONS)


@pytest.mark.parametrize("comparison", NECESSARY_COMPARISONS, ids="-".join)
def test_removing_a_comparison_violates_an_invariant(workers, results, comparison):
    seeds = [result.seed for result in results if comparison in result.decisive_comparisons and not result.violation]
    assert workers.submit(find_violation, seeds, comparison).result() is not None
