"""Explores `WorkState` against a model that remembers the true age of each piece of work."""

import random

import pytest

from volary.protocol.monitoring import DiscardReason
from volary.trainer.work_state import StoreStatus, WorkState


@pytest.mark.parametrize("max_staleness", [1, 4, 32])
def test_update_declares_its_oldest_part_and_holds_no_invalid_work(max_staleness):
    rng, reasons, update_count = random.Random(max_staleness), set(), 0
    status, state = StoreStatus(0, max_staleness, False, None), WorkState(version=0)
    work, residual = [], []  # Of (version, rollback_version, conflict_count) when a piece was trained.
    trained_on = 0, 0, 0
    for event in rng.choices(
        ["train", "commit", "load", "submit", "rollback", "conflict"], [30, 40, 20, 9, 1, 1], k=20_000
    ):
        if event == "train":
            work.append(trained_on)
        elif event in ("commit", "rollback"):
            head_version = status.head_version + rng.choice([1, 1, 1, 5])
            rollback_version = head_version if event == "rollback" else status.rollback_version
            status = status._replace(head_version=head_version, rollback_version=rollback_version)
        elif event == "conflict":
            status = status._replace(conflict_count=status.conflict_count + 1)
        else:
            discard = state.find_invalidation(status)
            if event == "submit":
                discard = discard or state.find_staleness(status, is_mixed=False)
                assert (
                    discard is None
                    or discard.reason is DiscardReason.SEQUENCE_CONFLICT
                    or state.should_submit(status, False, 0)
                )
            if discard:
                state, work, residual = state.record_discard(discard, status), [], []
                reasons.add(discard.reason)
            elif event == "submit":
                if state.is_residual_expired(status):
                    state, residual = state.record_residual_discard(), []
                for version, *origin in work + residual:
                    assert status.head_version - max_staleness <= state.oldest_version <= version
                    assert origin == [status.rollback_version, status.conflict_count]
                state, work, residual, update_count = state.record_update(status), [], work + residual, update_count + 1
            state = state.record_load(status.head_version, has_work=bool(work))
            trained_on = status.head_version, status.rollback_version, status.conflict_count
    assert update_count > 300 and len(reasons) == 3


def test_late_work_is_discarded_once_between_two_uploads():
    status, state = StoreStatus(10, 8, False, None, upload_version_count=5), WorkState(10, base_version=5)
    assert state.find_late_upload(status._replace(is_work_requested=True), is_mixed=False) is None
    assert state.find_late_upload(status._replace(upload_version_count=9), is_mixed=False) is None
    state = state.record_discard(state.find_late_upload(status, is_mixed=False), status)
    assert state.find_late_upload(status, is_mixed=False) is None
    assert state.record_update(status).find_late_upload(status, is_mixed=False).reason is DiscardReason.STALE
