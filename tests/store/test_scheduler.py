"""The rule version of the chain while the replicas run different releases."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from volary.aggregation.registry import RULE_VERSION, RULES
from volary.protocol.chain import rank_candidates
from volary.protocol.messages import ReplicaHealth
from volary.store.commit import scheduler
from volary.store.ledger.view import Control


@pytest.mark.parametrize(
    ("upgraded_count", "seal_rule_version", "is_sealed", "is_overdue", "is_write_expected"),
    [
        (2, min(RULES) - 1, False, False, False),
        (2, min(RULES) - 1, False, True, False),
        (3, min(RULES) - 1, False, False, True),
        (1, RULE_VERSION, False, False, True),
        (2, min(RULES) - 1, True, False, False),
        (2, min(RULES) - 1, True, True, False),
        (3, min(RULES) - 1, True, False, True),
        (3, RULE_VERSION + 1, True, False, False),
        (3, RULE_VERSION + 1, True, True, True),
        (2, RULE_VERSION - 1, False, False, True),
        (5, RULE_VERSION - 1, True, True, False),
    ],
)
async def test_rule_version_rises_once_a_majority_is_upgraded(
    monkeypatch, upgraded_count, seal_rule_version, is_sealed, is_overdue, is_write_expected
):
    """Unless this release has the chain's rule version, which then stays until the roster requires certificates."""
    monkeypatch.setattr(scheduler, "SEAL_STAGGER_SECONDS", 0)
    monkeypatch.setattr(scheduler, "STEP_STAGGER_SECONDS", 0)
    monkeypatch.setattr(scheduler, "FOREIGN_RULE_TIMEOUT", 0 if is_overdue else 600)
    replicas = [
        ReplicaHealth(f"store{index}", "", "ready", rule_version=RULE_VERSION if index < upgraded_count else None)
        for index in range(5)
    ]
    view = SimpleNamespace(
        head=SimpleNamespace(version=7),
        seal=SimpleNamespace(rule_version=seal_rule_version),
        max_rule_version=seal_rule_version,
        roster=SimpleNamespace(requires_certificates=False),
        control=Control(),
        has_unsigned_rollback=False,
        is_sealed=is_sealed,
        can_seal=lambda: not is_sealed,
    )
    ledger, committer = AsyncMock(view=view), AsyncMock()
    await scheduler.CommitScheduler(ledger, committer, lambda: replicas).advance_chain()
    assert (ledger.replace_rule_version if is_sealed else committer.seal_buffer).called == is_write_expected


def create_signer(rank, state="ready"):
    """Return the scheduler of the replica that has `rank` for the sealed version 8 of five, and its committer."""
    names = rank_candidates([f"store{index}" for index in range(5)], "8")
    replicas = [ReplicaHealth(names.pop(rank), "", state, rule_version=RULE_VERSION)]
    replicas += [ReplicaHealth(name, "", "ready", rule_version=RULE_VERSION) for name in names]
    view = SimpleNamespace(
        head=SimpleNamespace(version=7),
        seal=SimpleNamespace(version=8, rule_version=RULE_VERSION),
        roster=SimpleNamespace(requires_certificates=True),
        max_rule_version=RULE_VERSION,
        control=Control(),
        has_unsigned_rollback=False,
        is_sealed=True,
        can_seal=lambda: False,
    )
    committer = AsyncMock(requested_version=7)
    return scheduler.CommitScheduler(AsyncMock(view=view), committer, lambda: replicas), committer


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(scheduler, "time", clock := SimpleNamespace(now=0.0, monotonic=lambda: clock.now))
    return clock


async def find_first_call_time(clock, signer, method):
    for step in range(1000):
        clock.now = step / 100 + 1e-6 * bool(step)
        await signer.advance_chain()
        if method.called:
            return step / 100
    return None


@pytest.mark.parametrize(("rank", "state", "expected_seconds"), [(0, "ready", 0), (4, "ready", 0), (0, "repairing", 3)])
async def test_every_ready_replica_starts_the_step_at_once(clock, rank, state, expected_seconds):
    signer, committer = create_signer(rank, state)
    assert await find_first_call_time(clock, signer, committer.compute_sealed_buffer) == expected_seconds


@pytest.mark.parametrize(
    ("rank", "is_requested", "expected_seconds"), [(0, False, 0), (4, False, 0.08), (0, True, 0.5), (1, True, 1)]
)
async def test_a_replica_that_only_asks_for_signatures_delays_the_commit_briefly(
    clock, rank, is_requested, expected_seconds
):
    signer, committer = create_signer(rank)
    committer.requested_version += is_requested
    assert await find_first_call_time(clock, signer, committer.commit_sealed_buffer) == expected_seconds


async def test_a_seal_that_has_lost_its_race_does_not_delay_the_step(monkeypatch):
    monkeypatch.setattr(scheduler, "COMMIT_STAGGER_SECONDS", 0)
    signer, committer = create_signer(0)
    view = signer._ledger.view
    view.is_sealed, view.can_seal = False, lambda: not view.is_sealed

    async def lose_race():
        view.is_sealed = True
        await asyncio.Event().wait()

    committer.seal_buffer = lose_race
    await asyncio.wait_for(signer.advance_chain(), 60)
    await signer.close()
    assert committer.compute_sealed_buffer.called
