"""A whole load run on one machine: each replica in its own network namespace behind a capped link."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from ipaddress import IPv4Address
from pathlib import Path

import psutil

from benchmarks.store_load.delay import delay_site
from benchmarks.store_load.setup import Run, Storage, prepare_run
from volary.testbed.network import ShapedNetwork, run_batch

FIRST_PORT = 7000


@contextlib.contextmanager
def start_node(site, config, group, cores):
    """`group` is the command group: `store` or `storage`."""
    command = [sys.executable, "-m", "volary", group]
    if group == "store":
        subprocess.run([*command, "init", config], check=True, stdout=subprocess.DEVNULL)
    if cores:
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
    with config.with_suffix(".log").open("wb") as log:
        process = psutil.Popen(site.wrap_command([*command, "run", str(config)]), stderr=log, process_group=0)
    try:
        yield process
    finally:
        kill_replica(process)
        process.wait()


def kill_replica(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def remove_machine(site, process):
    run_batch("ip", [f"rule add priority 1 from {site.address} blackhole"])
    kill_replica(process)


def configure_paths(options, network, stack):
    """Each site delays what it sends, so a round trip is the sum of two sites' delays."""
    for index, (name, site) in enumerate(network.sites.items()):
        if options.round_trip_ms:
            bank_ms, replica_ms = options.round_trip_ms
            stack.enter_context(
                delay_site(
                    site, index, (bank_ms - replica_ms / 2 if name.startswith("banks") else replica_ms / 2) / 1000
                )
            )
        if options.congestion_control:
            with network.enter_site(name):
                run_batch(
                    "ip",
                    [f"route change default via {IPv4Address(site.address) - 1} congctl {options.congestion_control}"],
                )


def count_accepted_connections(process_id):
    lines = Path(f"/proc/{process_id}/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def read_usage(replicas, network, site_prefix):
    """Return cumulative CPU seconds by process kind and link bytes, as means over `replicas` (index to process)."""
    usage = dict.fromkeys(
        ("api_cores", "gateway_cores", "step_cores", "etcd_cores", "ingress_bytes", "egress_bytes"), 0.0
    )
    usage |= {"event_loop_cores": 0.0, "accepted_connections": 0.0}
    for index, replica in replicas.items():
        traffic = network.read_traffic()[f"{site_prefix}{index}"]
        usage["ingress_bytes"] += traffic.received_bytes / len(replicas)
        usage["egress_bytes"] += traffic.sent_bytes / len(replicas)
        loop_thread = next(thread for thread in replica.threads() if thread.id == replica.pid)
        usage["event_loop_cores"] += (loop_thread.user_time + loop_thread.system_time) / len(replicas)
        usage["accepted_connections"] += count_accepted_connections(replica.pid) / len(replicas)
        for process in (replica, *replica.children()):
            kind = "api" if process is replica else "etcd" if process.name() == "etcd" else "step"
            kind = "gateway" if "volary.storage.gateway" in process.cmdline() else kind
            usage[f"{kind}_cores"] += sum(process.cpu_times()[:2]) / len(replicas)
    return usage


def run_locally(options, run_generators, create_report):
    directory = options.directory
    link_rates = {f"store{index}": options.replica_mbps for index in range(options.replica_count)}
    link_rates |= {f"storage{index}": options.storage_mbps for index in range(options.storage_count)}
    link_rates |= {f"banks{index}": None for index in range(options.process_count)}
    with ShapedNetwork(link_rates) as network, contextlib.ExitStack() as stack:
        sites, storage_sites, bank_sites = (
            [site for name, site in network.sites.items() if name.rstrip("0123456789") == prefix]
            for prefix in ("store", "storage", "banks")
        )
        configure_paths(options, network, stack)
        hosts, sizes = [site.address for site in sites], (options.parameter_count, options.identity_count)
        storage = Storage([site.address for site in storage_sites], options.storage_mbps, options.downlink)
        prepare_run(directory, hosts, FIRST_PORT, *sizes, storage=storage, buffer_size=options.buffer_size)
        survivors, victims = {}, []
        for group, stem, group_sites, kill_count in (
            ("store", "replica", sites, options.kill_count),
            ("storage", "storage", storage_sites, options.storage_kill_count),
        ):
            processes = [
                stack.enter_context(start_node(site, directory / f"{stem}{index}.toml", group, options.replica_cores))
                for index, site in enumerate(group_sites)
            ]
            survivors[group] = dict(enumerate(processes))
            first_indices = Run(directory).worst_storage_pair if group == "storage" else []
            for index in list(dict.fromkeys([*first_indices, *survivors[group]]))[:kill_count]:
                victims.append((group_sites[index], survivors[group].pop(index)))
        samples = []

        def observe_run(start_time):
            for machine in victims:
                timer = threading.Timer(start_time + options.kill_at - time.time(), remove_machine, machine)
                timer.start()
                stack.callback(timer.cancel)
            for sample_time in (start_time + options.duration / 4, start_time + options.duration):
                time.sleep(max(0, sample_time - time.time()))
                with contextlib.suppress(psutil.Error, OSError):  # A process has ended meanwhile.
                    usage = {key: read_usage(nodes, network, key) for key, nodes in survivors.items()}
                    samples.append((time.time(), usage))

        def summarize_usage(group):
            if len(samples) < 2:
                return None
            (first_time, first), (last_time, last) = ((sample_time, usage[group]) for sample_time, usage in samples)
            usage = {name: round((last[name] - first[name]) / (last_time - first_time), 3) for name in first}
            return usage | {"api_resident_bytes": max(node.memory_info().rss for node in survivors[group].values())}

        error = run_generators(options, observe_run, [site.namespace_path for site in bank_sites])
        usage = {"generator_error": error, "per_replica_per_second": summarize_usage("store")}
        if storage_sites:
            usage["per_storage_node_per_second"] = summarize_usage("storage")
        history_paths = sorted(directory.glob("history*.jsonl"))
        return usage | asyncio.run(create_report(Run(directory), history_paths, options.report_timeout))
