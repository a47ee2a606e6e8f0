"""What each machine runs. `prepare_run` writes credentials and configuration; each machine generates the rest."""

import dataclasses
import itertools
import random
import shutil

import msgspec

from volary.configuration import ClientConfig, load_config, save_config
from volary.protocol.errors import InputError
from volary.protocol.roster import Role, get_bank
from volary.testbed.attacks import load_attack
from volary.testbed.attacks.standard import flip_sign
from volary.testbed.data.workload import create_workload, save_workload
from volary.testbed.launch.cluster import Cluster, list_replica_ids
from volary.testbed.launch.monitor import MONITOR_ID
from volary.testbed.launch.process_server import ProcessSpec
from volary.testbed.models import create_model
from volary.testbed.network import Network, Site
from volary.testbed.reporting.output import RunPaths
from volary.testbed.scenario.spec import Scenario
from volary.trainer.config import TrainerConfig

TRAINER_MODULE = "benchmarks.consortium_run.trainer"
FIRST_PORT = 7000
CHECKPOINT_INTERVAL_SECONDS = (120, 480)
"""Drawn per trainer: with one interval, all trainers of a machine would write their models to its disk at once."""


class Crash(msgspec.Struct):
    fault_number: int
    member_id: str
    at_seconds: float
    duration_seconds: float | None


class Plan(msgspec.Struct):
    """Machines are numbered: one per replica, then the observer, then the trainers' machines."""

    hosts: list[str]
    machines: list[list[ProcessSpec]]
    link_rates: dict[str, float]
    crashes: list[Crash]
    format_version: int = 1

    def get_role(self, machine_index):
        if not 0 <= machine_index < len(self.machines):
            raise InputError(f"--machine-index is {machine_index}, expected 0 to {len(self.machines) - 1}")
        if machine_index == len(self.hosts):
            return Role.OBSERVER
        return Role.REPLICA if machine_index < len(self.hosts) else Role.TRAINER


class Run:
    def __init__(self, directory):
        self.paths = RunPaths(directory)
        self.scenario = load_config(directory / "scenario.toml", Scenario)
        self.plan = msgspec.json.decode((directory / "plan.json").read_bytes(), type=Plan)
        self.workload = create_workload(self.scenario)

    def load_observer_config(self):
        return load_config(self.paths.state / "observer.toml", ClientConfig)

    def generate_inputs(self, machine_index):
        """Write what is too large to copy: version 0 for a replica, and the records of this machine's trainers."""
        role = self.plan.get_role(machine_index)
        if role is Role.REPLICA:
            create_model(self.workload.model_settings).read_values().tofile(get_genesis_model_path(self.paths))
        elif role is Role.TRAINER:
            banks = {get_bank(spec.name) for spec in self.plan.machines[machine_index]}
            self.save_datasets(banks, get_machine_paths(self.paths, machine_index))

    def save_datasets(self, banks, paths):
        topology = self.workload.topology
        trainers_by_bank = {bank: topology.trainers_by_bank[bank] for bank in banks}
        topology = dataclasses.replace(topology, trainers_by_bank=trainers_by_bank)
        shutil.rmtree(paths.state, ignore_errors=True)
        paths.state.mkdir(parents=True)
        save_workload(dataclasses.replace(self.workload, topology=topology), paths)


class PlannedNetwork(Network):
    """Gives each replica its host's address. It opens no socket, because the machines are elsewhere."""

    def __init__(self, banks, hosts_by_site):
        super().__init__(banks)
        self.sites |= {site: Site(host) for site, host in hosts_by_site.items()}
        self._ports = itertools.count(FIRST_PORT)

    def reserve_port(self):
        return next(self._ports)


def get_machine_paths(paths, machine_index):
    return RunPaths(paths.directory / "machines" / str(machine_index))


def get_genesis_model_path(paths):
    return paths.state / "consortium" / "genesis" / "model.bin"


