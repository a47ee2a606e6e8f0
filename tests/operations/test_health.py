"""The overall health, and its agreement between `volary status`, the dashboard's data and the metrics."""

import errno
import json
import sqlite3
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from tests.support.cluster import OBSERVER_ID
from tests.support.trainers import RecordedTrainer, poll_until
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.protocol.chain import VersionRecord
from volary.protocol.durability import VersionCopies
from volary.protocol.errors import UnavailableError
from volary.protocol.evaluation import Alarm, AlarmKind, EvaluationStatus
from volary.protocol.health import assess_health
from volary.protocol.messages import ReplicaHealth, Status
from volary.protocol.monitoring import ExpiringCertificates, Rates, TrainerActivity
from volary.protocol.roster import Parameters
from volary.store.monitoring.activity import compute_rates
from volary.store.monitoring.contacts import Contacts

pytestmark = pytest.mark.integration

REPLICAS = tuple(ReplicaHealth(f"{bank}/store", "", "ready") for bank in "abc")
HEALTHY_STATUS = Status(
    "a/store",
    None,
    1.0,
    0,
    Parameters(12, 2),
    30,
    REPLICAS,
    (),
    {},
    "updates",
    "",
    activity=TrainerActivity(30, (), ()),
)


@pytest.mark.parametrize(
    ("field", "value", "expected"),
    [
        ("activity", TrainerActivity(29, ("a/1",), ()), "healthy"),
        ("activity", TrainerActivity(29, (), (), 1), "warning inactive_bank"),
        ("activity", TrainerActivity(12, (), ()), "warning too_few_trainers"),
        ("activity", TrainerActivity(11, (), ()), "critical too_few_trainers"),
        ("activity", None, "warning unknown"),
        ("seconds_since_commit", None, "warning unknown"),
        ("activity", TrainerActivity(30, (), (), failing_count=1), "warning work_not_merged"),
        ("activity", TrainerActivity(30, (), (), data_problem_count=1), "warning data_problem"),
        ("authority_expiry_time", 1.0, "warning authority_expiry"),
        ("authority_expiry_time", 2e10, "healthy"),
        ("seconds_since_commit", 61.0, "critical stalled"),
        ("replicas", (*REPLICAS[:2], ReplicaHealth("c/store", "", "unreachable")), "warning replica_not_ready"),
        ("under_replicated_versions", (VersionCopies(1, 5, 2),), "warning under_replicated"),
        ("under_replicated_versions", (VersionCopies(1, 5, 2), VersionCopies(6, 6, 1)), "critical under_replicated"),
        ("unrecoverable_versions", ((3, 3),), "critical unrecoverable"),
        ("mismatched_versions", {"a/aggregator": ((3, 3),)}, "critical mismatch"),
        ("evaluation", EvaluationStatus(alarms=(Alarm(AlarmKind.BACKDOOR, 3, 0.0),)), "critical quality"),
        ("evaluation", EvaluationStatus(alarms=(Alarm(AlarmKind.BACKDOOR, 3, 0.0, 9),)), "healthy"),
        ("expiring_certificates", ExpiringCertificates(1, 0.0, ()), "warning certificate_expiry"),
        *(("waiting_for", cause, "critical outage") for cause in ("quorum", "catch_up", "recovery", "disk_space")),
    ],
)
def test_each_problem_sets_the_overall_health(field, value, expected):
    health = assess_health(replace(HEALTHY_STATUS, **{field: value}))
    assert [health.severity, *(problem.code for problem in health.problems)] == expected.split()


def test_full_disks_are_reported_without_a_claim_about_updates():
    """Storage nodes can still take updates."""
    (problem,) = assess_health(replace(HEALTHY_STATUS, waiting_for="disk_space")).problems
    assert problem.title == "too few replicas have free disk space"


@pytest.mark.parametrize(
    ("interval", "merged_count", "seconds_since_commit", "expected"),
    [
        (2, 12, 0, Rates(30, 6)),
        (2, 12, 30, Rates(15, 3)),
        (2, 12, 60, Rates(0, 0)),
        (0.25, 12, 0, Rates(240, 48)),
        (2, 0, 0, Rates(0, 0)),
    ],
)
def test_rates_cover_the_last_minute(interval, merged_count, seconds_since_commit, expected):
    record = VersionRecord(merged=(None,) * merged_count)
    versions = [(SimpleNamespace(seal=SimpleNamespace(time=index * interval)), record) for index in range(64)]
    assert compute_rates(versions, seconds_since_commit) == expected


