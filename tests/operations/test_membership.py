"""Roster changes through the command line, against a store that commits versions meanwhile."""

import asyncio
import contextlib
import json
import socket
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.cluster import find_etcd, wait_until
from volary.client.store_client import StoreClient
from volary.configuration import load_config
from volary.identity.roster import parse_url
from volary.identity.signatures import Signer
from volary.identity.tls import create_client_context
from volary.operations.administration import change_roster
from volary.operations.issuance import Issuance
from volary.operations.node_files import load_client_config
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.messages import UpdateState
from volary.store.config import StoreConfig

pytestmark = pytest.mark.integration


@contextlib.contextmanager
def train_in_background(cluster):
    async def train():
        while not is_stopping:
            await cluster.commit_versions()

    async def start_task():
        return asyncio.create_task(train())

    is_stopping = False
    task = cluster.call(start_task())
    try:
        yield
    finally:
        is_stopping = True
        cluster.call(asyncio.wait_for(task, 60))


def connect(cluster, config_path):
    return cluster.call(cluster.enter_async_context(StoreClient(load_client_config(Path(config_path)))))


@contextlib.contextmanager
def open_connection(url, config_path):
    """Yield a TLS socket on which one request has succeeded."""
    context, (host, port) = create_client_context(load_client_config(Path(config_path)).credentials), parse_url(url)
    with context.wrap_socket(socket.create_connection((host, port), timeout=30), server_hostname=host) as connection:
        assert is_served(connection)
        yield connection


def is_served(connection):
    with contextlib.suppress(OSError):
        connection.sendall(b"HEAD /v1/status HTTP/1.1\r\nHost: store\r\n\r\n")
        return connection.recv(4096).startswith(b"HTTP/1.1 200")
    return False


def assert_closed_by_server(connection):
    with contextlib.suppress(ConnectionResetError):
        assert connection.recv(4096) == b""


def assert_not_a_member(run_volary, config_path):
    with pytest.raises(RefusalError) as raised:
        run_volary(f"status {config_path}")
    assert raised.value.reason is Reason.NOT_A_MEMBER


def submit_and_wait(cluster, client, trainer, sequence):
    async def submit_update():
        head = await client.poll_head()
        update = cluster.create_update(trainer, sequence, head.head.version)
        update_id = (await client.submit_update(*update)).update_id
        while (outcome := await client.get_outcome(update_id)).state is UpdateState.PENDING:
            head = await client.poll_head(head.head.version, 1)
        return outcome

    return cluster.call(submit_update())


def add_trainers(run_volary, *names):
    run_volary("consortium request " + " ".join(f"west/{name}" for name in names))
    run_volary("consortium add admin.toml --bank west " + " ".join(f"west/{name}.csr" for name in names))


def test_add_renew_and_revoke_while_versions_commit(cluster, run_volary):
    url = cluster.urls[0]
    with train_in_background(cluster):
        add_trainers(run_volary, "one", "two")
        assert submit_and_wait(cluster, connect(cluster, "west/one.toml"), "west/one", 1).trainer == "west/one"
        with open_connection(url, "west/one.toml") as old_connection:
            run_volary("consortium request west/one --output-directory renewed")
            run_volary("consortium renew admin.toml renewed/one.csr --bank west")
            assert submit_and_wait(cluster, connect(cluster, "renewed/one.toml"), "west/one", 2).trainer == "west/one"
            assert is_served(old_connection)
            run_volary("consortium revoke admin.toml west/one --old-certificates")
            assert_closed_by_server(old_connection)
        assert_not_a_member(run_volary, "west/one.toml")
        with (
            open_connection(url, "renewed/one.toml") as first,
            open_connection(url, "west/two.toml") as second,
            open_connection(url, "observer.toml") as unaffected,
        ):
            run_volary("consortium revoke admin.toml west")
            assert_closed_by_server(first)
            assert_closed_by_server(second)
            assert is_served(unaffected)
        assert_not_a_member(run_volary, "west/two.toml")
    assert json.loads(run_volary("audit aggregator.toml --json"))["roster_count"] == 5


