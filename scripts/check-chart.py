"""Run the pods that the Helm chart renders, without Kubernetes or a container engine.

Usage, as root and with helm and bwrap on PATH: python scripts/check-chart.py PREFIX

PREFIX is a virtual environment as the Containerfile builds it, with tini added to its bin/. Each pod gets its own
network, process and mount namespaces, a read-only root, and the user, mounts, command and probes of its manifest.
A Service is a line in /etc/hosts.
"""

import contextlib
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import yaml

CHART = Path(__file__).resolve().parents[1] / "deploy/helm/volary"
PREFIX = Path(sys.argv[1]).resolve()
BANKS = ("north", "south", "west")
TRAINERS = ("trainer-1", "trainer-2")
ADDRESSES = {
    f"{bank}-{name}": f"10.77.0.{10 * index + offset}"
    for index, bank in enumerate(BANKS, 1)
    for offset, name in enumerate(("store", "storage", *TRAINERS))
}
CLONE_NEWNET = 0x40000000


def run_command(*command, **options):
    options = {"check": True, "stdout": subprocess.PIPE, "text": True} | options
    return subprocess.run(list(map(str, command)), **options)


def run_volary(arguments):
    return run_command(PREFIX / "bin/volary", *arguments.split()).stdout


def wait_until(condition, timeout=180):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout} s"
        time.sleep(1)


def render_chart(bank, is_maintenance):
    values = {
        "image": "volary",
        "replica": {"enabled": True, "maintenance": is_maintenance, "secretName": bank},
        "storage": {"enabled": True, "secretName": bank},
        "replicaUrls": [f"https://{ADDRESSES[f'{name}-store']}:7443" for name in BANKS],
        "trainers": {name: {"secretName": bank, "dataClaimName": "records"} for name in TRAINERS},
        "trainerDefaults": {"config": '[data]\npath = "/data"\n[schedule]\nwork_period_seconds = 2'},
    }
    run_command("helm", "lint", "--strict", CHART, "--values=-", input=json.dumps(values))
    text = run_command("helm", "template", bank, CHART, "--values=-", input=json.dumps(values)).stdout
    return {(item["kind"], item["metadata"]["name"]): item for item in yaml.safe_load_all(text) if item}


def create_volumes(name, manifests):
    """Return each volume's directory, with the group and the modes that the kubelet would give it."""
    stateful_set = manifests["StatefulSet", name]["spec"]
    pod, directories = stateful_set["template"]["spec"], {}
    for volume in [*pod["volumes"], *(claim["metadata"] for claim in stateful_set["volumeClaimTemplates"])]:
        if claim := volume.get("persistentVolumeClaim"):
            directories[volume["name"]] = Path(claim["claimName"])
            continue
        directory = directories[volume["name"]] = Path("volumes", name, volume["name"])
        directory.mkdir(parents=True, exist_ok=True)
        for key, text in manifests["ConfigMap", name]["data"].items() if "configMap" in volume else ():
            (directory / key).write_text(text)
        for item in (secret := volume.get("secret", {})).get("items", ()):
            shutil.copy(Path(secret["secretName"], item["key"]), directory / item["path"])
            (directory / item["path"]).chmod(secret["defaultMode"])
        run_command("chgrp", "-R", pod["securityContext"]["fsGroup"], directory)
        run_command("chmod", "-R", "g+rX" if secret else "g+rwX", directory)
    return directories


