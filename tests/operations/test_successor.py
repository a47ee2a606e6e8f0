"""A successor model runs beside its predecessor with the same certificates, and neither accepts the other's objects."""

import asyncio
import contextlib
import functools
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
from tests.support.interruption import run_interrupted
from tests.support.trainers import poll_until
from volary.cli.common import run_with_client
from volary.client.store_client import StoreClient
from volary.configuration import load_config, save_config
from volary.fraud.model.files import load_model
from volary.identity.genesis import read_genesis_directory
from volary.identity.roster import parse_url
from volary.operations.node_files import load_client_config
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError, VolaryError
from volary.protocol.messages import Witness
from volary.store.config import StoreConfig
from volary.store.server.process import serve_store
from volary.trainer.state import StateDirectory

pytestmark = pytest.mark.integration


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


@pytest.mark.parametrize("has_saved_roster", [False, True])
def test_successor_refuses_to_run_on_the_data_directory_of_its_predecessor(create_successor, has_saved_roster):
    create_successor()
    old, new = (load_config(Path(f"consortium/{name}.toml"), StoreConfig) for name in ("store", "store-next"))
    poll_until((old.data_directory / "ledger").exists)
    ignored = shutil.ignore_patterns("*.tmp", "ballast", *([] if has_saved_roster else ["roster*"]))
    copy = shutil.copytree(old.data_directory, Path("copy").absolute(), ignore=ignored)
    names = set(copy.glob("blobs/chain/*"))
    with pytest.raises(InputError, match="another chain"):
        asyncio.run(serve_store(replace(new, data_directory=copy)).__aenter__())
    assert set(copy.glob("blobs/chain/*")) == names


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


ADMIN_CONFIGS = ("consortium/admin.toml", "consortium/admin-next.toml")


def format_port_offset(cluster):
    """Return an option that moves every port below those of `cluster`. Nothing listens on the results."""
    ports = [parse_url(url)[1] for spec in cluster.replica_specs for url in (spec.url, spec.peer_url)]
    return f"--port-offset {min(ports) - max(ports) - 10}"


def test_command_is_refused_by_a_replica_of_another_chain(run_volary, create_successor, monkeypatch):
    create_successor()
    configs = [load_client_config(Path(path)) for path in ADMIN_CONFIGS]
    for config, other in (configs, configs[::-1]):
        save_config(Path("misdirected.toml"), replace(config, replica_urls=other.replica_urls))
        for command in ("export {} wrong.safetensors", "consortium revoke {} lab", "status {}", "pin {} 0"):
            with pytest.raises(UnavailableError, match="serves another model"):
                run_volary(f"{command.format('misdirected.toml')} --timeout 0")
        mixed_config = replace(config, replica_urls=other.replica_urls + config.replica_urls)

        async def poll_other_chain_first(client, url=other.replica_urls[0]):
            for endpoint in client.replicas.rank_endpoints():
                endpoint.rank = float(endpoint.url != url)
            return await client.poll_head()

        assert run_with_client(mixed_config, 5, poll_other_chain_first).response.head.chain_id == config.chain_id
    for path in ("lab/trainer-next.toml", "consortium/store-next.toml"):
        assert load_client_config(Path(path)).chain_id == configs[1].chain_id != configs[0].chain_id
    # Release 0.6.0 wrote no chain_id.
    save_config(Path(ADMIN_CONFIGS[1]), replace(configs[0], chain_id=None))
    for command in ("export {} wrong.safetensors", "consortium revoke {} lab"):
        with pytest.raises(UnavailableError, match="serves another model"):
            run_volary(f"{command.format(ADMIN_CONFIGS[1])} --timeout 0")
    run_volary("consortium request lab/aggregator --output-directory consortium")
    run_volary(f"consortium add {ADMIN_CONFIGS[0]} consortium/aggregator.csr --bank lab --role aggregator")
    aggregator_config = load_client_config(Path("consortium/aggregator.toml"))
    save_config(Path("consortium/aggregator-next.toml"), replace(aggregator_config, chain_id=None))
    monkeypatch.setattr("volary.cli.aggregate.StoreClient", functools.partial(StoreClient, timeout=0))
    monkeypatch.setattr("volary.cli.service.configure_logging", lambda: None)
    for command in (
        f"store restore merge {ADMIN_CONFIGS[1]} --timeout 0",
        "aggregate consortium/aggregator-next.toml --once",
    ):
        with pytest.raises(UnavailableError, match="serves another model"):
            run_volary(command)


def test_second_successor_cannot_take_the_ports_of_the_first(create_successor):
    create_successor()
    with pytest.raises(InputError, match="genesis-next uses port"):
        create_successor("--output-directory third", "third")
    assert not list(Path().glob("**/*third*"))


@pytest.mark.parametrize("cluster", [{"replica_count": 3}], indirect=True)
def test_added_replica_cannot_take_the_ports_of_another_model(cluster, run_volary):
    run_volary("export admin.toml old.safetensors")
    run_volary(f"consortium create-successor admin.toml next old.safetensors {format_port_offset(cluster)}")
    run_volary("consortium request west/store")
    used_url, free_url = (
        load_client_config(Path("next/store0/replica-next.toml")).replica_urls[0],
        cluster.reserve_url(),
    )
    for urls in (f"--url {used_url} --peer-url {free_url}", f"--url {free_url} --peer-url {used_url}"):
        with pytest.raises(InputError, match="genesis-next uses port"):
            run_volary(f"consortium add admin.toml west/store.csr --bank west --role replica {urls}")


