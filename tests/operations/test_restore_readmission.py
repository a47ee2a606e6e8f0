"""Members that are added again with their old keys, before or after a restore."""

import pytest

from tests.operations.test_restore_rosters import SECOND_ID, TRAINER_ID, consortium  # noqa: F401
from tests.support.cluster import OBSERVER_ID
from volary.identity.roster import add_members

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("has_conflict", [False, True])
def test_member_of_a_lost_branch_stays_when_it_is_added_again(consortium, run_volary, has_conflict):  # noqa: F811
    add_command = "consortium add second.toml west/one.csr"
    run_volary("consortium request west/one")
    run_volary(add_command)
    consortium.revoke("west/one", SECOND_ID)
    if has_conflict:
        run_volary("consortium set second.toml -S 64")
    consortium.restore_backup()
    run_volary("consortium set admin.toml -S 100")
    run_volary("store restore merge second.toml")
    for _ in range(2):
        run_volary(add_command)
    assert "lacks none" in run_volary("store restore merge second.toml")
    assert "west/one" in run_volary("consortium show west/one.toml")


def test_renewed_member_that_was_added_again_is_restored(consortium, run_volary):  # noqa: F811
    run_volary("consortium request west/one")
    for action in ("add", "renew"):
        run_volary(f"consortium {action} admin.toml west/one.csr")
    consortium.revoke("west/one")
    run_volary("consortium add admin.toml west/one.csr")
    member = consortium.roster.members["west/one"]
    for _ in range(2):
        consortium.restore_backup()
        assert consortium.roster.members.get("west/one") == member
    consortium.revoke("west/one")
    consortium.restore_backup()
    assert "west/one" not in consortium.roster.members


def test_lost_revocation_is_applied_or_printed_after_another_admins_readmission(consortium, run_volary):  # noqa: F811
    member = consortium.roster.members[TRAINER_ID]
    consortium.revoke(TRAINER_ID, SECOND_ID)
    consortium.restore_backup()
    consortium.revoke(TRAINER_ID)
    consortium.change_roster(lambda roster: add_members(roster, {TRAINER_ID: member}))
    assert f"revoke {TRAINER_ID}" in run_volary("store restore merge second.toml")
    consortium.revoke(OBSERVER_ID, SECOND_ID)
    assert "lacks none" in run_volary("store restore merge second.toml")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/cancelled-restore-revoked-a-readmitted-member.md"
)
def test_member_of_another_admins_lost_branch_stays_when_it_is_added_again(consortium, run_volary):  # noqa: F811
    run_volary("consortium request west/one")
    run_volary("consortium add second.toml west/one.csr")
    consortium.revoke("west/one", SECOND_ID)
    consortium.restore_backup()
    run_volary("consortium add admin.toml west/one.csr")
    assert "west/one" in run_volary("consortium show admin.toml")
    run_volary("store restore merge second.toml")
    if "west/one" not in run_volary("consortium show admin.toml"):
        pytest.fail("the member is revoked again")