class Pod:
    def __init__(self, name, is_maintenance=False):
        manifests = render_chart(name.split("-")[0], is_maintenance)
        pod = manifests["StatefulSet", name]["spec"]["template"]["spec"]
        [self.container], self.name, context = pod["containers"], name, pod["securityContext"]
        assert self.container["securityContext"]["readOnlyRootFilesystem"] and context["runAsUser"]
        self.user_command = f"""setpriv --reuid {context["runAsUser"]} --regid {context["runAsGroup"]} --no-new-privs
            --groups {context["fsGroup"]} --bounding-set -all env -i PATH=/opt/volary/bin:/usr/bin""".split()
        directories = create_volumes(name, manifests)
        options = ["--proc", "/proc", "--dev", "/dev", "--dir", "/etc/volary", "--dir", "/opt", "--dir", "/var/lib"]
        options += ["--ro-bind", "hosts", "/etc/hosts", "--ro-bind", str(PREFIX), "/opt/volary"]
        for path in ("/usr", "/bin", "/lib", "/lib64", sys.base_prefix):
            options += ["--dir", str(Path(path).parent), "--ro-bind-try", path, path]
        for mount in self.container["volumeMounts"]:
            source = directories[mount["name"]] / mount.get("subPath", "")
            options += ["--ro-bind" if mount.get("readOnly") else "--bind", str(source), mount["mountPath"]]
        # The first line of bin/volary names PREFIX.
        options += ["--dir", str(PREFIX.parent), "--ro-bind", str(PREFIX), str(PREFIX)]
        command = self.container.get("command") or ["tini", "--", "volary", *self.container["args"]]
        read_descriptor, write_descriptor = os.pipe()
        options += (
            f"--remount-ro / --chdir / --unshare-pid --unshare-net --as-pid-1 --info-fd {write_descriptor}".split()
        )
        with open(f"{name}.log", "a") as log, open(read_descriptor) as info:
            arguments = ["bwrap", *options, *self.user_command, *command]
            self.process = subprocess.Popen(arguments, stdout=log, stderr=log, pass_fds=[write_descriptor])
            os.close(write_descriptor)
            self.process_id = json.load(info)["child-pid"]
        link, host = f"pod{self.process_id}", ADDRESSES[name].split(".")[-1]
        run_command(*f"ip link add {link} up master bridge0 type veth peer eth0 netns {self.process_id}".split())
        script = f"link set eth0 address 02:00:00:00:00:{host} up\naddress add {ADDRESSES[name]}/24 dev eth0\n"
        run_command("nsenter", "--target", self.process_id, "--net", "ip", "-batch", "-", input=script)
        wait_until(lambda: Path(f"/proc/{self.process_id}/comm").read_text() == "tini\n")

    def execute_command(self, *command, **options):
        arguments = ("nsenter", "--target", self.process_id, "--mount", "--pid", "--net", *self.user_command, *command)
        return run_command(*arguments, check=False, stderr=subprocess.STDOUT, **options)

    def passes_probe(self, kind):
        assert self.process.poll() is None, Path(f"{self.name}.log").read_text()
        probe = self.container[f"{kind}Probe"]
        if "exec" in probe:
            return not self.execute_command(*probe["exec"]["command"], timeout=probe["timeoutSeconds"]).returncode
        [port] = (
            item["containerPort"] for item in self.container["ports"] if item["name"] == probe["tcpSocket"]["port"]
        )
        with socket.socket() as connection:
            return not connection.connect_ex((ADDRESSES[self.name], port))

    def stop_pod(self, signal_number=signal.SIGTERM):
        if self.process.poll() is None:
            os.kill(self.process_id, signal_number)
        return self.process.wait(60)


def create_consortium():
    amounts = np.random.default_rng(0).lognormal(3, 1, 20_000)
    Path("records").mkdir()
    pyarrow.parquet.write_table(pyarrow.table({"amount": amounts, "is_fraud": amounts > 150}), "records/a.parquet")
    Path("schema.toml").write_text('numeric_columns = ["amount"]')
    Path("hosts").write_text("".join(f"{address} {name}\n" for name, address in ADDRESSES.items()))
    run_volary(f"consortium request {' '.join(name.replace('-', '/', 1) for name in ADDRESSES)}")
    urls = {bank: f"https://{ADDRESSES[f'{bank}-store']}" for bank in BANKS}
    replicas = " ".join(f"--replica {bank}/store.csr,{url}:7443,{url}:2380" for bank, url in urls.items())
    run_volary(f"consortium create admin --schema schema.toml --sample records --parameter-count 10000 {replicas}")


