"""Throughput, failover time and fault tolerance of the supervised etcd cluster, on loopback.

    python -m benchmarks.metadata load --key-count 10000 --seconds 60
    python -m benchmarks.metadata failover --round-trip-ms 80
    python -m benchmarks.metadata faults --replica-count 5 --fault-count 100 --seed 1

All supervisors and the client share this process. The etcd on PATH takes precedence over `.tools/bin/etcd`.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from tests.support.etcd import DelayProxies, EtcdCluster
from volary.concurrency import Batcher, cancel_tasks
from volary.protocol.errors import UnavailableError
from volary.store.metadata.interface import MAX_BATCH_SIZE, RevisionEquals, Transaction
from volary.store.supervisor import initialize_member
from volary.store.supervisor.settings import SupervisorSettings

VALUE = bytes(300)
FAULT_KINDS = ("kill", "kill_etcd", "pause", "wipe", "wipe_and_init", "old_disk", "corrupt_log", "power_loss")


def summarize(values, scale=1):
    percentiles = np.percentile(values, [0, 50, 99, 100]) * scale
    return dict(zip(("min", "p50", "p99", "max"), percentiles.round(2).tolist(), strict=True))


async def measure_load(cluster, arguments):
    """Overwrite `key_count` keys at `rate` per second at one replica, while every replica polls ten times a second."""
    replicas = list(cluster)
    keys = [f"inbox/{index}" for index in range(arguments.key_count)]
    batcher = Batcher(replicas[0].supervisor.metadata.transact, concurrency=2, max_batch_size=MAX_BATCH_SIZE)
    write_latencies, read_latencies, sizes = [], [], []

    async def write_key(key):
        start_time = time.perf_counter()
        assert await batcher.enqueue(Transaction([RevisionEquals("head", 0)], [(key, VALUE)]))
        write_latencies.append(time.perf_counter() - start_time)

    async def poll_changes(metadata):
        revision = (await metadata.read([])).revision
        while True:
            start_time = time.perf_counter()
            revision = (await metadata.read(["inbox/", "head"], after_revision=revision)).revision
            read_latencies.append(time.perf_counter() - start_time)
            await asyncio.sleep(0.1 - read_latencies[-1])

    start_time = time.perf_counter()
    await asyncio.gather(*map(write_key, keys))
    peak_rate = len(keys) / (time.perf_counter() - start_time)
    write_latencies.clear()
    processes = [psutil.Process(), *(psutil.Process(replica.supervisor.pid) for replica in replicas)]
    for process in processes:
        process.cpu_percent()
    pollers = [asyncio.create_task(poll_changes(replica.supervisor.metadata)) for replica in replicas]
    start_time = time.perf_counter()
    async with asyncio.TaskGroup() as group:
        for index in range(arguments.rate * arguments.seconds):
            await asyncio.sleep(start_time + index / arguments.rate - time.perf_counter())
            group.create_task(write_key(keys[index % len(keys)]))
            if (index + 1) % (arguments.rate * arguments.seconds // 6) == 0:
                paths = [path for path in replicas[0].directory.rglob("*") if path.is_file()]
                database_size = (replicas[0].directory / "member/snap/db").stat().st_size
                total_size = sum(path.stat().st_size for path in paths)
                sizes.append([size >> 20 for size in (database_size, total_size, processes[1].memory_info().rss)])
    elapsed_seconds = time.perf_counter() - start_time
    assert not any(poller.done() for poller in pollers)
    await cancel_tasks(pollers)
    return {
        "peak_keys_per_second": round(peak_rate),
        "keys_per_second": round(len(write_latencies) / elapsed_seconds),
        "write_ms": summarize(write_latencies, 1000),
        "read_ms": summarize(read_latencies, 1000),
        "cores_python_then_each_etcd": [round(process.cpu_percent() / 100, 2) for process in processes],
        "database_directory_rss_mib": sizes,
    }


async def measure_failover(cluster, arguments):
    """Time from a leader's failure to the next write at a follower, and from a wiped start to the next write."""
    durations = {"SIGKILL": [], "SIGSTOP": [], "rejoin": []}
    for _, fault in itertools.product(range(arguments.fault_count), (signal.SIGKILL, signal.SIGSTOP)):
        await asyncio.sleep(2)
        leader = await cluster.find_leader()
        follower = next(replica for replica in cluster if replica is not leader)
        start_time = time.perf_counter()
        os.kill(leader.supervisor.pid, fault)
        if fault == signal.SIGKILL:
            await leader.kill()
        await follower.put("key")
        durations[fault.name].append(time.perf_counter() - start_time)
        await leader.kill()
        leader.wipe()
        start_time = time.perf_counter()
        leader.start()
        await leader.put("key")
        durations["rejoin"].append(time.perf_counter() - start_time)
    return {f"{name}_seconds": summarize(values) for name, values in durations.items()}


