"""One bank of real SDK processes on a shaped link, while a version with a full-size delta commits every 12 s.

    python -m benchmarks.sdk_slow_bank steady   # the trainers hold version 0, and all submit at the same moments
    python -m benchmarks.sdk_slow_bank join     # the trainers hold nothing, and start just before a new snapshot
    python -m benchmarks.sdk_slow_bank starve   # instead, these are exactly the K trainers, with 15-minute periods

The store is one replica. Other banks are stood in for by random updates on an unshaped link.
"""

import argparse
import asyncio
import contextlib
import ipaddress
import json
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

import volary
from tests.support.cluster import Cluster, wait_until
from volary.client import relay
from volary.protocol.encoding import compute_hash
from volary.protocol.roster import Parameters
from volary.protocol.update import UpdateHeader
from volary.testbed.network import ShapedNetwork, enter_private_network
from volary.trainer.config import RelayConfig

VERSION_SECONDS = 12
BUFFER_SIZE = 7


def create_tensors(parameter_count, seed=0):
    return {"weight": np.random.default_rng(seed).standard_normal(parameter_count, np.float32)}


def run_trainer(config, arguments, events, start_delay):
    def record_event(fields):
        events.put({"trainer": config.state_directory.name, "time": time.time(), **msgspec.to_builtins(fields)})

    if arguments.no_lease:
        relay.Relay.reserve_uplink = lambda *_: contextlib.nullcontext()
    parameters = create_tensors(arguments.parameter_count, seed=int(arguments.mode == "join"))
    rng = np.random.default_rng()
    time.sleep(start_delay)
    with volary.Trainer(config, parameters, record_event) as trainer:
        record_event({"event": "joined", "version": trainer.synchronize()})
        while True:
            if arguments.mode == "starve":
                trainer.wait_for_signal(900)
            else:
                time.sleep(-time.time() % arguments.work_period)
            parameters["weight"][::16] += 0.01 * rng.standard_normal(len(parameters["weight"][::16]), np.float32)
            trainer.submit()


class OtherBanks:
    def __init__(self, cluster, clients):
        self._cluster = cluster
        self._clients = clients
        self._payloads = {member_id: cluster.create_update(member_id)[1] for member_id in clients}
        self.commit_times = {}
        self.delta_sizes = {}

    async def commit_version(self):
        version = len(self.commit_times)
        for member_id, client in self._clients.items():
            sequence = (await client.poll_head()).response.last_sequence + 1
            payload = self._payloads[member_id]
            with contextlib.suppress(volary.RefusalError):
                await client.submit_update(UpdateHeader(member_id, sequence, version, compute_hash(payload)), payload)
        head = await client.poll_head(version, timeout=60)
        self.commit_times[version + 1], self.delta_sizes[version + 1] = time.time(), head.manifest.delta_size

    async def commit_periodically(self, count):
        for _ in range(count):
            await asyncio.sleep(-time.time() % VERSION_SECONDS)
            await self.commit_version()


def start_trainers(cluster, network, arguments, events, stack):
    gateway = ipaddress.ip_address(network.sites["bank"].address) - 1
    relay_urls = tuple(f"https://127.0.0.1:{7500 + index}" for index in range(arguments.trainer_count))
    for index, relay_url in enumerate(relay_urls):
        config = volary.TrainerConfig(
            credentials=cluster.consortium.credentials[f"slow/trainer{index}"],
            replica_urls=(cluster.urls[0].replace("127.0.0.1", str(gateway)),),
            state_directory=cluster.directory / f"trainer{index}",
            relay=None if arguments.no_relay else RelayConfig(url=relay_url, peer_urls=relay_urls),
        )
        trainer_arguments = (config, arguments, events, index * arguments.start_interval)
        process = multiprocessing.get_context("spawn").Process(target=run_trainer, args=trainer_arguments)
        with network.enter_site("bank"):
            process.start()
        stack.callback(process.join)
        stack.callback(process.kill)


def summarize_values(values):
    percentiles = np.percentile(values, [50, 99, 100]).round(1).tolist() if values else []
    return {"count": len(values), **dict(zip(["p50", "p99", "max"], percentiles, strict=False))}


