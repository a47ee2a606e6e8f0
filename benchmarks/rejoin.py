"""Time the rejoin of a wiped replica to a store with a long synthetic chain, and measure its disk and memory use.

    python -m benchmarks.rejoin DIRECTORY --version-count 20000 --update-count 480 --replica-mbps 1000

Each of the 3 replicas has its own network namespace. Deltas are empty, so the figures cover what is kept forever.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import shutil
import time
from pathlib import Path

from benchmarks.store_load.local import FIRST_PORT, kill_replica, start_replica
from benchmarks.store_load.setup import OBSERVER_ID, Run, get_trainer_id, prepare_run
from volary.aggregation.state import HISTORY_TYPE
from volary.client.store_client import StoreClient
from volary.configuration import load_config
from volary.identity.genesis import read_genesis_directory, read_initial_roster
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, MergedUpdate, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.config import StoreConfig
from volary.store.ledger.view import HEAD_KEY, SEAL_KEY, LedgerHead, encode_versioned
from volary.store.metadata.etcd import EtcdMetadataStore
from volary.store.metadata.gateway import EtcdGateway
from volary.store.metadata.interface import Transaction
from volary.testbed.network import ShapedNetwork, enter_private_network

REPLICA_COUNT = 3
TRAINER_COUNT = 1200
BLOBS_PER_PACK = 256


def generate_chain_blobs(genesis_directory, options):
    """Yield the record and the manifest of each version after version 0."""
    genesis_hash = compute_hash(encode_object(read_genesis_directory(genesis_directory).genesis))
    roster_hash = compute_hash(encode_object(read_initial_roster(genesis_directory)))
    manifest = encode_object(Manifest(0, None, genesis_hash, compute_hash(encode_object(VersionRecord()))))
    rng, trainers = random.Random(0), list(map(get_trainer_id, range(options.update_count)))
    for version in range(1, options.version_count + 1):
        merged = [MergedUpdate(rng.randbytes(32).hex(), trainer, version - 1, rng.random()) for trainer in trainers]
        salt, scales = rng.randbytes(32).hex(), tuple(rng.random() for _ in merged)
        record = encode_object(VersionRecord(tuple(merged), (), rng.randbytes(options.rule_state_bytes), salt, scales))
        seal = Seal(version, 0, rng.randbytes(32), 0, roster_hash, len(trainers), 0, 128, "default", 0, time.time())
        hashes = (compute_hash(manifest), genesis_hash, compute_hash(record))
        manifest = encode_object(Manifest(version, *hashes, seal, compute_hash(b"")))
        yield from (record, manifest)


def write_chain(configs, options):
    """Return the last manifest."""
    directory = BlobDirectory(configs[0].data_directory / "blobs")
    directory.write_blobs([Blob(BlobKind.DELTA, compute_hash(b""), memoryview(b""))])
    blobs = generate_chain_blobs(configs[0].genesis_directory, options)
    with contextlib.closing(directory.packs):
        while batch := list(itertools.islice(blobs, BLOBS_PER_PACK)):
            directory.packs.write_pack(batch)
            manifest = batch[-1]
    for config in configs[1:]:
        shutil.copytree(directory.root, config.data_directory / "blobs", copy_function=os.link)
    return manifest


async def move_head(config, manifest):
    seal, gateway = (
        decode_object(manifest, Manifest).seal,
        EtcdGateway(config.etcd.listen_client_url, config.credentials),
    )
    head = LedgerHead(seal.version, compute_hash(manifest), seal.cut)
    gateway.open()
    puts = [(HEAD_KEY, encode_versioned(head)), (SEAL_KEY, encode_versioned(seal))]
    await EtcdMetadataStore(gateway).transact([Transaction([], puts)])
    await gateway.close()


async def wait_until_ready(run, index, version):
    async with StoreClient(run.get_client_config(OBSERVER_ID, [run.urls[index]]), timeout=0) as client:
        while True:
            with contextlib.suppress(UnavailableError):
                health = (await client.get_status()).replicas[index]
                is_current = health.inventory and health.inventory.oldest_version >= version // 2
                if health.state == "ready" and is_current:
                    return
            await asyncio.sleep(0.1)


def measure_directory(directory, pattern):
    return sum(path.stat().st_blocks * 512 for path in directory.glob(pattern))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--version-count", type=int, default=20_000)
    parser.add_argument("--update-count", type=int, default=480, help="per version")
    parser.add_argument("--rule-state-bytes", type=int, default=TRAINER_COUNT * HISTORY_TYPE.itemsize)
    parser.add_argument("--replica-mbps", type=float, default=1000)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    enter_private_network()
    directory = options.directory
    link_rates = {f"store{index}": options.replica_mbps for index in range(REPLICA_COUNT)}
    with ShapedNetwork(link_rates) as network, contextlib.ExitStack() as stack:
        sites = list(network.sites.values())
        prepare_run(directory, [site.address for site in sites], FIRST_PORT, 100_000, 8)
        configs = [load_config(directory / f"replica{index}.toml", StoreConfig) for index in range(REPLICA_COUNT)]
        run, data_directory = Run(directory), configs[0].data_directory
        manifest = write_chain(configs, options)
        replicas = [
            stack.enter_context(start_replica(site, directory, index, None)) for index, site in enumerate(sites)
        ]
        asyncio.run(wait_until_ready(run, 0, 0))
        with network.enter_site("store0"):
            asyncio.run(move_head(configs[0], manifest))
        for index in range(REPLICA_COUNT):
            asyncio.run(wait_until_ready(run, index, options.version_count))
        for _ in range(options.repeat_count):
            kill_replica(replicas[0])
            replicas[0].wait()
            shutil.rmtree(data_directory)
            start_time = time.monotonic()
            replicas[0] = stack.enter_context(start_replica(sites[0], directory, 0, None))
            asyncio.run(wait_until_ready(run, 0, options.version_count))
            result = {
                "rejoin_seconds": round(time.monotonic() - start_time, 1),
                "chain_bytes": (chain_size := measure_directory(data_directory, "blobs/packs/*")),
                "transfer_seconds": round(8 * chain_size / (1e6 * options.replica_mbps), 1),
                "index_bytes": measure_directory(data_directory, "index.sqlite"),
                "resident_bytes": replicas[0].memory_info().rss,
            }
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
