"""The dashboard says nothing false about what it cannot see, or about figures that seem to disagree."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.operations.test_dashboard import create_fixed_client, open_dashboard  # noqa: F401
from tests.operations.test_health import HEALTHY_STATUS
from tests.support.cluster import Cluster
from volary.protocol.chain import RejectedUpdate, VersionRecord
from volary.protocol.evaluation import EvaluationStatus, VersionQuality
from volary.protocol.health import assess_health
from volary.protocol.monitoring import StorageNodeHealth, StorageStatus, TrainerList, TrainerState, TrainerSummary
from volary.store.dashboard.routes import DashboardDocument

pytestmark = pytest.mark.integration

BEST = VersionQuality(1, 4.0, 0.72, 6)


@pytest.fixture
def open_page(request):
    return request.getfixturevalue("open_dashboard")


@pytest.mark.parametrize(
    ("evaluation", "expected"),
    [
        (EvaluationStatus((BEST, VersionQuality(2, 8.0, 0.74, 6, change=-0.085)), BEST), "weight trainers equally"),
        (EvaluationStatus((BEST, VersionQuality(2, 8.0, 0.70, 6, change=0.02)), BEST), "weight trainers equally"),
        (EvaluationStatus((BEST,), replace(BEST, auprc=0.79)), "Best: version 1, the newest"),
        (EvaluationStatus(recent_times=((1, 4.0),)), "evaluated since the last reset or rollback"),
    ],
)
async def test_quality_has_no_unexplained_contradiction(open_page, evaluation, expected):
    async with open_page(create_fixed_client(evaluation=evaluation, age_seconds=0.0)) as page:
        await page.wait_for_text("#quality", expected)


async def test_hidden_rejections_are_counted(open_page):
    client = create_fixed_client([VersionRecord((), (RejectedUpdate("a", "south/a", 0, "stale"),))])
    document = msgspec.json.decode(await client.get_dashboard(), type=DashboardDocument)

    async def get_dashboard():
        return msgspec.json.encode(replace(document, bank="north", chain=replace(document.chain, rejection_counts=[])))

    client.get_dashboard = get_dashboard
    async with open_page(client) as page:
        await page.wait_for_text("#rejections", r"Other banks\s+1\s+only an admin")


async def test_healthy_storage_nodes_are_listed(open_page):
    storage = StorageStatus((StorageNodeHealth("a/node", "", "ready", 12, 2 * 10**9),), True, 0)
    async with open_page(create_fixed_client(storage=storage)) as page:
        await page.wait_for_text("#storage-nodes", r"a/node\s+ready\s+12\s+2.0 GB")


@pytest.mark.parametrize(
    ("fetch", "expected"),
    [
        ("Promise.reject(new DOMException('timed out', 'TimeoutError'))", "is unreachable"),
        ("Promise.resolve(new Response('', { status: 404 }))", "has restarted with a new URL"),
    ],
)
async def test_frozen_or_restarted_viewer_is_named_and_activity_is_unknown(open_page, fetch, expected):
    client = create_fixed_client(trainers=[TrainerSummary("north/a", TrainerState.ACTIVE, 0, False, None)])
    async with open_page(client) as page:
        await page.wait_for_text("#banks", "1 of 1")
        await page.evaluate_script(f"fetch = () => {fetch}; 0")
        await page.wait_for_text("#summary", f"^the server of this page {expected}")
        await page.wait_for_text("#banks", "unknown of 1")


async def test_rollback_is_no_cause_of_a_failing_trainer(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        counts = {"rollback": 1, "stale": 3}, {"rolled_back": 1}
        trainers = TrainerList(0.0, 1, [TrainerSummary("a/1", TrainerState.FAILING, 0, False, None, *counts)])
        monkeypatch.setattr("volary.store.monitoring.activity.ActivityTracker.list_trainers", lambda *_: trainers)
        status = await (await cluster.connect(cluster.admin_id)).get_status()
    assert status.activity.failing_trainers == {"a/1": ("stale",)}


def test_repairing_replicas_count_as_serving():
    replicas = tuple(replace(replica, state="repairing") for replica in HEALTHY_STATUS.replicas)
    details = {problem.detail for problem in assess_health(replace(HEALTHY_STATUS, replicas=replicas)).problems}
    assert details == {"0 of 3 replicas ready, and 3 more serving during a repair; commits need 2"}
