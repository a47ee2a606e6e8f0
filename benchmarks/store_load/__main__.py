"""Measure the store under generated load. Prints a JSON report, also after an overload or SIGTERM.

It exits non-zero if a promise was broken, the history could not be checked, or the load ended early.

On one machine:

    python -m benchmarks.store_load run DIRECTORY --parameter-count 50000000 --rate 80

On separate machines: `prepare`, copy DIRECTORY to the same path everywhere, run `volary store init` and
`volary store run` on each DIRECTORY/replica<i>.toml and `volary storage run` on each DIRECTORY/storage<i>.toml, then
`generate` on one or more machines, and `report`. `worst_storage_pair` in DIRECTORY/run.json names the two storage nodes
whose failure costs the most, which are those that `run` kills.

For faults on separate machines, `prepare --is-audited`, and run `audit` beside the generator for longer than it. The
report summarizes each fault that has `fault` and `fault_end` events in any history*.jsonl file.
"""

import argparse
import asyncio
import json
import multiprocessing
import signal
import sys
import threading
import time
from pathlib import Path

from benchmarks.store_load.audit import audit_load
from benchmarks.store_load.generator import generate_load
from benchmarks.store_load.local import FIRST_PORT, run_locally
from benchmarks.store_load.report import create_report
from benchmarks.store_load.setup import Run, Storage, prepare_run
from volary.event_loop import create_event_loop
from volary.limits import raise_descriptor_limit
from volary.testbed.launch.linux import join_network_namespace
from volary.testbed.network import enter_private_network

CONNECT_SECONDS = 8
EXIT_SECONDS = 20


def run_generator(options, shard, barrier, namespace_paths):
    def wait_for_start():
        barrier.wait()
        return options.start_time or time.time() + CONNECT_SECONDS

    run, shard_count = Run(options.directory), options.process_count * options.machine_count
    indices = range(run.identity_count * shard // shard_count, run.identity_count * (shard + 1) // shard_count)
    history_path = (options.history_directory or options.directory) / f"history{shard}.jsonl"
    try:
        if namespace_paths is not None:
            join_network_namespace(namespace_paths[shard])
        with asyncio.Runner(loop_factory=create_event_loop) as runner:
            runner.run(generate_load(run, indices, options, history_path, wait_for_start))
    except BaseException:
        barrier.abort()
        raise


def interrupt_once(*_):
    """`timeout` sends SIGTERM twice."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    raise KeyboardInterrupt


def run_generators(options, observe_run=lambda start_time: None, namespace_paths=None):
    """Return why the load did not end normally, or None. SIGINT and SIGTERM end it early."""
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(options.process_count + 1)
    first_shard = options.machine_index * options.process_count
    shards = range(first_shard, first_shard + options.process_count)
    processes = [
        context.Process(target=run_generator, args=(options, shard, barrier, namespace_paths), daemon=True)
        for shard in shards
    ]
    for process in processes:
        process.start()
    try:
        signal.signal(signal.SIGTERM, interrupt_once)
        barrier.wait()
        start_time = options.start_time or time.time() + CONNECT_SECONDS
        observe_run(start_time)
        for process in processes:
            process.join(max(0, start_time + options.duration + EXIT_SECONDS - time.time()))
        exit_codes = [process.exitcode for process in processes]
        return f"the generators' exit codes are {exit_codes}" if set(exit_codes) != {0} else None
    except (KeyboardInterrupt, threading.BrokenBarrierError) as error:
        return f"the load ended early: {error!r}"
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for process in processes:
            process.kill()
            process.join()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["run", "prepare", "generate", "audit", "report"])
    parser.add_argument("directory", type=lambda text: Path(text).absolute(), help="must not hold an earlier run")
    parser.add_argument("--parameter-count", type=int, default=1_000_000)
    parser.add_argument("--entry-count", type=int, help="run, generate: of an update; default the limit")
    parser.add_argument("--skew", type=float, default=0, help="run, generate: share of clients that prefer one node")
    parser.add_argument("--buffer-size", type=int, help="run, prepare: K; default from the number of identities")
    parser.add_argument("--identity-count", type=int, default=1200)
    parser.add_argument("--rate", type=float, default=40, help="offered updates per second, over all machines")
    parser.add_argument("--duration", type=float, default=60)
    parser.add_argument("--burst", type=float, nargs=3, default=(0, 0, 0), metavar=("RATE", "START", "END"))
    parser.add_argument("--reconnect-at", type=float, help="seconds after the load starts: drop every connection")
    parser.add_argument("--cold-start", type=float, nargs=2, metavar=("BANKS", "START"), help="they download the model")
    parser.add_argument("--process-count", type=int, default=8, help="generator processes on this machine")
    parser.add_argument("--replica-count", type=int, default=5, help="run")
    parser.add_argument("--replica-mbps", type=float, default=1000, help="run")
    parser.add_argument("--replica-cores", type=int, nargs="+", help="run: the replicas share these cores")
    parser.add_argument("--round-trip-ms", type=float, nargs=2, metavar=("BANKS", "REPLICAS"), help="run")
    parser.add_argument("--congestion-control", help="run: default that of the system")
    parser.add_argument("--kill-count", type=int, default=0, help="run: replicas that die without a reset")
    parser.add_argument("--kill-at", type=float, default=0, help="run: seconds after the load starts")
    parser.add_argument("--storage-count", type=int, default=0, help="run: storage nodes")
    parser.add_argument("--storage-mbps", type=float, default=1000, help="run, prepare")
    parser.add_argument("--storage-kill-count", type=int, default=0, help="run: storage nodes that die at --kill-at")
    parser.add_argument("--downlink", type=int, help="run, prepare: bytes of deltas a second, for scaled links")
    parser.add_argument("--storage-hosts", nargs="+", default=(), help="prepare: one per storage node")
    parser.add_argument("--hosts", nargs="+", help="prepare: one per replica")
    parser.add_argument("--data-root", type=Path, help="prepare: where replicas keep their data")
    parser.add_argument("--is-audited", action="store_true", help="prepare: keep payloads for `audit`")
    parser.add_argument("--machine-count", type=int, default=1, help="generate")
    parser.add_argument("--machine-index", type=int, default=0, help="generate")
    parser.add_argument("--start-time", type=float, help="generate: Unix time, the same on every machine")
    parser.add_argument("--history-directory", type=Path, help="generate, audit, report: default DIRECTORY")
    parser.add_argument("--payload-cache", type=Path, help="run, generate: a directory that later runs reuse")
    parser.add_argument("--report-timeout", type=float, default=45, help="run, report: seconds to read the chain")
    return parser.parse_args()


def main():
    options = parse_arguments()
    raise_descriptor_limit()
    if options.action == "prepare":
        sizes = (options.parameter_count, options.identity_count)
        storage = Storage(options.storage_hosts, options.storage_mbps, options.downlink)
        settings = (options.data_root, options.is_audited, storage, options.buffer_size)
        return prepare_run(options.directory, options.hosts, FIRST_PORT, *sizes, *settings)
    if options.action == "generate":
        return sys.exit(run_generators(options))
    if options.action == "audit":
        history_directory = options.history_directory or options.directory
        return asyncio.run(audit_load(Run(options.directory), history_directory, options.duration))
    if options.action == "run":
        enter_private_network()
        report = run_locally(options, run_generators, create_report)
    else:
        history_paths = sorted((options.history_directory or options.directory).glob("history*.jsonl"))
        report = asyncio.run(create_report(Run(options.directory), history_paths, options.report_timeout))
    print(json.dumps(report))
    return sys.exit(report["violations"] != {} or bool(report.get("generator_error")))


main()
