"""The rule version of the chain while the replicas run different releases."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from volary.aggregation.registry import RULE_VERSION
from volary.protocol.chain import rank_candidates
from volary.protocol.messages import ReplicaHealth
from volary.store.commit import scheduler
from volary.store.ledger.view import Control


@pytest.mark.parametrize(
    ("upgraded_count", "seal_rule_version", "is_sealed", "is_overdue", "is_write_expected"),
    [
        (2, RULE_VERSION - 1, False, False, False),
        (2, RULE_VERSION - 1, False, True, False),
        (3, RULE_VERSION - 1, False, False, True),
        (1, RULE_VERSION, False, False, True),
        (2, RULE_VERSION - 1, True, False, False),
        (2, RULE_VERSION - 1, True, True, False),
        (3, RULE_VERSION - 1, True, False, True),
        (3, RULE_VERSION + 1, True, False, False),
        (3, RULE_VERSION + 1, True, True, True),
    ],
)
async def test_rule_version_rises_once_a_majority_is_upgraded(
    monkeypatch, upgraded_count, seal_rule_version, is_sealed, is_overdue, is_write_expected
):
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
        is_sealed=is_sealed,
        can_seal=lambda: not is_sealed,
    )
    ledger, committer = AsyncMock(view=view), AsyncMock()
    await scheduler.CommitScheduler(ledger, committer, lambda: replicas).advance_chain()
    assert (ledger.replace_rule_version if is_sealed else committer.seal_buffer).called == is_write_expected


@pytest.mark.parametrize(("is_fetching", "is_step_long"), [(False, False), (True, False), (False, True)])
async def test_spare_signer_starts_at_once_if_a_signer_lacks_payloads_or_steps_are_long(
    monkeypatch, is_fetching, is_step_long
):
    monkeypatch.setattr(scheduler, "SPARE_SIGNER_DELAY_SECONDS", 600)
    monkeypatch.setattr(scheduler, "STEP_STAGGER_SECONDS", 600)
    names = rank_candidates([f"store{index}" for index in range(5)], "8")
    replicas = [
        ReplicaHealth(
            name, "", "ready", rule_version=RULE_VERSION, is_fetching_payloads=is_fetching and name == names[1]
        )
        for name in (names[3], *names[:3], names[4])
    ]
    view = SimpleNamespace(
        head=SimpleNamespace(version=7),
        seal=SimpleNamespace(rule_version=RULE_VERSION),
        roster=SimpleNamespace(requires_certificates=True),
        max_rule_version=RULE_VERSION,
        control=Control(),
        is_sealed=True,
        can_seal=lambda: False,
    )
    committer = AsyncMock(last_step_seconds=scheduler.LONG_STEP_SECONDS * (2 if is_step_long else 0.5))
    await scheduler.CommitScheduler(AsyncMock(view=view), committer, lambda: replicas).advance_chain()
    assert committer.compute_sealed_buffer.called == (is_fetching or is_step_long)
