"""Failover delay and CPU time per request of the store client, with its default timeouts.

    python -m benchmarks.sdk_client

Two TCP proxies in front of one replica stand in for two replicas. A paused proxy accepts connections and forwards
nothing, as a stopped process does.
"""

import json
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from tests.support.cluster import run_cluster
from tests.support.proxy import Proxy
from tests.support.trainers import SINGLE_UPDATE
from volary.client.store_client import POLL_SECONDS, StoreClient
from volary.configuration import ClientConfig

REPEAT_COUNT = 3
REQUEST_COUNT = 2000


async def measure_failover(cluster, fault, poll_seconds):
    """Return the duration of a poll that begins as the preferred replica fails; 0 stands for any other request."""
    async with Proxy(cluster.urls[0]) as first, Proxy(cluster.urls[0]) as second:
        credentials = cluster.consortium.credentials[cluster.admin_id]
        async with StoreClient(ClientConfig(credentials=credentials, replica_urls=(first.url, second.url))) as client:
            await client.poll_head()
            proxy = first if first.connection_count else second
            if fault == "kill":
                await proxy.kill()
            proxy.is_paused = True
            start_time = time.monotonic()
            await client.poll_head(timeout=poll_seconds)
            return round(time.monotonic() - start_time, 2)


async def measure_cpu_microseconds(send_request):
    start_time = time.thread_time()
    for _ in range(REQUEST_COUNT):
        await send_request()
    return round((time.thread_time() - start_time) / REQUEST_COUNT * 1e6)


async def run_benchmark(cluster):
    results = {}
    for fault, poll_seconds in [("kill", 0), ("pause", 0), ("pause", 2), ("pause", POLL_SECONDS)]:
        delays = [await measure_failover(cluster, fault, poll_seconds) for _ in range(REPEAT_COUNT)]
        results[f"{fault}_with_poll_timeout_{poll_seconds:g}_seconds"] = delays
    async with StoreClient(cluster.get_client_config(cluster.trainer_ids[0])) as client:
        update = cluster.create_update(cluster.trainer_ids[0])
        results["poll_cpu_microseconds"] = await measure_cpu_microseconds(client.poll_head)
        results["submit_cpu_microseconds"] = await measure_cpu_microseconds(lambda: client.submit_update(*update))
    print(json.dumps(results))


def main():
    options = {"tensors": {"weight": np.ones(1_000_000, np.float32)}, "bank_submits_per_second": 10**6}
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), parameters=SINGLE_UPDATE, **options) as cluster,
    ):
        uvloop.run(run_benchmark(cluster))


if __name__ == "__main__":
    main()