async def inject_fault(replica, kind, rng):
    """Apply one fault, interrupt the recovery at a random time in a third of the cases, and wait for its end."""
    if kind in ("kill_etcd", "pause"):
        process = psutil.Process(replica.supervisor.pid)
        process.send_signal(signal.SIGKILL if kind == "kill_etcd" else signal.SIGSTOP)
        await asyncio.sleep(rng.uniform(0, 3))
        if kind == "pause":
            process.resume()
    else:
        if kind == "old_disk":
            await replica.kill()
            backup = await asyncio.to_thread(replica.copy_directory)
            replica.start()
            await replica.put("progress")
        await replica.kill()
        if kind == "old_disk":
            replica.restore_directory(backup)
        elif kind == "corrupt_log":
            with max(replica.directory.glob("member/wal/*.wal")).open("r+b") as file:
                file.seek(rng.randrange(100, 500))
                file.write(bytes(4096) if rng.random() < 0.5 else rng.randbytes(8))
        elif kind.startswith("wipe"):
            shutil.rmtree(replica.directory)
        if kind == "wipe_and_init":
            initialize_member(replica.config)
        await asyncio.sleep(rng.uniform(0, 1))
        replica.start()
    if rng.random() < 1 / 3:
        await asyncio.sleep(rng.uniform(0, 1.5))
        await replica.kill()
        replica.start()
    await replica.read_keys("absent")


async def check_faults(cluster, arguments):
    """Write unique keys at every replica while a minority at a time fails, then require every acknowledged key."""
    rng = random.Random(arguments.seed)
    replicas = list(cluster)
    acknowledged_keys, acknowledgement_times = set(), []

    async def write_keys(replica):
        for index in itertools.count():
            key = f"key/{replica.member_id}/{index}"
            with contextlib.suppress(UnavailableError):
                await replica.put(key, timeout=0)
                acknowledged_keys.add(key)
                acknowledgement_times.append(time.perf_counter())
            await asyncio.sleep(0.02)

    writers = [asyncio.create_task(write_keys(replica)) for replica in replicas]
    fault_count = 0
    while fault_count < arguments.fault_count:
        victims = rng.sample(replicas, rng.randint(1, len(replicas) // 2))
        kinds = rng.choices(FAULT_KINDS, k=len(victims))
        if "power_loss" in kinds:
            victims, kinds = replicas, ["power_loss"] * len(replicas)
        await asyncio.gather(*map(inject_fault, victims, kinds, (random.Random(rng.random()) for _ in victims)))
        fault_count += 1 if "power_loss" in kinds else len(victims)
        await cluster.wait_until_voters()
    assert not any(writer.done() for writer in writers)
    await cancel_tasks(writers)
    lost_counts = [len(acknowledged_keys - await replica.read_keys("key/")) for replica in replicas]
    assert not any(lost_counts), f"acknowledged keys absent at each replica: {lost_counts}"
    return {
        "fault_count": fault_count,
        "acknowledged_count": len(acknowledged_keys),
        "max_gap_seconds": round(np.diff(acknowledgement_times).max(), 2),
    }


BENCHMARKS = {"load": measure_load, "failover": measure_failover, "faults": check_faults}


async def run_benchmark(arguments, directory):
    async with DelayProxies(arguments.round_trip_ms / 1000) as proxies:
        add_proxy = proxies.add_proxy if arguments.round_trip_ms else None
        async with EtcdCluster(directory, arguments.replica_count, SupervisorSettings(), add_proxy) as cluster:
            await cluster.start()
            return await BENCHMARKS[arguments.benchmark](cluster, arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("benchmark", choices=BENCHMARKS)
    defaults = {"replica-count": 3, "round-trip-ms": 0, "key-count": 10_000, "rate": 1000, "seconds": 30}
    for name, default in (defaults | {"fault-count": 8, "seed": 0}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(uvloop.run(run_benchmark(parser.parse_args(), Path(directory)))))


if __name__ == "__main__":
    main()
