from types import SimpleNamespace

import pytest

from volary.protocol.roster import Parameters
from volary.trainer.follower import select_poll_timeout


@pytest.mark.parametrize(
    ("buffer_size", "is_starving", "head_age_seconds", "has_update", "expected_seconds"),
    [
        (8, False, 0, True, 2),
        (480, False, 0, False, 5),
        (480, False, 9, False, 2),
        (480, True, 30, True, 5),
        (2000, False, 30, False, 10),
        (2000, True, 30, False, 2),
        (2000, True, 30, True, 10),
    ],
)
def test_poll_is_short_where_a_commit_may_need_it(
    buffer_size, is_starving, head_age_seconds, has_update, expected_seconds
):
    response = SimpleNamespace(parameters=Parameters(buffer_size, 1), is_starving=is_starving)
    assert select_poll_timeout(response, head_age_seconds, has_update) == expected_seconds
