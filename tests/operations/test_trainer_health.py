"""Each trainer's discards, rejections and data problems, in the status and the metrics."""

import json

import numpy as np
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from tests.support.trainers import RecordedTrainer, poll_until
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.codec.sparse import encode_update
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError, RefusalError
from volary.protocol.monitoring import DiscardReason
from volary.protocol.roster import Parameters
from volary.trainer.health import TrainerHealth

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def disable_silence(monkeypatch):
    """These clients poll once, however long the test takes."""
    monkeypatch.setattr("volary.store.monitoring.activity.SILENCE_SECONDS", 3600)


def read_trainer_metrics(cluster, member_id):
    body = cluster.call(
        cluster.call(cluster.connect(member_id))._call(Request("GET", "/metrics", max_size=MAX_MESSAGE_SIZE))
    )
    samples = [sample for family in text_string_to_metric_families(body.decode()) for sample in family.samples]
    return {(item.name, *item.labels.values()): item.value for item in samples if "trainer" in item.labels}


def list_problem_codes(cluster, client):
    return [problem.code for problem in cluster.call(client.get_status()).health.problems]


def list_states(run_volary):
    return [item["state"] for item in json.loads(run_volary("status admin.toml --trainers --json"))["trainers"]]


def test_trainer_is_failing_after_three_discards_or_one_without_a_merge(cluster, run_volary):
    cluster.call(cluster.commit_versions())
    health, clients = TrainerHealth(), [cluster.call(cluster.connect(name)) for name in cluster.trainer_ids]

    def discard_work(reason):
        health.record_discard(reason)
        for client in clients:
            client.encode_report = health.encode_report
            cluster.call(client.poll_head(is_starving=False))
        return list_states(run_volary)

    assert discard_work(DiscardReason.ROLLBACK) == ["active"] * 4
    assert discard_work(DiscardReason.STALE) == ["active"] * 3 + ["failing"]
    assert discard_work(DiscardReason.STALE) == ["active"] * 3 + ["failing"]
    assert discard_work(DiscardReason.STALE) == ["failing"] * 4
    text = run_volary("status admin.toml --trainers")
    assert text.startswith("WARNING") and "the work of 4 trainers is not merged" in text
    assert "1 rollback, 3 stale" in text.splitlines()[-1]
    assert "/trainer" not in run_volary("status observer.toml --trainers")
    assert read_trainer_metrics(cluster, OBSERVER_ID) == {}
    assert read_trainer_metrics(cluster, "bank1/trainer") == {
        ("volary_trainer_discards_total", "rollback", "bank1/trainer"): 1,
        ("volary_trainer_discards_total", "stale", "bank1/trainer"): 3,
        ("volary_trainer_problem", "failing", "bank1/trainer"): 1,
    }


def test_rejected_trainer_is_failing_until_an_update_is_merged(cluster, run_volary):
    client, name = cluster.call(cluster.connect("bank3/trainer")), "bank3/trainer"
    payload = encode_update(cluster.layout, np.zeros(cluster.layout.size, np.float32))
    header = replace(cluster.create_update(name)[0], payload_hash=compute_hash(payload))
    cluster.call(client.submit_update(header, payload))
    cluster.call(cluster.commit_versions())
    assert list_states(run_volary)[3] == "failing"
    assert "bank3/trainer (empty)" in run_volary("status admin.toml")
    assert read_trainer_metrics(cluster, name)["volary_trainer_rejections_total", "empty", name] == 1
    cluster.call(client.submit_update(*cluster.create_update(name, 2, 1)))
    cluster.call(cluster.commit_versions())
    assert list_states(run_volary)[3] == "active"


@pytest.mark.parametrize("cluster", [{"parameters": Parameters(3, 0, max_staleness=2, rule="mean")}], indirect=True)
def test_trainer_that_polls_but_never_submits_becomes_idle_while_others_commit(cluster, run_volary, monkeypatch):
    client = cluster.call(cluster.connect("bank3/trainer"))
    cluster.call(cluster.commit_versions(4))
    for seconds, expected in [(1800, "active"), (-1, "idle")]:
        monkeypatch.setattr("volary.store.monitoring.activity.MAX_WORK_SECONDS", seconds)
        cluster.call(client.poll_head(is_starving=False))
        assert list_states(run_volary) == ["active"] * 3 + [expected]


def test_data_problem_of_an_sdk_trainer_shows_without_an_update_or_a_holdout(cluster, run_volary):
    admin = cluster.call(cluster.connect(cluster.admin_id))
    with RecordedTrainer(cluster, 3) as trainer:
        trainer.set_data_problem("refresh_failed")
        poll_until(lambda: "data_problem" in list_problem_codes(cluster, admin))
        assert "bank3/trainer (its last data refresh failed)" in run_volary("status admin.toml")
        expected = {("volary_trainer_problem", "refresh_failed", "bank3/trainer"): 1}
        assert read_trainer_metrics(cluster, cluster.admin_id) == expected
        trainer.set_data_problem(None)
        poll_until(lambda: "data_problem" not in list_problem_codes(cluster, admin))
        with pytest.raises(InputError, match="refresh_failed"):
            trainer.set_data_problem("/data/day=1")


@pytest.mark.parametrize("report", ["{", '{"discard_counts":{"<b>":1}}', '{"recent_discard_count":-1}'])
def test_invalid_report_is_refused(cluster, report):
    client = cluster.call(cluster.connect("bank0/trainer"))
    client.encode_report = lambda: report
    with pytest.raises(RefusalError, match="invalid report"):
        cluster.call(client.poll_head(is_starving=False))


async def test_every_replica_learns_of_a_problem_and_of_its_end(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:

        def poll_and_compare(index, problem):
            (health := TrainerHealth()).set_data_problem(problem)
            cluster.replicas[index].contacts.record_trainer("bank0/trainer", health.encode_report())
            reports = [replica.contacts.get_trainer_report("bank0/trainer") for replica in cluster.replicas.values()]
            return [report.data_problem for report in reports] == [problem] * 3

        await wait_until(lambda: poll_and_compare(0, "no_records"))
        await wait_until(lambda: poll_and_compare(1, None))


def test_sdk_trainer_that_discards_all_of_its_work_is_failing(cluster, run_volary):
    with RecordedTrainer(cluster, 3) as trainer:
        trainer.synchronize()
        trainer.flat += np.random.default_rng(0).normal(0, 1e-3, len(trainer.flat)).astype(np.float32)
        trainer.synchronize(discard_work=True)
        poll_until(lambda: list_states(run_volary)[3] == "failing")
        assert "bank3/trainer (requested)" in run_volary("status admin.toml")


async def test_replica_that_returns_during_a_stall_is_never_healthy(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        await cluster.stop_replica(0)
        await cluster.start_replicas(0)
        reporter, severities = cluster.replicas[0].status_reporter, set()

        def has_assessed_trainers():
            status = reporter.get_status()
            severities.add(status.health.severity)
            return status.activity is not None

        await wait_until(has_assessed_trainers)
        assert "healthy" not in severities
