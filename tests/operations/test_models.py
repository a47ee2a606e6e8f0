"""`consortium create`, `export`, `pin` and `status`."""

import json
from pathlib import Path

import numpy as np
import pytest
import safetensors
import safetensors.numpy

from volary.codec.layout import Layout
from volary.configuration import load_config
from volary.identity.genesis import read_genesis_directory
from volary.protocol.errors import InputError, RefusalError
from volary.store.config import StoreConfig

pytestmark = pytest.mark.integration


def write_raw_safetensors(path, tensors):
    """`tensors` maps a name to (safetensors type, array), which allows types that numpy lacks."""
    header, data = {}, b""
    for name, (type_name, array) in tensors.items():
        header[name] = {"dtype": type_name, "shape": array.shape, "data_offsets": [len(data), len(data) + array.nbytes]}
        data += array.tobytes()
    encoded = json.dumps(header).encode()
    path.write_bytes(len(encoded).to_bytes(8, "little") + encoded + data)


def test_create_converts_floats_and_skips_integers(run_volary):
    tensors = {
        "scale": ("F64", np.array(0.25)),
        "weight": ("BF16", np.array([[0x3FC0, 0xC000]], "<u2")),
        "bias": ("F16", np.array([3.0], "<f2")),
        "step_count": ("I64", np.array(7)),
    }
    write_raw_safetensors(Path("model.safetensors"), tensors)
    assert "step_count" in run_volary("consortium create payments --model model.safetensors")
    config = load_config(Path("payments/store.toml"), StoreConfig)
    bundle = read_genesis_directory(config.genesis_directory)
    assert bundle.genesis.tensor_shapes == (("bias", (1,)), ("scale", ()), ("weight", (1, 2)))
    assert bundle.model.tolist() == [3.0, 0.25, 1.5, -2.0]
    assert (config.etcd, config.listen_host) == (None, "127.0.0.1")
    modes = {path.name: path.stat().st_mode & 0o777 for path in Path("payments").glob("*.key")}
    assert modes == dict.fromkeys(["admin.key", "authority.key", "store.key"], 0o600)
    run_volary("store init payments/store.toml")
    with pytest.raises(InputError, match="never overwritten"):
        run_volary("consortium create payments --model model.safetensors")


def test_invalid_creation_names_its_cause_and_leaves_no_files(run_volary):
    safetensors.numpy.save_file({"weight": np.ones(4, np.float32)}, "model.safetensors")
    safetensors.numpy.save_file({"broken": np.array([1e300])}, "infinite.safetensors")
    Path("text.toml").write_text("numeric_colums = []")
    run_volary("consortium request north/store south/store2")
    north = "--model model.safetensors --replica north/store.csr,https://localhost:1,https://localhost:3"
    causes = {
        "": "exactly one",
        "--model missing.safetensors": "missing.safetensors",
        "--model text.toml": "text.toml",
        "--model infinite.safetensors": "broken",
        "--schema text.toml": "numeric_colums",
        "--model model.safetensors --embedded-url http://localhost:1": "https://HOST:PORT",
        "--model model.safetensors --replica north/store.csr": "--replica",
        f"{north} --replica north/store.csr,https://localhost:4,https://localhost:6": "twice",
        f"{north} --replica south/store2.csr,https://localhost:1,https://localhost:6": "localhost:1",
    }
    paths = sorted(Path().rglob("*"))
    for arguments, cause in causes.items():
        with pytest.raises(InputError, match=cause):
            run_volary(f"consortium create payments {arguments}")
    assert sorted(Path().rglob("*")) == paths


@pytest.mark.parametrize("cluster", [{"application": "größe".encode()}], indirect=True)
def test_export_writes_each_version_with_its_metadata(cluster, run_volary):
    heads = [cluster.call(cluster.commit_versions()).head for _ in range(2)]
    models = []
    for option, version in (("--version 0", 0), ("--version 1", 1), ("", 2)):
        run_volary(f"export observer.toml model.safetensors {option}")
        with safetensors.safe_open("model.safetensors", "numpy") as file:
            metadata = file.metadata()
        assert (metadata["version"], metadata["application"]) == (str(version), "größe")
        assert version == 0 or metadata["hash"] == heads[version - 1].hash
        models.append(cluster.layout.flatten(safetensors.numpy.load_file("model.safetensors")))
    assert np.array_equal(models[0], Layout.from_tensors(cluster.tensors).flatten(cluster.tensors))
    assert models[0].sum() < models[1].sum() < models[2].sum()
    with pytest.raises(RefusalError, match="not_found"):
        run_volary("export observer.toml future.safetensors --version 3")
    assert not Path("future.safetensors").exists()


def test_status_shows_pins_and_why_no_version_commits(cluster, run_volary, monkeypatch):
    cluster.call(cluster.commit_versions())
    run_volary("pin admin.toml 1")
    run_volary("consortium set admin.toml -K 9")
    status = json.loads(run_volary("status observer.toml --wait-for-version 1 --json"))
    assert (status["head"]["version"], status["pinned_versions"], status["waiting_for"]) == (1, [1], "updates")
    monkeypatch.setattr("volary.cli.inspection.STALL_SECONDS", 0.1)
    text = run_volary("status observer.toml --wait-for-version 2", exit_code=1)
    assert status["explanation"] in text and "0 of K = 9" in text and cluster.urls[0] in text
    with pytest.raises(InputError, match="needs role admin"):
        run_volary("unpin observer.toml 1")
    run_volary("unpin admin.toml 1")
    assert json.loads(run_volary("status observer.toml --json"))["pinned_versions"] == []


def test_outcome_of_an_unknown_or_malformed_id(cluster, run_volary):
    assert run_volary(f"outcome observer.toml {'0' * 64}", exit_code=1).startswith("unknown")
    with pytest.raises(InputError, match="hexadecimal"):
        run_volary("outcome observer.toml ../roster")
