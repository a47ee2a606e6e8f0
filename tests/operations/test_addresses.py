"""Generated configurations listen where their URLs point."""

import json
import socket

import numpy as np
import pytest
import safetensors.numpy

from tests.support.trainers import poll_until
from volary.configuration import load_config
from volary.store.config import StoreConfig

pytestmark = pytest.mark.integration


@pytest.fixture
def create_replicas(run_volary, tmp_path):
    def create_consortium(url_pairs):
        safetensors.numpy.save_file({"weight": np.zeros(3)}, "model.safetensors")
        options = ""
        for index, (url, peer_url) in enumerate(url_pairs):
            run_volary(f"consortium request bank{index}/store")
            options += f" --replica bank{index}/store.csr,{url},{peer_url}"
        run_volary(f"consortium create payments --model model.safetensors{options}")
        return [tmp_path / f"bank{index}/store.toml" for index in range(len(url_pairs))]

    return create_consortium


def test_listen_addresses_have_the_family_of_the_urls(create_replicas):
    hosts = ("192.0.2.1", "[2001:db8::1]", "store.example")
    paths = create_replicas([(f"https://{host}:7443", f"https://{host}:2380") for host in hosts])
    configs = [load_config(path, StoreConfig) for path in paths]
    assert [(config.listen_host, config.etcd.listen_peer_url) for config in configs] == [
        ("0.0.0.0", "https://0.0.0.0:2380"),
        ("::", "https://[::]:2380"),
        ("", "https://[::]:2380"),
    ]


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="IPv6 is disabled")
def test_store_runs_on_ipv6_and_status_shows_the_error_of_one_etcd(create_replicas, network, start_store, run_volary):
    paths = create_replicas([[f"https://[::1]:{network.reserve_port()}" for _ in range(2)] for _ in range(3)])
    occupying_socket = network.enter_context(socket.socket())
    occupying_socket.bind(("127.0.0.1", 0))
    ports = (network.reserve_port(), network.reserve_port(), occupying_socket.getsockname()[1])
    for path, port in zip(paths, ports, strict=True):
        client_url = load_config(path, StoreConfig).etcd.listen_client_url
        path.write_text(path.read_text().replace(client_url, f"https://127.0.0.1:{port}"))
        start_store(path)

    def has_expected_status():
        first, second, third = json.loads(run_volary("status bank0/store.toml --json"))["replicas"]
        return first["state"] == second["state"] == "ready" and "already in use" in (third["etcd_error"] or "")

    poll_until(has_expected_status)
    assert "address already in use" in run_volary("status bank0/store.toml")