def check_pods(start_pod):
    def start_replicas(banks):
        return [start_pod(f"{bank}-store") for bank in banks]

    def wait_for_probes(pods, kind):
        wait_until(lambda: all(pod.passes_probe(kind) for pod in pods))

    def initialize_replica(bank):
        pod = start_pod(f"{bank}-store", is_maintenance=True)
        archive = run_command("tar", "-cC", bank, "genesis", text=False).stdout
        assert not pod.execute_command("tar", "-xC", "/etc/volary", input=archive, text=False).returncode
        for path in ("/file", "/etc/volary/store.key", "/etc/volary/store.toml"):
            assert pod.execute_command("touch", path).returncode
        output = pod.execute_command("volary", "store", "init", "/etc/volary/store.toml").stdout
        pod.stop_pod()
        return output

    def check_waiting(pods):
        wait_for_probes(pods, "startup")
        deadline = time.monotonic() + 35  # Longer than the start gate's timers.
        while time.monotonic() < deadline:
            assert all(pod.passes_probe("liveness") and not pod.passes_probe("readiness") for pod in pods)
            time.sleep(3)

    def wait_for_new_versions():
        version = json.loads(run_volary("status admin/admin.toml --json"))["head"]["version"]
        run_volary(f"status admin/admin.toml --wait-for-version {version + 2}")

    assert all(initialize_replica(bank).startswith("Initialized") for bank in BANKS)
    check_waiting(replicas := start_replicas(BANKS[:1]))
    print("A replica that waits for its peers is alive and not ready.")
    wait_for_probes(replicas := replicas + start_replicas(BANKS[1:]), "readiness")
    for bank in BANKS[:2]:
        run_volary(f"consortium add admin/admin.toml --bank {bank} {bank}/trainer-1.csr {bank}/trainer-2.csr")
    wait_for_probes(trainers := [start_pod(f"{bank}-{name}") for bank in BANKS[:2] for name in TRAINERS], "readiness")
    wait_for_new_versions()
    print("Three replicas and four trainers commit versions.")
    assert [pod.stop_pod() for pod in replicas] == [0] * len(replicas)
    wait_for_probes(replicas := start_replicas(BANKS), "readiness")
    wait_for_new_versions()
    print("They continue after a restart of all replicas with a recursive fsGroup change.")
    process_id = int(Path(f"/proc/{replicas[0].process_id}/task/{replicas[0].process_id}/children").read_text())
    os.kill(process_id, signal.SIGSTOP)
    assert not replicas[0].passes_probe("liveness")
    replicas[0].stop_pod(signal.SIGKILL)
    shutil.rmtree("volumes/north-store/data")
    wait_for_probes(replicas := start_replicas(BANKS[:1]) + replicas[1:], "readiness")
    wait_for_new_versions()
    print("A frozen replica fails its liveness probe, and one with an empty data volume rejoins.")
    for bank in BANKS:
        url = f"https://{ADDRESSES[f'{bank}-storage']}:7444"
        run_volary(f"consortium add admin/admin.toml --bank {bank} {bank}/storage.csr --role storage --url {url}")
    wait_for_probes(storage_nodes := [start_pod(f"{bank}-storage") for bank in BANKS], "readiness")
    wait_until(lambda: json.loads(run_volary("status admin/admin.toml --json"))["storage"]["is_active"])
    wait_for_new_versions()
    print("Three storage nodes join, and versions still commit.")
    assert {pod.stop_pod() for pod in trainers + storage_nodes + replicas} == {0}
    for bank in BANKS:
        shutil.rmtree(f"volumes/{bank}-store/data")
        assert initialize_replica(bank).startswith("Nothing was changed")
    check_waiting(start_replicas(BANKS))
    print("With every data volume lost, a repeated `store init` creates no store.")


def main():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        sys.exit("cannot create a network namespace; run this as root")
    script = "link set lo up\nlink add bridge0 up address 02:00:00:00:00:01 type bridge\n"
    run_command("ip", "-batch", "-", input=f"{script}address add 10.77.0.1/24 dev bridge0")
    os.chdir(directory := tempfile.mkdtemp(prefix="volary-chart-"))
    print(f"The logs are in {directory}.")
    create_consortium()
    with contextlib.ExitStack() as stack:

        def start_pod(name, **options):
            stack.callback((pod := Pod(name, **options)).stop_pod, signal.SIGKILL)
            return pod

        check_pods(start_pod)


if __name__ == "__main__":
    main()
