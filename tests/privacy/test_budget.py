import dp_accounting
import numpy as np
import pytest
from dp_accounting.pld import PLDAccountant
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.privacy import create_policy
from volary.privacy.accounting import compute_noise_multiplier
from volary.privacy.budget import MAX_CLAIM_SECONDS, Claim, Ledger, compute_start_times
from volary.protocol.privacy import SECONDS_PER_DAY

POLICY = create_policy(1000.0, 100.0)
EVENTS = st.tuples(st.sampled_from(["claim", "claim_fixed", "restart", "restore", "delete"]), st.floats(0, 30))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(EVENTS, max_size=60))
def test_no_history_of_crashes_and_restores_exceeds_a_budget(events):
    now, start_times, shares = 990.0, np.array([1000.0, 1040.0, 1111.1]), np.zeros(3)
    saved = [ledger := Ledger(POLICY).skip_time(now)]
    for event, seconds in events:
        now += seconds
        if event.startswith("claim"):
            ledger, claim = ledger.claim_time(now, 3.0 if event == "claim_fixed" else None)
            saved.append(ledger)
            shares += claim.share * claim.select_records(start_times) if claim else 0
        else:
            ledger = {"restart": saved[-1], "restore": saved[len(saved) // 2], "delete": Ledger(POLICY)}[event]
            ledger = ledger.skip_time(now)
    assert shares.max() <= 1 + 1e-12


@pytest.mark.parametrize("seconds", [None, 0.5])
def test_steady_claims_spend_the_budget_evenly_and_almost_fully(seconds):
    ledger, shares = Ledger(POLICY).skip_time(990), []
    for now in np.arange(990, 1200, 0.25):
        ledger, claim = ledger.claim_time(now, seconds)
        shares.append(claim.share * claim.select_records(compute_start_times(POLICY, [np.nan]))[0] if claim else 0)
    assert 0.98 < sum(shares) <= 1
    assert sum(shares[:240]) == pytest.approx(0.5, abs=0.02)


def test_clock_that_moves_back_gives_no_claim():
    ledger, _ = Ledger(POLICY).skip_time(1000).claim_time(1010)
    assert ledger.skip_time(1002).claim_time(1009)[1] is None


def test_long_pause_is_not_claimed():
    assert Ledger(create_policy(0, 1e6)).claim_time(5000)[1].seconds == MAX_CLAIM_SECONDS


def test_record_joins_the_first_partition_that_begins_after_its_day_and_the_label_delay():
    policy = create_policy(10 * SECONDS_PER_DAY, label_delay_days=2, partition_days=30)
    start_times = compute_start_times(policy, SECONDS_PER_DAY * np.array([np.nan, -99, 7.99, 8, 37.99, 38]))
    assert (start_times / SECONDS_PER_DAY).tolist() == [10, 10, 10, 40, 40, 70]


@pytest.mark.parametrize(
    ("start_time", "expected_text"),
    [
        (-200 * SECONDS_PER_DAY, "until 1970-01-01T00:00:00+00:00"),
        (-1, "until 1970-01-01T00:00:00+00:00"),
        (0, "no record is in the current partition"),
        (3599, "until 1970-04-01T00:00:00+00:00"),
        (90 * SECONDS_PER_DAY, "no record is in the current partition"),
        (91 * SECONDS_PER_DAY, "until 1970-06-30T00:00:00+00:00"),
    ],
)
def test_pause_names_the_start_of_the_next_lifetime(start_time, expected_text):
    assert expected_text in Claim(create_policy(0, 3600), start_time, 5).describe_pause()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="updates without signal would let attackers steer")
def test_trainer_with_new_records_has_work_between_two_lifetimes():
    policy = create_policy(label_delay_days=0)
    start_times = compute_start_times(policy, np.arange(-10.0, 10) * SECONDS_PER_DAY)
    assert Claim(policy, 10 * SECONDS_PER_DAY, 5).select_records(start_times).any()


@pytest.mark.parametrize("epsilon", [0.5, 3, 8])
def test_mixed_steps_meet_the_policy_by_an_independent_accountant(epsilon):
    policy, accountant = create_policy(epsilon=epsilon), PLDAccountant(value_discretization_interval=1e-3 * epsilon)
    for step_count, share, rate in [(1, 0.2, 1.0), (30, 0.01, 1.0), (50, 0.01, 0.2)]:
        event = dp_accounting.GaussianDpEvent(compute_noise_multiplier(policy, share, rate))
        accountant.compose(event if rate == 1 else dp_accounting.PoissonSampledDpEvent(rate, event), step_count)
    assert 0.85 * epsilon < accountant.get_epsilon(policy.delta) <= epsilon
