"""Time the restart, the rejoin, lookups and audits of a store with a long synthetic chain, and measure its size.

    python -m benchmarks.age DIRECTORY --small-count 102400
    python -m benchmarks.age DIRECTORY --small-count 102400 --old-checkout RELEASE_0_7_0
    python -m benchmarks.age DIRECTORY --placeholder-count 19456

Each of the 3 replicas has its own network namespace and a link of 1 Gbps. benchmarks/aged_chain.py describes the chain.
Placeholders are empty files, which the replicas find damaged and try to repair during the run.
With --old-checkout, that release runs first. Its replicas are then upgraded one at a time, and archive the chain.
The exit status is 1 if an outcome is wrong or an audit has a finding.
"""

import argparse
import asyncio
import contextlib
import json
import os
import shutil
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from unittest import mock

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.aged_chain import AgedChain
from benchmarks.store_load.local import FIRST_PORT, kill_replica
from benchmarks.store_load.setup import Run, prepare_run
from volary.client.store_client import StoreClient
from volary.configuration import load_config, save_config
from volary.identity import provisioning
from volary.identity.signatures import Signer
from volary.operations.audit_position import AuditPosition, save_position
from volary.operations.chain_checker import CheckerState
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.roster import Roster, Signature
from volary.protocol.statements import StepStatement
from volary.store.config import RetentionConfig, StoreConfig
from volary.store.ledger.view import HEAD_KEY, SEAL_KEY, LedgerHead, StepCertificate, encode_versioned
from volary.store.metadata.etcd import EtcdMetadataStore
from volary.store.metadata.gateway import EtcdGateway
from volary.store.metadata.interface import Transaction
from volary.testbed.network import ShapedNetwork, enter_private_network

REPLICA_COUNT = 3
TIMEOUT_SECONDS = 1800
RETENTION = RetentionConfig(update_versions=0)
"""The synthetic updates have no payloads."""
HOT_PATTERNS = ("blobs/chain/*", "blobs/packs/*", "index.sqlite*", "checkpoint")


def print_result(release, name, **values):
    print(json.dumps({"release": release, "name": name, **values}), flush=True)


