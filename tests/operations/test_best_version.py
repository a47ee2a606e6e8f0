import contextlib
import json
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from tests.operations.test_participation import change_roster
from tests.support.cluster import OBSERVER_ID
from tests.support.evaluation import evaluate_next_version
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.privacy import PrivacyPolicy

pytestmark = pytest.mark.integration


def test_status_export_and_reset(cluster, run_volary):
    with pytest.raises(VolaryError, match="3 trainers of at least 3 banks"):
        run_volary("export observer.toml best.safetensors --best")
    with pytest.raises(InputError, match="not both"):
        run_volary("export observer.toml best.safetensors --best --version 1")
    for auprc in (0.63, 0.29, 0.29, 0.29):
        cluster.call(evaluate_next_version(cluster, auprc))
    status = run_volary("status observer.toml")
    assert "regression since version 4" in status
    assert "version 1, AUPRC 0.630" in status
    assert "Wrote version 1 " in run_volary("export observer.toml best.safetensors --best")

    run_volary("reset-evaluation admin.toml")
    cluster.call(evaluate_next_version(cluster, 0.29))
    status = json.loads(run_volary("status observer.toml --json"))
    assert status["pinned_versions"] == [1]
    assert (status["evaluation"]["best"]["version"], status["evaluation"]["alarms"]) == (5, [])


def test_best_version_from_before_a_privacy_policy_is_refused(cluster, run_volary):
    cluster.call(evaluate_next_version(cluster, 0.63))
    policy = PrivacyPolicy(start_time=datetime.now(UTC))
    cluster.call(change_roster(cluster, lambda roster: replace(roster, privacy=policy)))
    for command in ("export observer.toml best.safetensors --best", "rollback admin.toml --best"):
        with pytest.raises(VolaryError, match="privacy policy, and version 1 was the best before it"):
            run_volary(command)


@pytest.mark.parametrize("remedy", ["rollback admin.toml --best", "reset-evaluation admin.toml"])
def test_privacy_policy_starts_only_without_an_alarm(cluster, run_volary, remedy):
    for auprc in (0.63, 0.29, 0.29, 0.29):
        cluster.call(evaluate_next_version(cluster, auprc))
    with pytest.raises(InputError, match="a regression alarm is active"):
        run_volary("consortium require-privacy admin.toml")
    assert not cluster.replicas[0].ledger.view.roster.privacy
    run_volary(remedy)
    assert "Differential privacy is required" in run_volary("consortium require-privacy admin.toml")
    assert not cluster.replicas[0].ledger.view.evaluation.get_status().active_alarms


@pytest.mark.parametrize("remedy", ["rollback admin.toml --best", "reset-evaluation admin.toml"])
def test_usual_remedies_end_an_alarm_from_before_a_privacy_policy(cluster, run_volary, remedy):
    for auprc in (0.63, 0.29, 0.29, 0.29):
        cluster.call(evaluate_next_version(cluster, auprc))
    policy = PrivacyPolicy(start_time=datetime.now(UTC))
    cluster.call(change_roster(cluster, lambda roster: replace(roster, privacy=policy)))
    assert "Wrote version 1 " in run_volary("export observer.toml best.safetensors --best")
    run_volary(remedy)
    assert not cluster.call(cluster.replicas[0].ledger.refresh()).evaluation.get_status().active_alarms


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the command checks the alarms, not the store")
def test_no_alarm_is_active_under_a_privacy_policy(cluster):
    for auprc in (0.63, 0.29, 0.29, 0.29):
        cluster.call(evaluate_next_version(cluster, auprc))
    policy = PrivacyPolicy(start_time=datetime.now(UTC))
    with contextlib.suppress(VolaryError):
        cluster.call(change_roster(cluster, lambda roster: replace(roster, privacy=policy)))
    view = cluster.call(cluster.replicas[0].ledger.refresh())
    assert not (view.roster.privacy and view.evaluation.get_status().active_alarms)


def test_status_shows_no_auprc_from_few_frauds(cluster, run_volary):
    cluster.call(evaluate_next_version(cluster, 0.987, fraud_count=11))
    status = " ".join(run_volary("status observer.toml").split())
    assert "fewer than 100 held-out frauds" in status and "0.987" not in status
    observer = cluster.call(cluster.connect(OBSERVER_ID))
    metrics = cluster.call(observer._call(Request("GET", "/metrics", max_size=MAX_MESSAGE_SIZE))).decode()
    assert {"volary_best_version 1.0", "volary_evaluated_auprc NaN", "volary_best_auprc NaN"} <= set(
        metrics.splitlines()
    )
    assert "Wrote version 1 " in run_volary("export observer.toml best.safetensors --best")


def test_rollback_past_every_candidate_keeps_the_figures_and_the_export(cluster, run_volary):
    for index in range(14):
        quality = cluster.call(evaluate_next_version(cluster, 0.3 + 0.03 * index))
    assert cluster.replicas[0].ledger.view.evaluation.candidates[0].version > 3
    run_volary("rollback admin.toml 3")
    text = run_volary("status observer.toml")
    assert "0.300 (v1), 0.330 (v2), 0.360 (v3);" in text and "version 3, AUPRC 0.360" in text and "random split" in text
    assert "Wrote version 3 " in run_volary("export observer.toml best.safetensors --best")
    after = cluster.call(evaluate_next_version(cluster, 0.36))
    assert after.versions[:-1] == quality.versions[:3] and after.versions[-1].auprc == 0.36


def test_health_warns_while_versions_are_not_compared_with_the_best(cluster, run_volary):
    cluster.call(evaluate_next_version(cluster, 0.8))
    cluster.call(cluster.stop_replica(0))
    cluster.call(cluster.start_replicas(0))
    for _ in range(2):
        cluster.call(evaluate_next_version(cluster, 0.3))
    assert "not compared with the best" in run_volary("status observer.toml")
    cluster.call(evaluate_next_version(cluster, 0.3, earlier_auprcs=((1, 0.3),)))
    assert "not compared with the best" not in run_volary("status observer.toml")


def test_slow_fall_is_a_health_warning_and_no_alarm(cluster, run_volary):
    for auprc in [0.8] + [0.788] * 7:
        cluster.call(evaluate_next_version(cluster, auprc))
    assert "below version 1" not in run_volary("status observer.toml")
    for _ in range(4):
        status = cluster.call(evaluate_next_version(cluster, 0.78))
    assert not status.alarms and "1.6 points of AUPRC below version 1" in run_volary("status observer.toml")
