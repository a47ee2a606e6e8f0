from types import SimpleNamespace

import pytest

from volary.protocol.roster import Parameters
from volary.store.commit.pacing import Pacing


def create_pacing(count_updates):
    clock = SimpleNamespace(now=0.0)
    view = SimpleNamespace(
        seal=SimpleNamespace(version=0),
        is_sealed=False,
        parameters=(parameters := Parameters(buffer_size=480, max_byzantine_count=120)),
        roster=SimpleNamespace(parameters=parameters),
        count_mergeable_updates=lambda: count_updates(clock.now),
    )
    return Pacing(SimpleNamespace(view=view), lambda: clock.now), clock


@pytest.mark.parametrize(
    ("count_updates", "expected_second"),
    [
        (lambda now: int(40 * now), None),
        (lambda now: int(5 * now), 10),
        (lambda now: 479, 10),
        (lambda now: min(400, int(40 * now)), 13),
    ],
    ids=["normal", "slow", "burst", "stops"],
)
def test_partial_work_is_requested_only_when_the_buffer_will_be_late(count_updates, expected_second):
    pacing, clock = create_pacing(count_updates)
    starving_seconds = []
    for clock.now in range(30):
        pacing.observe_view()
        starving_seconds += [clock.now] * pacing.is_starving
    assert next(iter(starving_seconds), None) == expected_second


def test_delta_budget_accrues_for_at_most_30_seconds():
    pacing, clock = create_pacing(int)
    pacing.observe_view()
    clock.now = 12
    assert pacing.get_delta_byte_budget() == 1_500_000
    clock.now = 1000
    assert pacing.get_delta_byte_budget() == 3_750_000