def summarize_events(events, other_banks, start_time):
    def select_events(name):
        return [event for event in events if event["event"] == name]

    commit_times = other_banks.commit_times
    submit_times = {event["update_id"]: event["time"] for event in select_events("submit")}
    applied = [event for event in select_events("applied") if event["version"] in commit_times]
    delays = [event["time"] - commit_times[event["version"]] for event in applied]
    current_times = [event["time"] for event, delay in zip(applied, delays, strict=True) if delay < 20]
    return {
        "seconds_to_first_synchronize": summarize_values([e["time"] - start_time for e in select_events("joined")]),
        "seconds_to_catch_up": round(min(current_times) - start_time, 1) if current_times else None,
        "commit_to_applied_seconds": summarize_values(delays),
        "submit_to_ack_seconds": summarize_values(
            [event["time"] - submit_times[event["update_id"]] for event in select_events("ack")]
        ),
        "refusals": [event["reason"] for event in select_events("refusal")],
        "head_version": len(commit_times),
        "last_applied_version": max((event["version"] for event in applied), default=0),
        "median_delta_bytes": int(np.median(list(other_banks.delta_sizes.values()))),
    }


async def measure_commit_gaps(client, version_count):
    """The first gap, which includes the start of the processes, is left out."""
    commit_times = []
    while len(commit_times) <= version_count:
        if (await client.poll_head(len(commit_times), timeout=30)).head.version > len(commit_times):
            commit_times.append(time.time())
    return {"commit_gap_seconds": summarize_values(np.diff(commit_times).tolist())}


async def run_benchmark(arguments, network, directory):
    other_ids = [f"bank{index}/trainer" for index in range(BUFFER_SIZE)]
    buffer_size = arguments.trainer_count if arguments.mode == "starve" else BUFFER_SIZE
    cluster = Cluster(
        directory,
        trainer_ids=[*other_ids, *(f"slow/trainer{index}" for index in range(arguments.trainer_count))],
        parameters=Parameters(buffer_size=buffer_size, max_byzantine_count=0, rule="mean"),
        tensors=create_tensors(arguments.parameter_count),
    )
    cluster.configs = [msgspec.structs.replace(config, listen_host="0.0.0.0") for config in cluster.configs]
    queue, events = multiprocessing.get_context("spawn").Queue(), []
    async with cluster:
        other_banks = OtherBanks(cluster, {member_id: await cluster.connect(member_id) for member_id in other_ids})
        if arguments.mode == "join":
            snapshot_interval = cluster.configs[0].retention.snapshot_interval
            for _ in range(snapshot_interval):
                await other_banks.commit_version()
            await other_banks.commit_periodically(snapshot_interval - 1)
        start_time = time.time()
        start_trainers(cluster, network, arguments, queue, cluster)
        if arguments.mode == "starve":
            client = await cluster.connect(cluster.admin_id)
            print(json.dumps(await measure_commit_gaps(client, arguments.version_count or 10)))
            return
        if arguments.mode == "steady":
            await wait_until(lambda: queue.qsize() >= 3 * arguments.trainer_count)
        for _ in range(arguments.version_count or (300 if arguments.mode == "join" else 25)):
            await other_banks.commit_periodically(1)
            events += [queue.get() for _ in range(queue.qsize())]
            summary = summarize_events(events, other_banks, start_time)
            progress = {name: summary[name] for name in ("head_version", "last_applied_version")}
            print(json.dumps({"seconds": round(time.time() - start_time), **progress}), file=sys.stderr)
            if arguments.mode == "join" and summary["seconds_to_catch_up"]:
                break
        traffic = network.read_traffic()["bank"]
        print(json.dumps(summary | {"sent_bytes": traffic.sent_bytes, "received_bytes": traffic.received_bytes}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["steady", "join", "starve"])
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--trainer-count", type=int, default=6)
    parser.add_argument("--link-mbps", type=float, default=2)
    parser.add_argument("--work-period", type=float, default=55, help="seconds between the trainers' submits")
    parser.add_argument("--start-interval", type=float, default=0, help="seconds between the trainers' starts")
    parser.add_argument("--version-count", type=int)
    parser.add_argument("--no-relay", action="store_true")
    parser.add_argument("--no-lease", action="store_true")
    arguments = parser.parse_args()
    enter_private_network()
    with ShapedNetwork({"bank": arguments.link_mbps}) as network, tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(arguments, network, Path(directory)))


if __name__ == "__main__":
    main()
