"""Upgrade a consortium of an earlier release under load, and check its versions, updates and model quality.

    python -m benchmarks.upgrade OLD_CHECKOUT DIRECTORY

OLD_CHECKOUT is a clone of release 0.8.0 after `make install`. It creates 3 replicas, the storage nodes, an aggregator
and the trainers, in a private network namespace. They are upgraded one at a time, role by role in `--order`, and
the trainers in two halves. Every mixed pair of replicas must commit without the third.
Finally one replica is wiped, and the model is rolled back to a pin of the earlier release.
The exit status is 1 if data changed or is missing, a version is unverified, commits stopped for 60 s, or AUPRC fell by
over 2 points.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import shutil
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import safetensors.numpy
from msgspec.structs import replace

from volary.client.download import download_version
from volary.configuration import ClientConfig, load_config, save_config
from volary.fraud.training.node import TrainConfig
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.store.config import StoreConfig
from volary.testbed.checking.checker import MAX_COMMIT_GAP_SECONDS
from volary.testbed.faults.exports import LocalBlobClient
from volary.testbed.network import enter_private_network, run_batch
from volary.testbed.synthetic import create_generator

NEW_CHECKOUT = Path(__file__).resolve().parents[1]
ADMIN_CONFIG = "payments/admin.toml"
REPLICA_URLS = {f"host-{index}/store": f"https://127.0.0.1:{7443 + index}" for index in range(3)}
AGGREGATOR_ID = "verifier/aggregator"
COMMANDS = {"aggregator": ["aggregate"], "storage": ["storage", "run"], "store": ["store", "run"], "trainer": ["train"]}
"""By the prefix of a member's name, in the order of an upgrade."""
TRAINERS_PER_BANK = 4
MAX_AUPRC_LOSS = 0.02
SAMPLE_SECONDS = 3.0
WINDOW_SIZE = 5
"""Samples per mean AUPRC, since single versions are noisy."""


def get_environment(checkout):
    return os.environ | {"PATH": f"{checkout}/.venv/bin:{checkout}/.tools/bin:{os.environ['PATH']}"}


def run_command(checkout, *arguments, exit_codes=(0,)):
    command = ["volary", *map(str, arguments)]
    result = subprocess.run(command, env=get_environment(checkout), capture_output=True, text=True)
    if result.returncode not in exit_codes:
        raise RuntimeError(f"`{' '.join(command)}` of {checkout} failed: {result.stdout}{result.stderr}")
    return result.stdout


def get_role(member_id):
    return next(role for role in COMMANDS if member_id.partition("/")[2].startswith(role))


class Nodes:
    def __init__(self):
        self._processes = {}

    def stop_node(self, member_id):
        self.check_running()
        if process := self._processes.pop(member_id, None):
            process.terminate()
            process.wait(60)

    def restart_node(self, checkout, member_id, is_wiped=False):
        self.stop_node(member_id)
        if is_wiped:
            shutil.rmtree(load_config(Path(f"{member_id}.toml"), StoreConfig).data_directory)
        command = ["volary", *COMMANDS[get_role(member_id)], f"{member_id}.toml"]
        with Path(f"{member_id}.log").open("ab") as log:
            self._processes[member_id] = subprocess.Popen(command, env=get_environment(checkout), stderr=log)

    def check_running(self):
        if member_ids := [name for name, process in self._processes.items() if process.poll() is not None]:
            raise RuntimeError(f"{member_ids} exited")

    def close(self):
        for process in self._processes.values():
            process.kill()
            process.wait()


def wait_until_ready(checkout):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        time.sleep(2)
        status = json.loads(run_command(checkout, "status", ADMIN_CONFIG, "--json", "--timeout", 120))
        servers = [*status["replicas"], *(status.get("storage") or {}).get("nodes", ())]
        if len(servers) >= len(REPLICA_URLS) and {server["state"] for server in servers} == {"ready"}:
            return status["head"]["version"]
    raise RuntimeError(f"not all servers are ready after 120 s: {servers}")


def create_store(nodes, options, generator, *create_arguments):
    save_config(Path("schema.toml"), generator.schema)
    run_command(options.old_checkout, "consortium", "request", *REPLICA_URLS)
    arguments = ["--schema", "schema.toml", "--parameter-count", options.parameter_count, *create_arguments]
    for index, (member_id, url) in enumerate(REPLICA_URLS.items()):
        arguments += ["--replica", f"{member_id}.csr,{url},https://127.0.0.1:{7480 + 2 * index}"]
    run_command(options.old_checkout, "consortium", "create", "payments", *arguments)
    for member_id in REPLICA_URLS:
        with Path(f"{member_id}.toml").open("a") as file:
            file.write("\n[retention]\ndelta_versions = 64\n")
        run_command(options.old_checkout, "store", "init", f"{member_id}.toml")
        nodes.restart_node(options.old_checkout, member_id)
    wait_until_ready(options.old_checkout)


def add_member(options, member_id, *arguments):
    run_command(options.old_checkout, "consortium", "request", member_id)
    arguments = ["--bank", member_id.partition("/")[0], f"{member_id}.csr", "--role", get_role(member_id), *arguments]
    run_command(options.old_checkout, "consortium", "add", ADMIN_CONFIG, *arguments)
    return member_id


