"""`volary follow` against a running store."""

import json
import os
import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from tests.fraud.test_adaptation import SCHEMA, generate_columns, write_records
from tests.support.cluster import AGGREGATOR_ID
from tests.support.restore import create_backup, lose_disks, restore_store
from volary import InputError, Scorer
from volary.client.store_client import StoreClient
from volary.configuration import save_config
from volary.fraud.adaptation.adaptation import adapt_file, measure_model
from volary.fraud.input.holdout import compute_fingerprints
from volary.fraud.model.network import FraudModel, design_model, encode_specification
from volary.fraud.records.loader import DataConfig, LocalData
from volary.identity.signatures import Signer
from volary.operations import following
from volary.operations.following import lock_history
from volary.protocol.blobs import BlobKind
from volary.protocol.evaluation import EvaluationStatus, VersionQuality
from volary.protocol.verification import VerificationReport

MODEL = FraudModel(design_model(SCHEMA, 10_000))
CLUSTER_OPTIONS = {"tensors": MODEL.tensors, "application": encode_specification(MODEL.specification)}
COMMAND = "follow observer.toml deployed --data records --time-column time --label-maturity-days 0 --once"

pytestmark = [pytest.mark.integration, pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)]


@pytest.fixture
def follow_once(cluster, run_volary):
    Path("records").mkdir()
    write_records("records/first.parquet", 1, ["common"], 8000)
    cluster.call(cluster.commit_versions(2))
    return lambda options="": run_volary(f"{COMMAND} {options}").strip()


def lower_auprcs(monkeypatch, **losses):
    """Give each candidate the deployed model's AUPRCs, less `losses`."""

    def adapt_with_losses(path, records, *arguments):
        deployed = measure_model(Scorer("deployed").model, records)
        auprcs = {name: auprc - losses.get(name, 0) for name, auprc in deployed.items()}
        return adapt_file(path, records, *arguments)._replace(auprcs=auprcs)

    monkeypatch.setattr(following, "adapt_file", adapt_with_losses)
    monkeypatch.setattr(following, "estimate_auprc_error", lambda labels: 0.01)


def test_only_a_better_model_is_promoted(cluster, run_volary, follow_once):
    assert follow_once() == "promoted"
    first_content = Path("deployed").read_bytes()
    assert follow_once() == "not_better" and Path("deployed").read_bytes() == first_content

    Path("records/first.parquet").write_text("damaged")
    with pytest.raises(InputError, match=r"first\.parquet"):
        follow_once()
    assert Path("deployed").read_bytes() == first_content

    write_records("records/first.parquet", 2, ["own"], 8000)
    cluster.call(cluster.commit_versions(1))
    assert follow_once("--gains-only") == "promoted"
    history = sorted(Path("deployed.history").glob("*.safetensors"))
    assert [path.read_bytes() for path in history] == [first_content, Path("deployed").read_bytes()]
    authority = cluster.consortium.credentials[cluster.admin_id].authority_certificate
    origins = [json.loads(run_volary(f"verify {path} --authority {authority} --json")) for path in history]
    assert [(origin["version"], origin["is_adapted"]) for origin in origins] == [(2, True), (3, True)]


@pytest.mark.parametrize(("change", "expected"), [(np.logical_not, "1 means fraud"), (np.flip, "better than chance")])
def test_inverted_or_misaligned_labels_leave_the_deployed_model_unchanged(cluster, follow_once, change, expected):
    assert follow_once() == "promoted"
    content, columns = Path("deployed").read_bytes(), generate_columns(1, ["common"], 8000)
    pq.write_table(pa.table(columns | {"is_fraud": change(columns["is_fraud"])}), "records/first.parquet")
    cluster.call(cluster.commit_versions(1))
    with pytest.raises(InputError, match=expected):
        follow_once()
    assert Path("deployed").read_bytes() == content


@pytest.mark.parametrize("clean_status_count", [0, 1])
def test_nothing_is_promoted_under_an_alarm(cluster, follow_once, monkeypatch, clean_status_count):
    head = cluster.replicas[0].ledger.view.head
    report = VerificationReport(1, head.version, head.hash, matched=(), mismatched=((2, 2),))
    alarms = {AGGREGATOR_ID: Signer(cluster.consortium.credentials[AGGREGATOR_ID]).sign(report)}
    get_reports, reports = StoreClient.get_verification_reports, iter([{}] * clean_status_count)

    async def get_alarmed_reports(client):
        return replace(await get_reports(client), reports=next(reports, alarms))

    monkeypatch.setattr(StoreClient, "get_verification_reports", get_alarmed_reports)
    assert follow_once() == "alarm" and not Path("deployed").exists()


