"""`evaluation_stopped` after a rollback or a reset, which remove figures."""

import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, Cluster
from tests.support.evaluation import evaluate_next_version
from volary.evaluation.rollbacks import apply_rollbacks
from volary.evaluation.state import EvaluationState, decode_state
from volary.evaluation.tracking import apply_reports
from volary.protocol import health
from volary.protocol.encoding import encode_object
from volary.protocol.evaluation import EvaluationReport
from volary.protocol.monitoring import ProblemCode

pytestmark = pytest.mark.integration


def has_warning(status):
    return ProblemCode.EVALUATION_STOPPED in [problem.code for problem in health.assess_health(status).problems]


def add_evaluations(state, versions, end_time):
    """Version 1 is the best. The evaluations are 15 s apart."""
    for version in versions:
        reports = {f"bank{index}/a": EvaluationReport(version, 0, 500, 0.5) for index in range(3)}
        state = apply_reports(state, reports, 1, end_time - 15 * (versions[-1] - version))
    return state


@pytest.mark.parametrize("is_old_format", [False, True])
async def test_rollback_to_an_old_version_neither_starts_nor_delays_the_warning(tmp_path, is_old_format):
    async with Cluster(tmp_path) as cluster:
        status = await (await cluster.connect(OBSERVER_ID)).get_status()

    def is_stopped(state, head_version):
        return has_warning(
            replace(status, head=replace(status.head, version=head_version), evaluation=state.get_status())
        )

    state = add_evaluations(EvaluationState(), range(1, 101), time.time())
    state = decode_state(encode_object(replace(state, recent_times=()) if is_old_format else state))
    assert not is_stopped(apply_rollbacks(state, {101: 1}), 101)
    state = apply_rollbacks(add_evaluations(EvaluationState(), range(1, 101), time.time() - 715), {101: 1})
    assert is_stopped(add_evaluations(state, [102], time.time() - 700), 150)


async def test_evaluation_that_stops_at_a_reset_is_reported(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        await evaluate_next_version(cluster, 0.5)
        await (await cluster.connect(cluster.admin_id)).reset_evaluation()
        status = await (await cluster.connect(OBSERVER_ID)).get_status()
    status = replace(status, head=replace(status.head, version=50))
    assert not status.evaluation.versions and not has_warning(status)
    monkeypatch.setattr(health, "time", SimpleNamespace(time=lambda: time.time() + 700))
    assert has_warning(status)