def add_bank(options, generator, bank_index):
    """Return the IDs of its trainers, whose work periods are 1 to 4 times `--work-period-seconds`."""
    bank = f"bank-{bank_index}"
    member_ids = [f"{bank}/trainer-{index}" for index in range(TRAINERS_PER_BANK)]
    run_command(options.old_checkout, "consortium", "request", *member_ids)
    requests = [f"{member_id}.csr" for member_id in member_ids]
    run_command(options.old_checkout, "consortium", "add", ADMIN_CONFIG, "--bank", bank, *requests)
    for index, member_id in enumerate(member_ids):
        pq.write_table(pa.table(generator.generate_trainer_columns(bank_index, index)[0]), f"{member_id}.parquet")
        with Path(f"{member_id}.toml").open("a") as file:
            file.write(f'\n[data]\npath = "trainer-{index}.parquet"\n')
            file.write(f"\n[schedule]\nwork_period_seconds = {(index + 1) * options.work_period_seconds}\n")
    return member_ids


def sample_auprc(checkout, stopped):
    """Return (Unix time, AUPRC of the head) pairs."""
    samples = []
    while not stopped.wait(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS):
        run_command(checkout, "export", ADMIN_CONFIG, "head.safetensors", "--timeout", MAX_COMMIT_GAP_SECONDS)
        sample_time = time.time()
        metrics = json.loads(run_command(checkout, "evaluate", "head.safetensors", "test.parquet", "--json"))
        samples.append((sample_time, metrics["auprc"]))
        print(f"AUPRC {metrics['auprc']:.3f}", file=sys.stderr)
    return samples


def pin_head(checkout):
    version = wait_until_ready(checkout)
    run_command(checkout, "pin", ADMIN_CONFIG, version)
    run_command(checkout, "export", ADMIN_CONFIG, f"{version}.safetensors", "--version", version)
    return version


async def verify_replica(member_id, pins):
    """Compare the pins on one replica's own disk with their earlier exports, and return its chain's seal times."""
    credentials = load_config(Path(f"{member_id}.toml"), StoreConfig).credentials
    config = load_config(Path(ADMIN_CONFIG), ClientConfig)
    config = replace(config, credentials=credentials, replica_urls=(REPLICA_URLS[member_id],))
    async with LocalBlobClient(config) as client:
        for version in pins:
            manifest, genesis, model = await download_version(client, version)
            with safetensors.safe_open(f"{version}.safetensors", "numpy") as file:
                expected = b"".join(file.get_tensor(name).tobytes() for name, _ in genesis.tensor_shapes)
                if (compute_hash(encode_object(manifest)), model.tobytes()) != (file.metadata()["hash"], expected):
                    raise RuntimeError(f"version {version} at {member_id} differs from its earlier export")
        manifest, seal_times = (await client.poll_head()).manifest, []
        while manifest.parent is not None:
            if decode_object(await client.get_blob(BlobKind.CHAIN, manifest.record_hash), VersionRecord).merged:
                seal_times.append(manifest.seal.time)
            manifest = decode_object(await client.get_blob(BlobKind.CHAIN, manifest.parent), Manifest)
        return seal_times[::-1]


def check_commits_without(nodes, checkout, member_id):
    """Stop a replica, and raise unless the other two commit, whichever releases they run."""
    nodes.stop_node(member_id)
    arguments = ["status", ADMIN_CONFIG, "--timeout", MAX_COMMIT_GAP_SECONDS]
    version = json.loads(run_command(checkout, *arguments, "--json"))["head"]["version"]
    deadline = time.monotonic() + MAX_COMMIT_GAP_SECONDS
    while json.loads(run_command(checkout, *arguments, "--json"))["head"]["version"] < version + 2:
        if time.monotonic() > deadline:
            raise RuntimeError(f"without {member_id}, commits stopped after version {version}")
        time.sleep(1)


def run_phases(nodes, options, member_ids):
    """Return the pins, and by role the Unix time at which its upgrade began."""
    pins, old_checkout, upgrade_times, upgraded_ids = [], options.old_checkout, {}, set()
    for _ in range(3):
        time.sleep(options.initial_seconds / 3)
        pins.append(pin_head(old_checkout))
    for role in options.order:
        role_ids = [member_id for member_id in member_ids if get_role(member_id) == role]
        print(f"Upgrading {len(role_ids)} of role {role} at version {pins[-1]}", file=sys.stderr)
        upgrade_times[role] = time.time()
        for member_ids_of_step in (role_ids[::2], role_ids[1::2]):
            for member_id in member_ids_of_step:
                if role == "store":
                    check_commits_without(nodes, old_checkout, member_id)
                nodes.restart_node(NEW_CHECKOUT, member_id)
                upgraded_ids.add(member_id)
                if role in ("store", "storage"):
                    # Once every replica is upgraded, a pin needs the signature that only the new command sends.
                    pins.append(pin_head(NEW_CHECKOUT if upgraded_ids >= REPLICA_URLS.keys() else old_checkout))
            if role == "store" and member_ids_of_step == role_ids[::2]:
                check_commits_without(nodes, old_checkout, role_ids[0])
                nodes.restart_node(NEW_CHECKOUT, role_ids[0])
                wait_until_ready(old_checkout)
            time.sleep(options.phase_seconds / 2)
        # The new commands need upgraded replicas.
        pins.append(pin_head(NEW_CHECKOUT if "store" in upgrade_times else old_checkout))
    return pins, upgrade_times