def prepare_run(directory, scenario_path, hosts, trainer_machine_count):
    scenario = load_config(scenario_path, Scenario)
    check_scenario(scenario, hosts, trainer_machine_count)
    workload, paths = create_workload(scenario), RunPaths(directory)
    topology, replica_ids = workload.topology, list_replica_ids(scenario)
    paths.state.mkdir(parents=True)
    shutil.copy(scenario_path, directory / "scenario.toml")
    network = PlannedNetwork(topology.trainers_by_bank, dict(zip(map(get_bank, replica_ids), hosts, strict=True)))
    unused = dict.fromkeys(["pool", "history", "on_unexpected_exit", "on_fault"])
    cluster = Cluster(scenario=scenario, workload=workload, paths=paths, network=network, **unused)
    save_config(paths.state / "observer.toml", cluster.create_client_config(MONITOR_ID))
    get_genesis_model_path(paths).unlink()
    rng = random.Random(scenario.seed)
    for node in cluster.select_nodes(Role.TRAINER):
        config, interval = load_config(node.config_path, TrainerConfig), rng.uniform(*CHECKPOINT_INTERVAL_SECONDS)
        save_config(node.config_path, msgspec.structs.replace(config, checkpoint_interval_seconds=interval))
    machines = [*([member_id] for member_id in replica_ids), [], *assign_banks(topology, trainer_machine_count)]
    plan = Plan(
        hosts=hosts,
        machines=[[cluster.nodes[member_id].spec for member_id in machine] for machine in machines],
        link_rates=assign_link_rates(scenario, topology),
        crashes=list(draw_crashes(cluster, rng)),
    )
    (directory / "plan.json").write_bytes(msgspec.json.encode(plan))


def check_scenario(scenario, hosts, trainer_machine_count):
    requirements = {
        "one of --hosts per replica": len(hosts) == scenario.store.replica_count,
        "--trainer-machine-count from 1 to `banks.count`": 1 <= trainer_machine_count <= scenario.banks.count,
        "a `links` table without `store_mbps`": scenario.links is not None and scenario.links.store_mbps is None,
        "`store.aggregator_count` = 0": scenario.store.aggregator_count == 0,
        "`attack.name` = none or sign_flip": load_attack(scenario.attack.name).craft_update in (None, flip_sign),
        "faults that kill a `count` of target replica or trainer": all(
            fault.kind == "kill" and fault.target in ("replica", "trainer") and not fault.members
            for fault in scenario.faults
        ),
        "neither `random_faults` nor `is_audited`": scenario.random_faults is None and not scenario.is_audited,
    }
    if unmet := [requirement for requirement, is_met in requirements.items() if not is_met]:
        raise InputError(f"this benchmark needs {'; '.join(unmet)}")


def assign_banks(topology, machine_count):
    """Return each machine's trainer IDs. Banks stay whole, and the largest are assigned first."""
    machines = [[] for _ in range(machine_count)]
    for trainer_ids in sorted(topology.trainers_by_bank.values(), key=len, reverse=True):
        min(machines, key=len).extend(trainer_ids)
    return machines


def assign_link_rates(scenario, topology):
    """The test bed's rates, except that every bank of the largest size gets the lowest rate: the worst case."""
    max_size = max(map(len, topology.trainers_by_bank.values()))
    largest_banks = [bank for bank, trainer_ids in topology.trainers_by_bank.items() if len(trainer_ids) == max_size]
    return topology.link_rates | dict.fromkeys(largest_banks, scenario.links.min_mbps)


def draw_crashes(cluster, rng):
    for number, fault in enumerate(cluster.scenario.faults):
        member_ids = [node.member_id for node in cluster.select_nodes(Role(fault.target))]
        for member_id in rng.sample(member_ids, min(fault.count, len(member_ids))):
            yield Crash(number, member_id, fault.at_seconds, fault.duration_seconds)