def test_model_of_an_undone_version_is_replaced(run_volary, follow_once):
    assert follow_once() == "promoted"
    run_volary("rollback admin.toml 1")
    assert follow_once("--gains-only") == "promoted"
    assert len(list(Path("deployed.history").glob("*-version-3.safetensors"))) == 1


@pytest.mark.parametrize(
    ("targets", "expected"), [((1, 3), "promoted"), ((1, 2), "not_better"), ((2, 3), "not_better")]
)
def test_every_rollback_since_the_deployed_version_counts(run_volary, follow_once, targets, expected):
    """Version 2 is deployed. The first rollback is version 3."""
    assert follow_once() == "promoted"
    for version in targets:
        run_volary(f"rollback admin.toml {version}")
    assert follow_once("--gains-only") == expected


def test_calibration_needs_untrained_records_and_outlasts_a_promotion(cluster, run_volary, follow_once, monkeypatch):
    assert follow_once() == "promoted"
    save_config(Path("trainer.toml"), cluster.get_client_config(cluster.trainer_ids[0]))
    client_text = Path("trainer.toml").read_text()

    def calibrate_deployed_model(name, **options):
        data = DataConfig(path=Path("records"), **options)
        LocalData(data, SCHEMA, np.random.default_rng(0), Path(name)).load()
        keys = "".join(f"{key} = {value!r}\n" for key, value in options.items())
        Path("trainer.toml").write_text(f'state_directory = "{name}"\n{client_text}\n[data]\npath = "records"\n{keys}')
        run_volary("calibrate deployed trainer.toml deployed.calibrated")

    with pytest.raises(InputError, match="has trained on"):
        calibrate_deployed_model("random")
    calibrate_deployed_model("time", time_column="time", label_maturity_days=0)
    Path("deployed.calibrated").replace("deployed")
    cluster.call(cluster.commit_versions(1))
    lower_auprcs(monkeypatch)
    assert follow_once() == "promoted" and Scorer("deployed").calibration is not None


def test_losses_of_successive_promotions_stay_within_the_sampling_error(cluster, follow_once, monkeypatch):
    assert follow_once() == "promoted"
    for loss, expected in [
        (0.004, "promoted"),
        (0.004, "promoted"),
        (0.004, "not_better"),
        (-0.003, "promoted"),
        (0.004, "promoted"),
    ]:
        lower_auprcs(monkeypatch, fitted=loss, adapted=loss)
        cluster.call(cluster.commit_versions(1))
        assert follow_once("--keep 2") == expected, loss
    assert follow_once() == "not_better"
    history = sorted(Path("deployed.history").glob("*.safetensors"))
    assert [Scorer(path).metadata["parent_version"] for path in history] == ["6", "7"]


def test_newer_version_wins_a_tie_and_no_more(cluster, follow_once, monkeypatch):
    assert follow_once() == "promoted"
    for losses, options, expected in [
        ({}, "", "promoted"),
        ({}, "--gains-only", "not_better"),
        ({"adapted": 0.015}, "", "promoted"),
        ({"adapted": 0.025}, "", "not_better"),
        ({"fitted": 0.015, "adapted": -0.005}, "", "not_better"),
        ({"shared": 0.07}, "", "not_better"),
        ({"shared": 0.3, "fitted": -0.001, "adapted": -0.001}, "", "not_better"),
        ({"shared": 0.3, "fitted": -0.02, "adapted": -0.02}, "", "promoted"),
    ]:
        lower_auprcs(monkeypatch, **losses)
        cluster.call(cluster.commit_versions(1))
        assert follow_once(options) == expected, losses


def test_losses_of_the_shared_version_do_not_accumulate(cluster, follow_once, monkeypatch):
    outcomes = [follow_once()]
    for loss in (0.05, 0.05, -0.045, 0.05):
        lower_auprcs(monkeypatch, shared=loss)
        cluster.call(cluster.commit_versions(1))
        outcomes.append(follow_once())
    assert outcomes == ["promoted", "promoted", "not_better", "promoted", "promoted"]


def test_older_version_must_gain_more_than_chance(follow_once, monkeypatch):
    assert follow_once() == "promoted"
    monkeypatch.setattr(following.ModelFollower, "_fetch_state", lambda _: following.StoreState(1, 0, (), 0))
    for gain, expected in [(0.005, "not_better"), (0.02, "promoted")]:
        lower_auprcs(monkeypatch, fitted=-gain, adapted=-gain)
        assert follow_once() == expected


