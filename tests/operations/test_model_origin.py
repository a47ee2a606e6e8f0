"""No command takes a changed file for the version that its metadata names."""

import shutil
from pathlib import Path

import numpy as np
import onnx
import pytest
import safetensors.numpy
from blake3 import blake3
from msgspec.structs import replace

from tests.support.trainers import change_roster
from volary import InputError, Scorer, VolaryError
from volary.client.saved_roster import write_trusted_roster
from volary.codec.snapshot import describe_snapshot
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model, encode_specification
from volary.identity.roster_descent import TrustedRoster
from volary.model_origin import describe_origin, read_model_file
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.quorum import Quorum
from volary.protocol.statements import ModelStatement

MODEL = FraudModel(design_model(FeatureSchema(numeric_columns=("amount",)), 2000))
CLUSTER_OPTIONS = {"tensors": MODEL.tensors, "application": encode_specification(MODEL.specification)}

pytestmark = [pytest.mark.integration, pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)]


@pytest.fixture
def exported(cluster, run_volary):
    cluster.call(cluster.commit_versions(2))
    run_volary("export observer.toml model.safetensors")
    return read_model_file(Path("model.safetensors"))


def list_changed_files(exported):
    """Yield (tensors, metadata, expected error)."""
    tensors, metadata = exported.tensors, exported.metadata
    name = max(tensors, key=lambda name: tensors[name].size)
    changed = tensors[name].copy()
    changed.flat[-1] = np.nextafter(changed.flat[-1], np.float32(1e9))
    yield tensors | {name: changed}, metadata, "parameters are not those of version 2"
    yield tensors | {name: tensors[name].astype(np.float16)}, metadata, "parameters are not those of version 2"
    yield tensors | {"added": changed}, metadata, "'added' is not in the layout"
    yield tensors, metadata | {"version": "1"}, "`version` is not that of version 2"
    yield tensors, metadata | {"hash": "0" * 64}, "`hash` is not that of version 2"
    yield tensors, metadata | {"application": metadata["application"].replace("amount", "cents")}, "`application`"
    yield tensors, metadata | {"origin": metadata["origin"][:-40]}, "`origin` is invalid"


def test_changed_export_is_refused(exported, run_volary):
    Path("data.csv").write_text("amount,is_fraud\n1,0\n2,1\n")
    commands = ["score changed data.csv", "evaluate changed data.csv", "export-onnx changed model.onnx"]
    for tensors, metadata, expected in list_changed_files(exported):
        safetensors.numpy.save_file(tensors, "changed", metadata)
        for command in [*commands, "consortium create-successor admin.toml second changed"]:
            with pytest.raises(InputError, match=expected):
                run_volary(command)
    assert not Path("model.onnx").exists()


def test_changed_model_without_a_version_is_accepted(exported):
    tensors = {name: 1.5 * values for name, values in exported.tensors.items()}
    safetensors.numpy.save_file(tensors, "tuned", {"application": exported.metadata["application"]})
    assert Scorer("tuned").score_record({"amount": 3}) != Scorer("model.safetensors").score_record({"amount": 3})


@pytest.mark.parametrize("has_origin", [True, False])
def test_derived_file_names_its_parent_and_only_a_verified_version(exported, run_volary, has_origin):
    metadata = {key: value for key, value in exported.metadata.items() if has_origin or key != "origin"}
    safetensors.numpy.save_file(exported.tensors, "parent", metadata)
    run_volary("export-onnx parent model.onnx")
    properties = {entry.key: entry.value for entry in onnx.load("model.onnx").metadata_props}
    assert properties["parent_file_hash"] == blake3(Path("parent").read_bytes()).hexdigest()
    expected = ("2", metadata["hash"]) if has_origin else (None, None)
    assert (properties.get("version"), properties.get("hash")) == expected


def test_verify_accepts_only_what_the_replicas_certified(cluster, exported, run_volary):
    authority = cluster.consortium.credentials[cluster.admin_id].authority_certificate
    assert "has the parameters of version 2" in run_volary(f"verify model.safetensors --authority {authority}")
    with pytest.raises(InputError, match="--authority"):
        run_volary("verify model.safetensors")
    calibration = {"calibration": '{"scores": [0], "probabilities": [0]}'}
    safetensors.numpy.save_file(exported.tensors, "calibrated", exported.metadata | calibration)
    assert "No signature covers its calibration" in run_volary(f"verify calibrated --authority {authority}")

    tensors = {name: 1.5 * values for name, values in exported.tensors.items()}
    model_hash = describe_snapshot(0, cluster.layout.flatten(tensors)).model_hash
    certificate = exported.origin.certificate
    statement = replace(decode_object(certificate.statement.body, ModelStatement), model_hash=model_hash)
    unsigned = replace(certificate, statement=replace(certificate.statement, body=encode_object(statement)))
    for forged, expected in [(certificate, "other parameters"), (unsigned, "sign"), (None, "no certificate")]:
        origin = replace(exported.origin, model_hash=model_hash, certificate=forged)
        safetensors.numpy.save_file(tensors, "forged", describe_origin(origin))
        with pytest.raises(VolaryError, match=expected):
            run_volary(f"verify forged --authority {authority}")

    run_volary("consortium create other --model model.safetensors")
    with pytest.raises(VolaryError, match="did not issue"):
        run_volary("verify model.safetensors --authority other/authority.crt")


@pytest.mark.parametrize(
    ("number_offset", "is_admin_listed", "is_quorum_equal", "is_accepted"),
    [
        (1, True, True, True),
        (1, True, False, False),
        (-1, True, True, True),
        (-1, True, False, False),
        (-1, False, False, False),
    ],
)
def test_verify_needs_the_quorum_of_the_saved_roster(
    cluster, run_volary, number_offset, is_admin_listed, is_quorum_equal, is_accepted
):
    """Without an equal quorum, the file's only signer is one of three replicas, like the founder of a grown store."""
    cluster.call(change_roster(cluster, lambda roster: roster))
    run_volary("export observer.toml model.safetensors")
    credentials, saved = (
        cluster.consortium.credentials[cluster.admin_id],
        TrustedRoster.from_roster(cluster.consortium.roster),
    )
    grown = Quorum({**saved.quorum.fingerprints, "a/store": ("a",), "b/store": ("b",)}, 2)
    saved = TrustedRoster(
        1 + number_offset,
        saved.quorum if is_quorum_equal else grown,
        saved.admin_fingerprints if is_admin_listed else frozenset(),
    )
    Path("own").mkdir()
    for name in ("authority.crt", "member.crt"):
        shutil.copy(credentials.authority_certificate, Path("own", name))
    command = "verify model.safetensors --authority own/authority.crt"
    write_trusted_roster(Path("own/member-other.roster"), saved)
    with pytest.raises(VolaryError, match=r"no NAME\.roster is saved"):
        run_volary(command)
    write_trusted_roster(Path("own/member.roster"), saved)
    if is_accepted:
        assert "No saved roster" not in run_volary(command)
    else:
        with pytest.raises(VolaryError, match="1 of the roster's 3 replicas, expected 2"):
            run_volary(command)
    assert "No saved roster" in run_volary(f"{command} --ignore-saved-roster")
