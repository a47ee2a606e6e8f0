"""`--sample` takes the read options of the other commands."""

from pathlib import Path

import numpy as np
import pytest

from volary.fraud.model.files import load_model


def test_sample_of_a_consortium_and_of_a_successor_takes_read_options(run_volary, start_store, network):
    Path("old.toml").write_text('numeric_columns = ["größe"]', "utf-8")
    Path("new.toml").write_text('numeric_columns = ["größe", "age"]', "utf-8")
    Path("sample.csv").write_text("größe;age\n" + "".join(f"{n}.000;{n}.000\n" for n in range(1, 41)), "cp1252")
    options = "--sample sample.csv --encoding cp1252 --decimal-mark ,"
    port, successor_port = network.reserve_port(), network.reserve_port()
    url = f"https://127.0.0.1:{port}"
    run_volary(f"consortium create consortium --schema old.toml --parameter-count 2000 --embedded-url {url} {options}")
    start_store("consortium/store.toml")
    run_volary("export consortium/admin.toml old.safetensors")
    options += f" --schema new.toml --port-offset {successor_port - port}"
    run_volary(f"consortium create-successor consortium/admin.toml next old.safetensors {options}")
    start_store("consortium/store-next.toml")
    run_volary("export consortium/admin-next.toml new.safetensors")
    statistics = load_model(Path("new.safetensors"))[0].specification.schema.statistics
    assert statistics["größe"] == statistics["age"]
    assert statistics["age"].mean == pytest.approx(np.arcsinh(1000 * np.arange(1, 41)).mean(), abs=0.01)
