"""For how long an inventory that found nothing missing keeps a replica `ready`."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from volary.store.config import RetentionConfig
from volary.store.retention import inventory
from volary.store.retention.plan import RetentionPlan


async def run_inventories(monkeypatch, intervals):
    """Return the checker and its clock."""
    clock, plan = SimpleNamespace(now=0.0), RetentionPlan(RetentionConfig(), 0, ())
    monkeypatch.setattr(inventory, "time", SimpleNamespace(monotonic=lambda: clock.now))
    checker = inventory.InventoryChecker(
        SimpleNamespace(
            update_plan=AsyncMock(return_value=plan),
            list_missing_versions=AsyncMock(return_value=[]),
            get_plan=lambda: plan,
        ),
        SimpleNamespace(is_checked=True, missing_versions=set()),
        SimpleNamespace(find_missing_payloads=AsyncMock(return_value={})),
        SimpleNamespace(list_unfetched=AsyncMock(return_value=set())),
        SimpleNamespace(is_clean=True),
        SimpleNamespace(is_complete=True, list_missing_versions=list, count_unarchived_versions=lambda *_: 0),
    )
    for seconds in (0, *intervals):
        clock.now += seconds
        await checker.update_inventory()
    return checker, clock


@pytest.mark.parametrize(
    ("intervals", "max_age"), [([1, 1], 6), ([60], 6), ([1, 1, 60], 6), ([4, 5], 12), ([9, 9], 20), ([9, 9, 1], 6)]
)
async def test_only_lasting_overload_extends_the_age_of_an_inventory(monkeypatch, intervals, max_age):
    checker, clock = await run_inventories(monkeypatch, intervals)
    clock.now += max_age - 0.1
    assert checker.is_complete
    clock.now += 0.2
    assert not checker.is_complete


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/ready-flapped-under-overload.md")
async def test_replica_that_lacks_nothing_stays_ready_during_its_first_slow_inventory(monkeypatch):
    checker, clock = await run_inventories(monkeypatch, [1, 1])
    assert checker.is_complete
    clock.now += 7
    if not checker.is_complete:
        pytest.fail("the replica shows `repairing`")
