"""`volary follow` against a running store."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.fraud.test_adaptation import SCHEMA, write_records
from volary import InputError
from volary.client.store_client import StoreClient
from volary.fraud.model.network import FraudModel, design_model, encode_specification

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
    assert follow_once() == "promoted"
    history = sorted(Path("deployed.history").glob("*.safetensors"))
    assert [path.read_bytes() for path in history] == [first_content, Path("deployed").read_bytes()]
    authority = cluster.consortium.credentials[cluster.admin_id].authority_certificate
    origins = [json.loads(run_volary(f"verify {path} --authority {authority} --json")) for path in history]
    assert [(origin["version"], origin["is_adapted"]) for origin in origins] == [(2, True), (3, True)]


@pytest.mark.parametrize("clean_status_count", [0, 1])
def test_nothing_is_promoted_under_an_alarm(follow_once, monkeypatch, clean_status_count):
    get_status, mismatches = StoreClient.get_status, iter([{}] * clean_status_count)

    async def get_alarmed_status(client):
        return replace(await get_status(client), mismatched_versions=next(mismatches, {"auditor": ((2, 2),)}))

    monkeypatch.setattr(StoreClient, "get_status", get_alarmed_status)
    assert follow_once() == "alarm" and not Path("deployed").exists()


def test_model_of_an_undone_version_is_replaced(run_volary, follow_once):
    assert follow_once() == "promoted"
    run_volary("rollback admin.toml 1")
    assert follow_once() == "promoted"
    assert len(list(Path("deployed.history").glob("*-version-3.safetensors"))) == 1