def test_pending_update_of_a_revoked_trainer_is_rejected(cluster, run_volary):
    add_trainers(run_volary, "one")
    client = connect(cluster, "west/one.toml")
    update_id = cluster.call(client.submit_update(*cluster.create_update("west/one"))).update_id
    assert run_volary(f"outcome observer.toml {update_id}").startswith("pending")
    run_volary("consortium revoke admin.toml west/one")
    cluster.call(cluster.commit_versions())
    outcome = json.loads(run_volary(f"outcome admin.toml {update_id} --json"))
    assert (outcome["state"], outcome["reason"], outcome["version"]) == ("rejected", "revoked", 1)


def test_changed_parameters_appear_in_the_next_seal(cluster, run_volary):
    run_volary("consortium set admin.toml -f 1 -S 9")
    assert json.loads(run_volary("consortium show observer.toml --json"))["parameters"]["buffer_size"] == 4
    run_volary("consortium set admin.toml -K 3")
    seal = cluster.call(cluster.commit_versions()).manifest.seal
    assert (seal.buffer_size, seal.max_byzantine_count, seal.max_staleness) == (3, 1, 9)


def test_invalid_changes_name_their_cause_and_change_nothing(cluster, run_volary):
    run_volary("consortium request consortium/admin --output-directory impostor")
    run_volary("consortium request " + " ".join(f"west/t{index}" for index in range(7)))
    Path("west/text.csr").write_text("not a request")
    causes = {
        "add admin.toml --bank west " + " ".join(f"west/t{index}.csr" for index in range(7)): "max_trainers_per_bank",
        "add admin.toml --bank east west/t0.csr": "not of bank east",
        "add admin.toml --bank west west/t0.csr west/t0.csr": "twice",
        "add admin.toml --bank west west/text.csr": "text.csr",
        "add admin.toml --bank west west/t0.key": "must end in .csr",
        "add admin.toml --bank west west/t0.csr --role replica": "needs a url",
        "add admin.toml --bank consortium impostor/admin.csr": "already a member",
        "renew admin.toml --bank west impostor/admin.csr": "not of bank west",
        "renew admin.toml --bank consortium impostor/admin.csr": "has role admin",
        "renew admin.toml --bank west west/t0.csr": "not a member",
        "revoke admin.toml consortium/admin": "role admin",
        "revoke admin.toml nobody": "nobody",
        "revoke observer.toml bank0": "needs role admin",
        "set admin.toml -K 0": "buffer_size",
        "set admin.toml -S -1": "max_staleness",
        "set admin.toml -K 4 -f 2": "twice",
        "set admin.toml --rule median": "--rule",
        "request west/t0": "never overwritten",
        "request west/authority": "reserved",
    }
    for arguments, cause in causes.items():
        with pytest.raises(InputError, match=cause):
            run_volary(f"consortium {arguments}")
    assert json.loads(run_volary("consortium show observer.toml --json"))["number"] == 0
    assert [path.name for path in Path().glob("[wi]*/*") if path.suffix not in (".csr", ".key")] == []


def test_interrupted_renewal_can_be_repeated_and_keeps_the_certificate_in_use(cluster, run_volary, monkeypatch):
    def fail_to_write(*_):
        raise OSError("No space left on device")

    add_trainers(run_volary, "one")
    with open_connection(cluster.urls[0], "west/one.toml") as old_connection:
        with monkeypatch.context() as patch, pytest.raises(InputError):
            patch.setattr(Issuance, "write_files", fail_to_write)
            run_volary("consortium renew admin.toml west/one.csr --bank west")
        run_volary("consortium renew admin.toml west/one.csr --bank west")
        assert is_served(old_connection)
    run_volary("consortium revoke admin.toml west --old-certificates")
    assert json.loads(run_volary("status west/one.toml --json"))["trainer_count"] == 5


