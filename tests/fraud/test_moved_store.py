"""`volary train` restarts with the replicas that its state directory lists."""

import pytest
from msgspec.structs import replace

from tests.fraud.test_commands import cluster, create_config  # noqa: F401
from tests.fraud.test_refused_start import start_and_stop
from tests.trainer.test_removed_replica import move_replica
from volary.client.transport import Transport

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("is_old_replica_running", [False, True])
def test_restart_uses_only_the_current_replica(cluster, monkeypatch, is_old_replica_running):  # noqa: F811
    start_and_stop(config := create_config(cluster, 0, timeout_seconds=20))
    new_url = move_replica(cluster)
    start_and_stop(replace(config, replica_urls=(new_url,)))
    if not is_old_replica_running:
        cluster.call(cluster.stop_replica(0))
    urls, send_request = set(), Transport.send_request

    async def record_url(transport, url, *arguments):
        urls.add(url)
        return await send_request(transport, url, *arguments)

    monkeypatch.setattr(Transport, "send_request", record_url)
    start_and_stop(config)
    assert urls == {new_url}