def test_both_chains_accept_the_shared_certificates_after_each_command(run_volary, create_successor):
    create_successor()
    for admin_config in ADMIN_CONFIGS:
        run_volary(f"consortium renew {admin_config} --bank consortium --role admin consortium/admin.csr")
        for config in ADMIN_CONFIGS:
            run_volary(f"consortium set {config} -S 50")
    run_volary("consortium request lab/late")
    for action in ("add", "renew"):
        # Another validity gives the second command the expiry date of a much later one.
        for admin_config, validity_days in zip(ADMIN_CONFIGS, (100, 300), strict=True):
            run_volary(f"consortium {action} {admin_config} --bank lab lab/late.csr --validity-days {validity_days}")
        for config in ("lab/late.toml", "lab/late-next.toml"):
            run_volary(f"consortium show {config}")
    run_volary("consortium request lab/other")
    run_volary(f"consortium add {ADMIN_CONFIGS[0]} --bank lab lab/other.csr")
    with pytest.raises(InputError, match="another key, role or host"):
        run_volary(f"consortium add {ADMIN_CONFIGS[1]} --bank lab lab/other.csr --role observer")
    run_volary("consortium show lab/other.toml")


@pytest.mark.parametrize("trimmed_index", [0, 1])
def test_renewal_fits_both_chains_if_only_one_revoked_the_old_certificate(run_volary, create_successor, trimmed_index):
    create_successor()
    run_volary("consortium request lab/late")
    for action in ("add", "renew", "revoke", "renew"):
        if action == "revoke":
            run_volary(f"consortium revoke {ADMIN_CONFIGS[trimmed_index]} lab/late --old-certificates")
            continue
        for admin_config in ADMIN_CONFIGS:
            run_volary(f"consortium {action} {admin_config} --bank lab lab/late.csr")
    for config in ("lab/late.toml", "lab/late-next.toml"):
        assert "lab/late" in run_volary(f"consortium show {config} --json")


def test_creation_is_repeatable_after_an_interruption_at_each_write(cluster, run_volary):
    run_volary("export admin.toml old.safetensors")
    for step_index in itertools.count():
        name = f"model{step_index}"
        command = f"consortium create-successor admin.toml {name} old.safetensors {format_port_offset(cluster)}"
        is_interrupted = run_interrupted(functools.partial(run_volary, command), step_index)
        if not (genesis_directory := cluster.consortium.directory / f"genesis-{name}").exists():
            run_volary(command)
        chain_id = read_genesis_directory(genesis_directory).signed_roster.chain_id
        paths = list(Path(name).glob("*/*.toml"))
        assert len(paths) == len(cluster.consortium.roster.members)
        assert {load_client_config(path).chain_id for path in paths} == {chain_id}
        read_genesis_directory(load_config(Path(f"{name}/store0/replica-{name}.toml"), StoreConfig).genesis_directory)
        shutil.rmtree(genesis_directory)
        if not is_interrupted:
            break
    assert step_index >= 2 * len(paths)


def test_successor_inherits_a_privacy_policy_only_once_the_predecessor_has_closed_it(run_volary, create_successor):
    def read_policy(config_path):
        with volary.Trainer(config_path, safetensors.numpy.load_file("old.safetensors")) as trainer:
            return trainer.privacy_policy

    run_volary("consortium require-privacy consortium/admin.toml --epsilon 2")
    policy = read_policy("lab/trainer.toml")
    with pytest.raises(InputError, match="--close"):
        create_successor()
    run_volary("consortium require-privacy consortium/admin.toml --close")
    create_successor()
    assert policy.epsilon == 2 and read_policy("lab/trainer-next.toml") == policy
    with pytest.raises(InputError, match="closed"):
        read_policy("lab/trainer.toml")


def test_successor_under_a_privacy_policy_keeps_the_dates_of_the_records(run_volary, create_successor):
    run_volary("consortium require-privacy consortium/admin.toml")
    run_volary("consortium require-privacy consortium/admin.toml --close")
    Path("next.toml").write_text('numeric_columns = ["amount", "time"]\ntimestamp_columns = ["time"]')
    with pytest.raises(InputError, match="privacy budget again"):
        create_successor("--schema next.toml")
    Path("next.toml").write_text('numeric_columns = ["amount", "distance"]')
    create_successor("--schema next.toml")


def test_successor_starts_with_the_buffer_size_that_its_predecessor_has_reached(run_volary, create_successor):
    names = [f"second/trainer{index}" for index in range(4)]
    run_volary("consortium request " + " ".join(names))
    run_volary("consortium add consortium/admin.toml --bank second " + " ".join(f"{name}.csr" for name in names))
    with contextlib.ExitStack() as stack:
        trainers = {}
        for name in ["lab/trainer", *names]:
            tensors = safetensors.numpy.load_file("old.safetensors")
            trainers[stack.enter_context(volary.Trainer(f"{name}.toml", tensors))] = tensors

        def has_reached_buffer_size():
            for trainer, tensors in trainers.items():
                trainer.synchronize()
                tensors["layer0.bias"] += 0.001
                trainer.submit()
            seal = trainer._session.shared.head.manifest.seal
            return seal is not None and seal.buffer_size == 4

        poll_until(has_reached_buffer_size)
    create_successor()
    parameters = json.loads(run_volary("status consortium/admin-next.toml --json"))["parameters"]
    assert (parameters["buffer_size"], parameters["max_byzantine_count"]) == (4, 1)
