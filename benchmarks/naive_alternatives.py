"""Measure the three designs that fail at scale, each beside its replacement. Prints one JSON line per figure.

    python -m benchmarks.naive_alternatives cas|upload|download [--parameter-count N]

cas       One compare-and-swap of the head per update, on 5 etcd members. Each trainer is given a machine of its own
          and a free network: it sleeps for the measured time of one local read, add, hash and fsync of the model.
upload    One dense and one sparse update over a 2 Mbps link, as plain TCP.
download  One version to the 6 trainers of a 2 Mbps bank, as plain TCP: the model or the delta, to each or once.
          A transfer that passes --timeout is projected from its measured rate, and marked so.
"""

import argparse
import asyncio
import contextlib
import json
import random
import socket
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.store_load.setup import create_payloads
from tests.support.cluster import Cluster
from volary.codec.layout import Layout
from volary.codec.sparse import apply_delta, encode_delta
from volary.concurrency import cancel_tasks
from volary.files import write_file_atomically
from volary.protocol.encoding import compute_hash
from volary.store.metadata.interface import RevisionEquals, Transaction
from volary.testbed.network import ShapedNetwork, enter_private_network

UPDATES_PER_SECOND = 40
TRAINER_COUNT = 1200
TRAINERS_PER_BANK = 6
VERSION_SECONDS = 12
DELTA_BYTE_BUDGET = VERSION_SECONDS * 125_000
HEAD_KEY = "naive/head"


def measure_merge_seconds(layout, directory):
    path, [update], durations = directory / "model", create_payloads(layout, [0]), []
    np.zeros(layout.size, np.float32).tofile(path)
    for _ in range(5):
        start = time.perf_counter()
        model = np.fromfile(path, np.float32)
        apply_delta(layout, model, update)
        compute_hash(model.data.cast("B"))
        write_file_atomically(path, model.data.cast("B"))
        durations.append(time.perf_counter() - start)
    return min(durations)


async def measure_cas(layout, directory, duration):
    merge_seconds, latencies, attempt_count, tasks = measure_merge_seconds(layout, directory), [], 0, set()

    async def commit_update(metadata):
        nonlocal attempt_count
        start, backoff = time.monotonic(), merge_seconds
        while True:
            entries = (await metadata.read([HEAD_KEY])).entries
            await asyncio.sleep(merge_seconds)
            attempt_count += 1
            comparison = RevisionEquals(HEAD_KEY, entries[0].revision if entries else 0)
            if await metadata.transact([Transaction([comparison], [(HEAD_KEY, b"next")])]) != [None]:
                return latencies.append(time.monotonic() - start)
            backoff = min(2 * backoff, 10)
            await asyncio.sleep(random.uniform(0, backoff))

    async with Cluster(directory, replica_count=5) as cluster:
        start = due_time = time.monotonic()
        while (due_time := due_time + random.expovariate(UPDATES_PER_SECOND)) < start + duration:
            await asyncio.sleep(due_time - time.monotonic())
            if len(tasks) - len(latencies) < TRAINER_COUNT:
                tasks.add(asyncio.create_task(commit_update(random.choice(cluster.replicas).supervisor.metadata)))
        await cancel_tasks(tasks)
    return {
        "merge_seconds": round(merge_seconds, 4),
        "offered_per_second": UPDATES_PER_SECOND,
        "merged_per_second": round(len(latencies) / duration, 1),
        "attempts_per_commit": round(attempt_count / len(latencies), 1),
        "p99_seconds_of_merged": round(float(np.percentile(latencies, 99)), 2),
        "unmerged_at_end": len(tasks) - len(latencies),
    }


def measure_transfer(network, source, destination, size, connection_count, timeout):
    def send_bytes(connection):
        with connection, contextlib.suppress(ConnectionError):
            connection.sendall(bytes(size))

    def receive_bytes(connection):
        with connection:
            received_size = 0
            while time.monotonic() < start + timeout and (data := connection.recv(2**16)):
                received_size += len(data)
            return received_size

    with network.enter_site(source):
        listener = socket.create_server((network.sites[source].address, 0))
    with listener, network.enter_site(destination):
        receivers = [socket.create_connection(listener.getsockname()) for _ in range(connection_count)]
        start = time.monotonic()
        for _ in receivers:
            threading.Thread(target=send_bytes, args=[listener.accept()[0]], daemon=True).start()
    with ThreadPoolExecutor(connection_count) as executor:
        share = sum(executor.map(receive_bytes, receivers)) / (size * connection_count)
    seconds = (time.monotonic() - start) / share
    return {
        "link_bytes": size * connection_count,
        "seconds": round(seconds, 1),
        "versions_elapsed": round(seconds / VERSION_SECONDS, 1),
        "is_projected": share < 1,
    }


def measure_link(layout, experiment, timeout):
    model_size = 4 * layout.size
    if experiment == "upload":
        route, cases = (
            ("bank", "store"),
            {"sparse": (len(create_payloads(layout, [0])[0]), 1), "dense": (model_size, 1)},
        )
    else:
        values = np.random.default_rng(0).standard_normal(layout.size, np.float32)
        delta_size = len(encode_delta(layout, values, DELTA_BYTE_BUDGET))
        route = ("store", "bank")
        cases = {
            "delta_through_relay": (delta_size, 1),
            "delta_to_each": (delta_size, TRAINERS_PER_BANK),
            "model_through_relay": (model_size, 1),
            "model_to_each": (model_size, TRAINERS_PER_BANK),
        }
    with ShapedNetwork({"store": 1000, "bank": 2}) as network:
        for name, case in cases.items():
            yield {"case": name, **measure_transfer(network, *route, *case, timeout)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("experiment", choices=["cas", "upload", "download"])
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--timeout", type=float, default=60, help="seconds of each measurement")
    options = parser.parse_args()
    layout = Layout((("model", (options.parameter_count,)),))
    if options.experiment == "cas":
        with tempfile.TemporaryDirectory() as directory:
            print(json.dumps(asyncio.run(measure_cas(layout, Path(directory), options.timeout))))
    else:
        enter_private_network()
        for result in measure_link(layout, options.experiment, options.timeout):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