def wait_until_verified(version):
    """Raise unless the aggregator's report alone covers versions 1 to `version`: an admin recomputes none."""
    deadline = time.monotonic() + 60
    while True:
        output = run_command(NEW_CHECKOUT, "audit", ADMIN_CONFIG, "--full", "--json", exit_codes=(0, 3))
        unverified = [item for item in json.loads(output)["unverified_ranges"] if item["first"] <= version]
        if not unverified:
            return
        if time.monotonic() > deadline:
            raise RuntimeError(f"the aggregator has not verified the versions {unverified}")


def summarize_phase(samples, start_time, end_time):
    values = [auprc for sample_time, auprc in samples if start_time <= sample_time < end_time]
    means = [statistics.mean(values[index:][:WINDOW_SIZE]) for index in range(max(1, len(values) - WINDOW_SIZE + 1))]
    return {"min": min(values), "min_mean": min(means), "final_mean": means[-1]}


def run_upgrade(nodes, options):
    generator = create_generator(
        options.generator, seed=options.seed, bank_count=options.bank_count, mean_record_count=30_000
    )
    pq.write_table(pa.table(generator.generate_test_columns(100_000)[0]), "test.parquet")
    create_store(nodes, options, generator)
    server_ids = [add_member(options, AGGREGATOR_ID)] + [
        add_member(options, f"disks-{index}/storage", "--url", f"https://127.0.0.1:{7500 + index}")
        for index in range(options.storage_node_count)
    ]
    trainer_ids = [name for index in range(options.bank_count) for name in add_bank(options, generator, index)]
    for member_id in server_ids + trainer_ids:
        nodes.restart_node(options.old_checkout, member_id)
    with ThreadPoolExecutor() as executor:
        sampling = executor.submit(sample_auprc, options.old_checkout, stopped := threading.Event())
        try:
            pins, upgrade_times = run_phases(nodes, options, [*REPLICA_URLS, *server_ids, *trainer_ids])
        finally:
            stopped.set()
    end_time = time.time()
    nodes.restart_node(NEW_CHECKOUT, next(iter(REPLICA_URLS)), is_wiped=True)
    print(run_command(NEW_CHECKOUT, "rollback", ADMIN_CONFIG, pins[0], "--timeout", 60), file=sys.stderr)
    run_command(NEW_CHECKOUT, "status", ADMIN_CONFIG, "--wait-for-version", wait_until_ready(NEW_CHECKOUT) + 5)
    wait_until_verified(wait_until_ready(NEW_CHECKOUT))
    state_directories = [load_config(Path(f"{name}.toml"), TrainConfig).state_directory for name in trainer_ids]
    for member_id in REPLICA_URLS:
        seal_times = asyncio.run(verify_replica(member_id, pins))
        arguments = [f"--state-directory={directory}" for directory in state_directories]
        print(run_command(NEW_CHECKOUT, "audit", f"{member_id}.toml", *arguments), file=sys.stderr)
    nodes.check_running()
    phases = zip(("old", *upgrade_times), itertools.pairwise([0, *upgrade_times.values(), end_time]), strict=True)
    return {
        "pins": pins,
        "max_seal_gap_seconds": max(end - start for start, end in itertools.pairwise(seal_times)),
        "auprc": {name: summarize_phase(sampling.result(), *times) for name, times in phases},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old_checkout", type=lambda path: Path(path).resolve())
    parser.add_argument("directory", type=Path)
    parser.add_argument("--generator", default="payments")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--bank-count", type=int, default=6)
    parser.add_argument("--storage-node-count", type=int, default=4)
    parser.add_argument("--order", nargs=len(COMMANDS), choices=COMMANDS, default=list(COMMANDS))
    parser.add_argument("--parameter-count", type=int, default=200_000)
    parser.add_argument("--work-period-seconds", type=float, default=1.0)
    parser.add_argument("--initial-seconds", type=float, default=150, help="of training before the upgrade")
    parser.add_argument("--phase-seconds", type=float, default=60, help="after the upgrade of each role")
    options = parser.parse_args()
    enter_private_network()
    run_batch("ip", ["link set lo up"])
    options.directory.mkdir(parents=True)
    os.chdir(options.directory)
    with contextlib.closing(Nodes()) as nodes:
        result = run_upgrade(nodes, options)
    print(json.dumps(result))
    old_phase, *later_phases = result["auprc"].values()
    auprc_loss = old_phase["final_mean"] - min(phase["min_mean"] for phase in later_phases)
    sys.exit(auprc_loss > MAX_AUPRC_LOSS or result["max_seal_gap_seconds"] > MAX_COMMIT_GAP_SECONDS)


if __name__ == "__main__":
    main()