def wait_until(condition):
    """Return the seconds until `condition()` holds."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > TIMEOUT_SECONDS:
            raise TimeoutError(f"the condition does not hold after {TIMEOUT_SECONDS} s")
        time.sleep(0.2)
    return round(time.monotonic() - start_time, 1)


def measure_megabytes(directory, *patterns):
    size = 0
    for path in (path for pattern in patterns for path in directory.glob(pattern)):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return round(size / 1e6, 1)


class AgedStore(contextlib.ExitStack):
    def __init__(self, options):
        super().__init__()
        self.options, self.directory, self.processes = options, options.directory.absolute(), {}
        self.network = self.enter_context(ShapedNetwork({f"store{index}": 1000 for index in range(REPLICA_COUNT)}))
        self.sites = list(self.network.sites.values())
        self.callback(lambda: [self.kill_replica(index) for index in list(self.processes)])
        self.release = "old" if options.old_checkout else "new"
        create_roster = (lambda *fields, requires_certificates: Roster(*fields)) if options.old_checkout else Roster
        with mock.patch.object(provisioning, "Roster", create_roster):
            prepare_run(
                self.directory, [site.address for site in self.sites], FIRST_PORT, 100_000, options.trainer_count
            )
        self.paths = [self.directory / f"replica{index}.toml" for index in range(REPLICA_COUNT)]
        self.configs = [replace(load_config(path, StoreConfig), retention=RETENTION) for path in self.paths]
        for path, config in zip(self.paths, self.configs, strict=True):
            save_config(path, config)
        self.run = Run(self.directory)
        counts = options.placeholder_count, options.small_count, options.full_count
        self.chain = AgedChain(self.configs[0].genesis_directory, *counts)
        [self.admin_id] = (member_id for member_id in self.run.credentials if member_id.endswith("/admin"))
        save_config(self.directory / "admin.toml", admin := self.run.get_client_config(self.admin_id))
        self.context = ssl.create_default_context(cafile=admin.credentials.authority_certificate)
        self.context.check_hostname = False
        self.context.load_cert_chain(admin.credentials.certificate, admin.credentials.private_key)

    def get_command(self, *arguments):
        prefix = [sys.executable]
        if self.release == "old":
            prefix = ["env", "--unset", "PYTHONPATH", self.options.old_checkout / ".venv/bin/python"]
        return list(map(str, [*prefix, "-P", "-m", "volary", *arguments]))

    def start_replica(self, index):
        with (self.directory / f"replica{index}.log").open("ab") as log:
            command = self.sites[index].wrap_command(self.get_command("store", "run", self.paths[index]))
            self.processes[index] = psutil.Popen(command, stderr=log, process_group=0)

    def kill_replica(self, index):
        kill_replica(process := self.processes.pop(index))
        process.wait()

    def fetch_json(self, index, path):
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.context)
        )
        with contextlib.suppress(OSError), opener.open(self.run.urls[index] + path, timeout=10) as response:
            return json.load(response)

    def has_state(self, index, states, version=None):
        """It also serves the head, and its etcd member votes."""
        version = self.chain.head_version if version is None else version
        status = self.fetch_json(index, "/v1/status") or {"replicas": []}
        return any(
            health["member_id"] == status["replica"]
            and (health["state"] in states and health["head_version"] == version and not health["etcd_error"])
            for health in status["replicas"]
        )

    def wait_until_settled(self):
        """Placeholders cannot be read, so a store with them is never ready."""
        states = ("ready", "repairing") if self.options.placeholder_count else ("ready",)
        return wait_until(lambda: all(self.has_state(index, states) for index in range(REPLICA_COUNT)))

    def create_store(self):
        self.chain.write_directory(source := self.directory / "chain", has_segments=self.release == "new")
        for index, path in enumerate(self.paths):
            subprocess.run(self.get_command("store", "init", path), check=True, stdout=subprocess.DEVNULL)
            self.start_replica(index)
        wait_until(lambda: all(self.has_state(index, ("ready",), 0) for index in range(REPLICA_COUNT)))
        with self.network.enter_site("store0"):
            asyncio.run(self._move_head(self.chain.manifests[self.chain.head_version]))
        for index in range(REPLICA_COUNT):
            self.kill_replica(index)
        for index, config in enumerate(self.configs):
            for path in config.data_directory.glob("blobs/packs/locations.sqlite*"):
                path.unlink()
            shutil.copytree(source, config.data_directory, copy_function=_link_file, dirs_exist_ok=True)
            self.start_replica(index)
        shutil.rmtree(source)
        self.wait_until_settled()

    async def _move_head(self, manifest):
        seal, config = decode_object(manifest, Manifest).seal, self.configs[0]
        head = LedgerHead(seal.version, compute_hash(manifest), seal.cut)
        if self.release == "new":
            first, second = (
                Signer(item.credentials).sign(StepStatement(0, head.version, head.hash)) for item in self.configs[:2]
            )
            signed = replace(first, cosignatures=(Signature(second.certificate, second.signature),))
            head = replace(head, certificate=StepCertificate(signed, seal.roster_hash))
        gateway = EtcdGateway(config.etcd.listen_client_url, config.credentials)
        gateway.open()
        puts = [(HEAD_KEY, encode_versioned(head)), (SEAL_KEY, encode_versioned(seal))]
        await EtcdMetadataStore(gateway).transact([Transaction([], puts)])
        await gateway.close()

    def upgrade_replicas(self):
        self.release = "new"
        for index in range(REPLICA_COUNT):
            self.kill_replica(index)
            self.start_replica(index)
            self.wait_until_settled()
            self.check_plain_outcomes()
        command = self.get_command("consortium", "require-certificates", self.directory / "admin.toml")
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0)
        sizes = [measure_megabytes(config.data_directory, "blobs/packs/*.pack") for config in self.configs]

        def is_archived(config, old_size):
            has_checkpoint = (config.data_directory / "checkpoint").exists()
            segment_count = len(list(config.data_directory.glob("archive/*.segment")))
            is_written = has_checkpoint and segment_count == (self.chain.head_version + 1) // 1024 - 1
            return is_written and measure_megabytes(config.data_directory, "blobs/packs/*.pack") < 0.9 * old_size

        print_result(self.release, "migration", seconds=wait_until(lambda: all(map(is_archived, self.configs, sizes))))
        self.wait_until_settled()

    def check_plain_outcomes(self):
        for index in range(REPLICA_COUNT):
            for update_id, version in self.chain.samples.items():
                assert self.fetch_json(index, f"/v1/updates/{update_id}")["version"] == version

    async def time_certified_outcomes(self):
        durations = []
        async with StoreClient(self.run.get_client_config(self.admin_id, self.run.urls[:1]), timeout=60) as client:
            for update_id, version in self.chain.samples.items():
                start_time = time.monotonic()
                assert (await client.get_outcome(update_id)).version == version
                durations.append(time.monotonic() - start_time)
        return np.percentile(durations, [50, 99]).round(3).tolist()

    def time_start(self, name, is_wiped):
        self.kill_replica(0)
        directory = self.configs[0].data_directory
        if is_wiped:
            shutil.rmtree(directory)
        self.start_replica(0)
        voting_seconds = wait_until(lambda: self.has_state(0, ("ready", "repairing")))
        process = self.processes[0]
        cpu_seconds = round(sum(process.cpu_times()[:2]), 1)
        print_result(
            self.release,
            name,
            voting_seconds=voting_seconds,
            cpu_seconds=cpu_seconds,
            ready_seconds=round(voting_seconds + self.wait_until_settled(), 1),
            resident_megabytes=process.memory_info().rss // 10**6,
            hot_megabytes=measure_megabytes(directory, *HOT_PATTERNS),
            archive_megabytes=measure_megabytes(directory, "archive/*"),
        )

    def time_audit(self, name):
        start_time, start_cpu_seconds = time.monotonic(), sum(os.times()[2:4])
        command = self.get_command("audit", self.directory / "admin.toml", "--json", "--timeout", 120)
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
        placeholder_codes = {"unrecoverable", "under_replicated"} if self.options.placeholder_count else set()
        assert {finding["code"] for finding in report["findings"]} <= placeholder_codes, report["findings"]
        print_result(
            self.release,
            name,
            seconds=round(time.monotonic() - start_time, 1),
            cpu_seconds=round(sum(os.times()[2:4]) - start_cpu_seconds, 1),
            version_count=report["head_version"] + 1 - report.get("first_version", 0),
        )

    def measure_release(self):
        options = self.options
        if self.release == "new":
            print_result(self.release, "certified outcome", p50_p99_seconds=asyncio.run(self.time_certified_outcomes()))
        if options.placeholder_count:
            state = CheckerState(self.chain.manifests[self.chain.first_version], 0, 0, frozenset())
            save_position(self.directory / "admin.audited", AuditPosition(state, True, 1, 0, 0))
        for name in ("first audit", "routine audit")[: 2 if self.release == "new" else 1] * (not options.skip_audits):
            self.time_audit(name)
        for _ in range(options.repeat_count):
            self.time_start("restart", is_wiped=False)
            self.time_start("rejoin", is_wiped=True)
        if not options.placeholder_count:
            self.check_plain_outcomes()


def _link_file(source, target):
    """The replicas share the immutable files, to save space."""
    if not os.path.exists(target):
        (shutil.copy if source.endswith(".sqlite") else os.link)(source, target)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--trainer-count", type=int, default=5000)
    parser.add_argument("--placeholder-count", type=int, default=0)
    parser.add_argument("--small-count", type=int, default=0)
    parser.add_argument("--full-count", type=int, default=3071, help="The default gives the largest hot set.")
    parser.add_argument("--old-checkout", type=Path)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--skip-audits", action="store_true")
    options = parser.parse_args()
    enter_private_network()
    with AgedStore(options) as store:
        store.create_store()
        store.measure_release()
        if options.old_checkout:
            store.upgrade_replicas()
            store.measure_release()


if __name__ == "__main__":
    main()
