"""A successor model runs beside its predecessor with the same certificates, and neither accepts the other's objects."""

import itertools
import json
import operator
import shutil
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

import volary
from volary.cli.common import run_with_client
from volary.configuration import load_config
from volary.fraud.model.files import load_model
from volary.operations.node_files import load_client_config
from volary.protocol.errors import InputError, Reason, RefusalError, VolaryError
from volary.protocol.messages import Witness
from volary.trainer.state import StateDirectory


@pytest.fixture
def create_successor(run_volary, create_consortium, start_store, network):
    """Start a model with one trainer, and return a function that starts its successor `next`."""
    port_offset = network.reserve_port() - create_consortium()
    start_store("consortium/store.toml")
    run_volary("consortium request lab/trainer")
    run_volary("consortium add consortium/admin.toml --bank lab lab/trainer.csr")
    run_volary("consortium set consortium/admin.toml -K 1 -f 0 --rule mean")
    run_volary("export lab/trainer.toml old.safetensors")

    def run_command(options="", name="next"):
        command = f"consortium create-successor consortium/admin.toml {name} old.safetensors"
        output = run_volary(f"{command} --port-offset {port_offset} {options}")
        shutil.copytree("next", ".", dirs_exist_ok=True)
        start_store("consortium/store-next.toml")
        run_volary("export lab/trainer-next.toml new.safetensors")
        return output

    return run_command


def train_one_version(config_path, export_path):
    """Return the trainer's signed head and acknowledgement."""
    tensors = safetensors.numpy.load_file(export_path)
    with volary.Trainer(Path(config_path), tensors) as trainer:
        trainer.synchronize()
        tensors["layer0.bias"] += 0.5
        trainer.submit()
        assert trainer.flush().version == 1
    directory = StateDirectory(trainer.config.state_directory, trainer.member_id)
    directory.close()
    return directory.record.witness


def test_successor_with_a_new_feature_trains_beside_its_predecessor(run_volary, create_successor):
    Path("next.toml").write_text('numeric_columns = ["distance", "amount"]')
    create_successor("--schema next.toml")
    old, new = (load_model(Path(name))[0] for name in ("old.safetensors", "new.safetensors"))
    assert new.specification.schema.numeric_columns == ("distance", "amount")
    assert np.array_equal(new.tensors["layer0.weight"][1::2], old.tensors["layer0.weight"])
    witnesses = {
        "lab/trainer-next.toml": train_one_version("lab/trainer.toml", "old.safetensors"),
        "lab/trainer.toml": train_one_version("lab/trainer-next.toml", "new.safetensors"),
    }
    chain_ids = [witness.head.chain_id for witness in witnesses.values()]
    for other_config, witness in witnesses.items():
        config = load_client_config(Path(other_config))
        for field, chain_id in itertools.product(("head", "acknowledgement"), chain_ids):
            replayed = Witness(**{field: replace(getattr(witness, field), chain_id=chain_id)})
            with pytest.raises(RefusalError) as raised:
                run_with_client(config, 5, operator.methodcaller("present_witness", replayed))
            assert raised.value.reason is Reason.SIGNATURE_INVALID
        assert json.loads(run_volary(f"status {other_config} --json"))["waiting_for"] == "updates"

    run_volary("consortium request lab/late")
    for command in ("add {} --bank lab lab/late.csr", "renew {} --bank lab lab/late.csr"):
        for admin_config in ("consortium/admin.toml", "consortium/admin-next.toml"):
            run_volary(f"consortium {command.format(admin_config)}")
        for config in ("lab/late.toml", "lab/late-next.toml"):
            run_volary(f"status {config}")
    assert run_volary("audit consortium/store-next.toml").endswith("Audit passed.\n")

    config = load_config(Path("lab/trainer-next.toml"), volary.TrainerConfig)
    mixed_config = replace(config, state_directory=Path("lab/trainer-state"))
    with pytest.raises(VolaryError, match="first model"), volary.Trainer(mixed_config, new.tensors):
        pass


def test_own_model_takes_the_exported_tensors_that_fit(create_successor):
    old = safetensors.numpy.load_file("old.safetensors")
    own = {"layer1.weight": 0 * old["layer1.weight"], "layer0.weight": np.ones((2, 2), np.float32)}
    safetensors.numpy.save_file(own, "own.safetensors")
    safetensors.numpy.save_file({"other": np.ones(2, np.float32)}, "unrelated.safetensors")
    for options, name, message in [
        ("--port-offset 0", "next", "the current model uses"),
        ("--port-offset 70000", "next", "out of range"),
        ("--model unrelated.safetensors", "next", "no tensor"),
        ("", "../next", "NAME is"),
    ]:
        with pytest.raises(InputError, match=message):
            create_successor(options, name)
    assert "'layer0.weight'" in create_successor("--model own.safetensors")
    np.testing.assert_equal(
        safetensors.numpy.load_file("new.safetensors"), own | {"layer1.weight": old["layer1.weight"]}
    )
    with pytest.raises(InputError, match="never overwritten"):
        create_successor()


def test_successor_schema_is_reviewed_and_keeps_the_category_format(create_successor):
    Path("next.toml").write_text('numeric_columns = ["amount"]\ncategorical_columns = ["card_number"]')
    with pytest.raises(InputError, match="allow_identifiers"):
        create_successor("--schema next.toml")
    Path("next.toml").write_text('numeric_columns = ["distance", "amount"]')
    create_successor("--schema next.toml")
    schemas = [load_model(Path(name))[0].specification.schema for name in ("old.safetensors", "new.safetensors")]
    assert [schema.category_format for schema in schemas] == [3, 3]
