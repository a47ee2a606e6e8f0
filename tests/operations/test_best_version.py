import json

import pytest

from tests.support.cluster import OBSERVER_ID
from tests.support.evaluation import evaluate_next_version
from volary.client.transport import Request
from volary.protocol.errors import InputError, VolaryError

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


def test_status_shows_no_auprc_from_few_frauds(cluster, run_volary):
    cluster.call(evaluate_next_version(cluster, 0.987, fraud_count=11))
    status = " ".join(run_volary("status observer.toml").split())
    assert "fewer than 100 held-out frauds" in status and "0.987" not in status
    observer = cluster.call(cluster.connect(OBSERVER_ID))
    metrics = cluster.call(observer._call(Request("GET", "/metrics"))).decode()
    assert {"volary_best_version 1.0", "volary_evaluated_auprc NaN", "volary_best_auprc NaN"} <= set(
        metrics.splitlines()
    )
    assert "Wrote version 1 " in run_volary("export observer.toml best.safetensors --best")