def test_concurrent_changes_both_take_effect(cluster):
    async def change_parameter(**change):
        signer, client = (
            Signer(cluster.consortium.credentials[cluster.admin_id]),
            await cluster.connect(cluster.admin_id),
        )
        await change_roster(client, signer, lambda old: replace(old, parameters=replace(old.parameters, **change)))

    async def change_both():
        await asyncio.gather(change_parameter(max_staleness=7), change_parameter(buffer_size=2))

    cluster.call(change_both())
    parameters = cluster.replicas[0].membership.roster.parameters
    assert (parameters.max_staleness, parameters.buffer_size) == (7, 2)


@pytest.mark.parametrize("cluster", [{"replica_count": 3}], indirect=True)
def test_replica_is_replaced_and_revocation_reaches_every_replica(cluster, run_volary):
    add_trainers(run_volary, "one")
    cluster.call(cluster.commit_versions(2))
    cluster.call(cluster.stop_replica(2))
    run_volary("consortium revoke admin.toml store2")
    run_volary("consortium request west/store")
    url, peer_url = cluster.reserve_url(), cluster.reserve_url()
    run_volary(f"consortium add admin.toml west/store.csr --bank west --role replica --url {url} --peer-url {peer_url}")
    config = load_config(Path("west/store.toml"), StoreConfig)
    etcd = replace(config.etcd, binary=find_etcd(), listen_client_url=cluster.reserve_url())
    cluster.configs.append(replace(config, etcd=etcd))
    cluster.call(cluster.start_replicas(3))
    with contextlib.ExitStack() as stack:
        urls = [*cluster.urls[:2], url]
        connections = [stack.enter_context(open_connection(url, "west/one.toml")) for url in urls]
        run_volary("consortium revoke admin.toml west/one")
        for connection in connections:
            assert_closed_by_server(connection)
    cluster.call(cluster.stop_replica(0))
    assert cluster.call(cluster.commit_versions()).head.version == 3
    cluster.call(wait_until(lambda: cluster.replicas[3].publisher.publication.head.version == 3))
    assert json.loads(run_volary("audit west/store.toml --json"))["recomputed_versions"] == [3, 2, 1]


@pytest.mark.parametrize("cluster", [{"replica_count": 3}], indirect=True)
def test_replicas_renew_their_keys_in_a_rolling_restart(cluster, run_volary):
    trainer = cluster.trainer_ids[3]
    client = cluster.call(cluster.connect(trainer))
    with train_in_background(cluster):
        submit_and_wait(cluster, client, trainer, 1)
        for index, member_id in enumerate(cluster.replica_ids):
            cluster.call(client.follow_roster(cluster.call(client.poll_head()).response.roster_hash))
            run_volary(f"consortium request {member_id}")
            run_volary(f"consortium renew admin.toml {member_id}.csr --bank store{index} --role replica")
            cluster.call(cluster.stop_replica(index))
            credentials = load_client_config(Path(f"{member_id}.toml")).credentials
            cluster.configs[index] = replace(cluster.configs[index], credentials=credentials)
            cluster.call(cluster.start_replicas(index))
            run_volary(f"consortium revoke admin.toml {member_id} --old-certificates")
        assert submit_and_wait(cluster, client, trainer, 2).trainer == trainer
    assert json.loads(run_volary("audit aggregator.toml --json"))["roster_count"] == 7


def test_certificate_near_expiry_is_reported(cluster, run_volary, caplog):
    add_trainers(run_volary, "one")
    run_volary("status west/one.toml")
    assert "one.crt" not in caplog.text
    run_volary("consortium renew admin.toml west/one.csr --bank west --validity-days 29")
    run_volary("status west/one.toml")
    assert "one.crt" in caplog.text