def test_later_candidate_downloads_only_deltas(cluster, follow_once, monkeypatch):
    assert follow_once() == "promoted"
    lower_auprcs(monkeypatch)
    get_blob, kinds = StoreClient.get_blob, []

    async def record_blob(client, kind, *arguments, **options):
        kinds.append(kind)
        return await get_blob(client, kind, *arguments, **options)

    monkeypatch.setattr(StoreClient, "get_blob", record_blob)
    cluster.call(cluster.commit_versions(1))
    assert follow_once() == "promoted"
    assert [kind for kind in kinds if kind is not BlobKind.CHAIN] == [BlobKind.DELTA]

    Path("deployed.history/candidate").write_text("damaged")
    cluster.call(cluster.commit_versions(1))
    assert follow_once() == "promoted" and Scorer("deployed").metadata["parent_version"] == "4"


def test_second_follower_of_one_file_is_refused(follow_once):
    Path("deployed.history").mkdir()
    with lock_history(Path("deployed")), pytest.raises(InputError, match="another `volary follow`"):
        follow_once()


@pytest.mark.parametrize("version_count", [1, 2, 3])
def test_model_of_a_version_that_a_restore_lost_is_replaced(cluster, follow_once, monkeypatch, version_count):
    """The new history ends below, at or above the deployed number, 4."""
    backup = cluster.call(create_backup(cluster))
    cluster.call(cluster.commit_versions(2))
    assert follow_once() == "promoted"
    lost_hash = Scorer("deployed.history/candidate").metadata["hash"]
    cluster.call(lose_disks(cluster))
    cluster.call(restore_store(cluster, backup))
    cluster.call(cluster.commit_versions(version_count))
    lower_auprcs(monkeypatch, fitted=0.2, adapted=0.2)
    assert follow_once() == "promoted"
    assert Scorer("deployed.history/candidate").metadata["hash"] != lost_hash
    assert follow_once() == "not_better"


def write_trainer_file(cluster, **options):
    """Also write the trainer's split, and return its records."""
    save_config(Path("trainer.toml"), cluster.get_client_config(cluster.trainer_ids[0]))
    keys = "".join(f"{key} = {value!r}\n" for key, value in options.items())
    text = f'state_directory = "state"\n{Path("trainer.toml").read_text()}\n[data]\npath = "records"\n{keys}'
    Path("trainer.toml").write_text(text)
    return LocalData(
        DataConfig(path=Path("records"), **options), SCHEMA, np.random.default_rng(0), Path("state")
    ).load()


def test_follower_holds_out_only_what_its_trainer_does(cluster, run_volary, follow_once, monkeypatch):
    """The larger fraction of the second start reserves no record that has trained."""
    write_trainer_file(cluster, time_column="time")
    expected = write_trainer_file(cluster, time_column="time", holdout_fraction=0.3).holdout
    monkeypatch.setattr(following, "adapt_file", adapt := mock.Mock(wraps=adapt_file))
    assert run_volary("follow trainer.toml deployed --once").strip() == "promoted"
    assert set(compute_fingerprints(adapt.call_args.args[1].validation)) == set(compute_fingerprints(expected))


def test_deployed_model_gains_nothing_from_having_trained_on_the_holdout(cluster, run_volary, follow_once):
    assert run_volary("follow observer.toml deployed --data records --once").strip() == "promoted"
    shutil.rmtree("deployed.history/state")
    assert follow_once("--gains-only") == "promoted"
    assert follow_once("--gains-only") == "not_better"


def test_promotion_keeps_the_link_and_the_access_to_its_target(cluster, follow_once, monkeypatch):
    assert follow_once() == "promoted"
    target, group_id = (
        Path("deployed").rename("service"),
        4242 if os.geteuid() == 0 else max([os.getgid(), *os.getgroups()]),
    )
    Path("deployed").symlink_to(target)
    os.chown(target, -1, group_id)
    target.chmod(0o666)  # Any usual umask would remove a bit.
    os.utime(target, (0, 0))
    cluster.call(cluster.commit_versions(1))
    lower_auprcs(monkeypatch)
    assert follow_once() == "promoted" and Scorer(target).metadata["parent_version"] == "3"
    status = target.stat()
    assert (status.st_mode & 0o777, status.st_gid) == (0o666, group_id) and status.st_mtime > 0


def test_unconfirmed_best_version_waits_and_a_privacy_policy_selects_the_head(run_volary, follow_once, monkeypatch):
    get_state, quality = StoreClient.get_state, VersionQuality(1, 0.0, 0.5, 9)

    async def get_evaluated_state(client):
        return replace(await get_state(client), evaluation=EvaluationStatus((quality,), quality))

    with monkeypatch.context() as patch:
        patch.setattr(StoreClient, "get_state", get_evaluated_state)
        assert follow_once() == "waiting" and not Path("deployed").exists()
    run_volary("consortium require-privacy admin.toml --epsilon 20")
    monkeypatch.setattr(StoreClient, "get_state", get_evaluated_state)
    assert follow_once() == "promoted" and Scorer("deployed").metadata["parent_version"] == "2"
