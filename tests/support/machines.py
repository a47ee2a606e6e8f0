"""Runs `volary testbed machines` on network namespaces: `python -m tests.support.machines --help`."""

import argparse
import contextlib
import math
import subprocess
import sys
import time
from pathlib import Path

from volary.testbed.network import SITE_INTERFACE, ShapedNetwork, enter_private_network, run_batch

COMMAND = [sys.executable, "-m", "volary", "testbed", "machines"]
LAUNCHER_SCRIPT = """
import os, sys, volary.testbed.machines.overlay
volary.testbed.machines.overlay.enter_machine_network()
import volary.cli.main, volary.cli.testbed, volary.testbed.machines.machine
os.dup2(2, 1)
sys.argv[1:1] = ["testbed", "machines", "run", f"--start-time={input()}"]
volary.cli.main.main()
"""
"""Closes its output pipe after the imports, which can outlast any fixed start time, and then reads the start time."""


def parse_arguments():
    parser = argparse.ArgumentParser(description="Other options go to `prepare`.")
    parser.add_argument("directory", type=Path, help="Holds scenario.toml.")
    parser.add_argument("--machine-count", type=int, required=True)
    parser.add_argument("--startup-seconds", type=float, required=True)
    parser.add_argument("--restart", type=int, nargs=3, action="append", default=[], metavar=("AT", "INDEX", "SIGNAL"))
    return parser.parse_known_args()


def main():
    options, prepare_options = parse_arguments()
    enter_private_network()
    directory, hosts = options.directory, [f"host-{index}" for index in range(options.machine_count)]
    prepared = directory / "prepared"
    arguments = [directory / "scenario.toml", directory / "original", "--hosts", ",".join(hosts), *prepare_options]
    subprocess.run([*COMMAND, "prepare", *arguments], check=True)
    (directory / "original").rename(prepared)
    with ShapedNetwork(dict.fromkeys(hosts)) as network, contextlib.ExitStack() as stack:
        (directory / "hosts").write_text("".join(f"{site.address} {host}\n" for host, site in network.sites.items()))
        subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)

        def start_launcher(index, command, **pipes):
            arguments = [f"--{name}-directory={directory / name / str(index)}" for name in ("output", "work", "state")]
            command = [*command, prepared, f"--machine-index={index}", *arguments]
            process = stack.enter_context(subprocess.Popen(network.sites[hosts[index]].wrap_command(command), **pipes))
            stack.callback(process.kill)
            return process

        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        processes = [
            start_launcher(index, [sys.executable, "-c", LAUNCHER_SCRIPT], **pipes) for index in range(len(hosts))
        ]
        for process in processes:
            process.stdout.read()
        start_time = math.ceil(time.time() + options.startup_seconds)
        for process in processes:
            print(start_time, file=process.stdin, flush=True)
        for seconds, index, signal_number in options.restart:
            time.sleep(max(0, start_time + seconds - time.time()))
            processes[index].send_signal(signal_number)
            processes[index].wait()
            # The documented command, which must enter the machine's network itself.
            processes[index] = start_launcher(index, [*COMMAND, "run", f"--start-time={start_time}"])
        exit_codes = [process.wait() for process in processes]
        for host in hosts:
            with network.enter_site(host):
                links = run_batch("ip", ["link show up"], "-brief").splitlines()
                assert [line.split()[0].partition("@")[0] for line in links] == ["lo", SITE_INTERFACE]
                assert len(Path("/proc/thread-self/net/udp").read_text().splitlines()) == 1, "a UDP socket is open"
    arguments = [prepared, directory / "output", "--output-directory", directory / "report"]
    sys.exit(subprocess.run([*COMMAND, "report", *arguments]).returncode or any(exit_codes))


if __name__ == "__main__":
    main()
