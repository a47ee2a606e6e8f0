"""Members that are added again with their old keys, for which a restore still takes the wrong decision."""

import pytest

from tests.operations.test_restore_rosters import SECOND_ID, TRAINER_ID, consortium  # noqa: F401
from volary.identity.roster import add_members

pytestmark = pytest.mark.integration


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two admins' revocations of one key count as one")
def test_lost_revocation_is_applied_or_printed_after_another_admins_readmission(consortium, run_volary):  # noqa: F811
    member = consortium.roster.members[TRAINER_ID]
    consortium.revoke(TRAINER_ID, SECOND_ID)
    consortium.restore_backup()
    consortium.revoke(TRAINER_ID)
    consortium.change_roster(lambda roster: add_members(roster, {TRAINER_ID: member}))
    assert TRAINER_ID in run_volary("store restore merge second.toml")