NORTH_MEMBERSHIP = SimpleNamespace(roster=SimpleNamespace(members={f"north/{index}" for index in range(100)}))


async def test_slow_exchanges_never_make_a_contact_more_recent(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr("volary.store.monitoring.contacts.time", clock)

    async def fetch_resource(peer, path, limits):
        body, clock.now = replicas[peer].encode_contacts(), clock.now + 2
        return body

    def create_contacts(peer):
        return Contacts(
            SimpleNamespace(list_reachable_peers=lambda: [peer], fetch_resource=fetch_resource), NORTH_MEMBERSHIP
        )

    replicas = {"a": create_contacts("b"), "b": create_contacts("a")}
    replicas["a"].record_trainer("north/1")
    assert not replicas["b"].is_complete
    for name in "ba" * 10:
        await replicas[name].fetch_contacts()
    assert replicas["b"].is_complete
    assert [contacts.get_trainer_ages() for contacts in replicas.values()] == [{"north/1": 40}] * 2


def test_status_dashboard_and_metrics_agree_during_a_stall(cluster, run_volary, monkeypatch):
    admin = cluster.call(cluster.connect(cluster.admin_id))
    cluster.call(cluster.call(cluster.connect("bank0/trainer")).submit_update(*cluster.create_update("bank0/trainer")))
    cluster.call(cluster.call(cluster.connect("bank1/trainer")).poll_head())
    with RecordedTrainer(cluster, 3):
        poll_until(lambda: cluster.call(admin.get_status()).activity.active_count == 2)
    monkeypatch.setattr(cluster.replicas[0].pacing, "_get_time", lambda: time.monotonic() + 7200)

    summary = "no update merged for 2 h; 1 of 4 trainers active, 3 needed"
    text = run_volary("status admin.toml --trainers")
    assert text.splitlines()[0].split(maxsplit=1) == ["CRITICAL", summary]
    assert "silent: bank1/trainer, bank2/trainer; connected but sending no update: bank3/trainer" in text
    assert text.splitlines()[-1].split()[:2] == ["bank3/trainer", "idle"]
    assert json.loads(run_volary("status admin.toml --trainers --json"))["trainers"][0]["has_pending_update"]
    assert cluster.call(admin.get_status()).activity.inactive_banks == ("bank1", "bank2", "bank3")
    observer_text = run_volary("status observer.toml --trainers")
    assert summary in observer_text and "/trainer" not in observer_text
    assert json.loads(cluster.call(admin.get_dashboard()))["status"]["health"]["summary"] == summary
    families = text_string_to_metric_families(
        cluster.call(admin._call(Request("GET", "/metrics", max_size=MAX_MESSAGE_SIZE))).decode()
    )
    values = {sample.labels.get("code", sample.name): sample.value for family in families for sample in family.samples}
    expected = {"volary_health": 2, "volary_active_trainers": 1, "stalled": 2, "too_few_trainers": 2, "quality": 0}
    assert {name: values[name] for name in expected} == expected


def test_last_outcome_outlasts_the_recent_versions(cluster, run_volary, monkeypatch):
    cluster.call(cluster.commit_versions())
    run_volary("status admin.toml")
    monkeypatch.setattr("volary.store.monitoring.activity.RECENT_VERSION_COUNT", 1)
    cluster.trainer_ids.reverse()
    cluster.call(cluster.commit_versions())
    trainers = json.loads(run_volary("status admin.toml --trainers --json"))["trainers"]
    assert [trainer["last_outcome"]["version"] for trainer in trainers] == [1, 2, 2, 2]


def test_expiring_certificate_is_named_until_its_member_presents_an_extended_one(cluster, run_volary):
    path = cluster.consortium.credentials["bank0/trainer"].certificate
    for day_count, is_expiring in [(10, True), (100, False)]:
        run_volary(f"consortium extend admin.toml {path} --validity-days {day_count}")
        cluster.call(cluster.call(cluster.connect("bank0/trainer")).poll_head())
        assert ("extend` for bank0/trainer" in run_volary("status admin.toml")) == is_expiring
        expiring = cluster.call(cluster.call(cluster.connect(OBSERVER_ID)).get_status()).expiring_certificates
        assert (expiring and (expiring.count, expiring.member_ids)) == ((1, ()) if is_expiring else None)


async def test_later_exchanges_carry_only_new_contacts(monkeypatch):
    clock, body_sizes = SimpleNamespace(now=0.0, monotonic=lambda: clock.now), []
    monkeypatch.setattr("volary.store.monitoring.contacts.time", clock)

    async def fetch_resource(peer, path, limits):
        max_age = path.partition("max_age=")[2]
        body_sizes.append(len(body := source.encode_contacts(float(max_age) if max_age else None)))
        return body

    source = Contacts(None, NORTH_MEMBERSHIP)
    reader = Contacts(
        SimpleNamespace(list_reachable_peers=lambda: ["source"], fetch_resource=fetch_resource), NORTH_MEMBERSHIP
    )
    for trainer_count in (100, 1):
        for index in range(trainer_count):
            source.record_trainer(f"north/{index}")
        clock.now += 10
        await reader.fetch_contacts()
    assert [reader.get_trainer_ages()[f"north/{index}"] for index in (0, 99)] == [10, 20]
    assert body_sizes[1] < body_sizes[0] / 10


def test_trainers_are_not_silent_before_they_could_reconnect(cluster, monkeypatch):
    monkeypatch.setattr("volary.store.monitoring.activity.RECONNECTION_SECONDS", 3600)
    cluster.call(cluster.commit_versions())
    cluster.call(cluster.stop_replica(0))
    cluster.call(cluster.start_replicas(0))
    admin = cluster.call(cluster.connect(cluster.admin_id))
    status = cluster.call(admin.get_status())
    assert status.activity is None and "trainers active" not in status.health.summary
    assert (status.health.severity, status.health.problems[0].code) == ("warning", "unknown")
    monkeypatch.setattr("volary.store.monitoring.activity.RECONNECTION_SECONDS", 0)
    assert "0 of 4 trainers active" in cluster.call(admin.get_status()).health.summary


def test_buffer_line_omits_the_update_of_a_revoked_trainer(cluster, run_volary):
    for trainer in cluster.trainer_ids[:2]:
        cluster.call(cluster.call(cluster.connect(trainer)).submit_update(*cluster.create_update(trainer)))
    run_volary(f"consortium revoke admin.toml {cluster.trainer_ids[0]}")
    text = run_volary("status admin.toml")
    assert "1 of K = 3 updates" in text and "has 1 of the 3 updates" in text


def test_wrong_clocks_in_seals_change_no_rate_or_age(cluster, monkeypatch):
    start_time = time.time()
    for offset in (86400, -86400, 86400, -86400, 86400):
        clock = SimpleNamespace(time=lambda offset=offset: time.time() + offset, monotonic=time.monotonic)
        monkeypatch.setattr("volary.store.commit.committer.time", clock)
        cluster.call(cluster.commit_versions())
    monkeypatch.setattr("volary.store.monitoring.activity.RATE_WINDOW_SECONDS", 3600)
    document = json.loads(cluster.call(cluster.call(cluster.connect(cluster.admin_id)).get_dashboard()))
    times = [version["time"] for version in document["chain"]["versions"]]
    assert times == pytest.approx([start_time] * 5, abs=3600)
    max_duration = 2 * (time.time() - times[0]) + 1
    assert 60 * 4 / max_duration <= document["status"]["rates"]["commits_per_minute"] <= 60 * 4


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (OSError(errno.EIO, "Input/output error", "/secret/path"), "OSError: Input/output error"),
        (sqlite3.OperationalError("disk I/O error"), "OperationalError: disk I/O error"),
    ],
)
def test_refusal_after_a_storage_error_names_its_cause(cluster, monkeypatch, error, expected):
    async def fail_read():
        raise error

    monkeypatch.setattr(cluster.replicas[0].verifications, "read_reports", fail_read)
    with pytest.raises(UnavailableError, match=expected) as raised:
        cluster.call(cluster.call(cluster.connect(OBSERVER_ID, timeout=0)).get_verification_reports())
    assert "secret" not in str(raised.value)
