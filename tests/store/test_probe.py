"""`volary store probe` tells a replica that waits for its peers from one that does not answer."""

import asyncio

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.support.cluster import Cluster, wait_until
from volary.cli.main import create_app
from volary.configuration import save_config
from volary.protocol.errors import UnavailableError

pytestmark = pytest.mark.integration


async def run_probe(cluster, *options, **changes):
    save_config(path := cluster.directory / "probe.toml", replace(cluster.configs[0], **changes))
    arguments = ["store", "probe", str(path), "--timeout", "60", *options]
    result = await asyncio.to_thread(CliRunner().invoke, create_app("store"), arguments, catch_exceptions=False)
    return result.exit_code, result.stdout.split(":")[0].strip()


async def test_replica_that_waits_for_its_peers_is_alive_but_not_ready(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await asyncio.gather(*map(cluster.stop_replica, range(3)))
        with pytest.raises(UnavailableError, match="does not answer"):
            await run_probe(cluster)
        await cluster.start_replicas(0, wait=False)
        await wait_until(lambda: cluster.replicas.get(0))
        assert await run_probe(cluster) == (0, "starting")
        assert await run_probe(cluster, "--ready") == (1, "starting")


@pytest.mark.parametrize("listen_host", ["127.0.0.1", "0.0.0.0", ""])
async def test_serving_replica_is_ready(tmp_path, listen_host):
    async with Cluster(tmp_path) as cluster:
        await wait_until(lambda: cluster.replicas[0].get_health().state == "ready")
        assert await run_probe(cluster, "--ready", listen_host=listen_host) == (0, "ready")


async def test_replica_whose_roster_lacks_its_certificate_is_alive_but_not_ready(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        monkeypatch.setattr(cluster.replicas[0].membership, "has_certificate", lambda *_: False)
        assert await run_probe(cluster) == (0, "starting")
        assert await run_probe(cluster, "--ready") == (1, "starting")
