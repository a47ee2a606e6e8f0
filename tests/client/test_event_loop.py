import asyncio
import contextlib

from tests.support.cluster import run_cluster
from volary.event_loop import create_event_loop
from volary.identity.roster import parse_url
from volary.identity.tls import create_client_context


def test_connection_that_is_cancelled_as_its_handshake_ends_logs_nothing(tmp_path, caplog):
    async def cancel_connection(cluster):
        class CancellingProtocol(asyncio.Protocol):
            def connection_made(self, transport):
                task.cancel()

        context = create_client_context(cluster.consortium.credentials[cluster.admin_id])
        loop = asyncio.get_running_loop()
        task = loop.create_task(loop.create_connection(CancellingProtocol, *parse_url(cluster.urls[0]), ssl=context))
        with contextlib.suppress(asyncio.CancelledError):
            await task
        await asyncio.sleep(0.01)

    with run_cluster(tmp_path) as cluster, asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(cancel_connection(cluster))
    assert "Fatal error" not in caplog.text
