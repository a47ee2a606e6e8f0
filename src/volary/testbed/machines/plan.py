"""The prepared directory, which every machine gets. It holds what the seed does not determine or is slow to derive."""

import dataclasses
import secrets
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from volary.fraud.input.dataset import concatenate_datasets
from volary.identity.provisioning import Consortium
from volary.protocol.errors import InputError
from volary.protocol.roster import Role, get_bank
from volary.testbed.cluster.cluster import (
    get_link_rates,
    list_aggregator_ids,
    list_replica_ids,
    list_server_ids,
    list_storage_node_ids,
    provision_members,
    specify_servers,
)
from volary.testbed.data.dataset_files import save_dataset
from volary.testbed.data.workload import Workload, create_workload, save_trainer_data
from volary.testbed.machines.overlay import OverlayNetwork, Placement
from volary.testbed.machines.schedule import PlannedFault, plan_faults
from volary.testbed.models import ModelSettings, create_model
from volary.testbed.output import RunPaths
from volary.testbed.runner import create_checked_workload
from volary.testbed.scenario.spec import Scenario
from volary.testbed.scenario.topology import Topology

_PLAN_NAME = "plan.json"
_FRAUDS_NAME = "frauds"
_GENESIS_MODEL_NAME = "model.bin"
_MAX_FRAUD_ROW_COUNT = 100_000
_ATTACKER_MEMORY_FACTOR = 1.5


class PlanOptions(msgspec.Struct, frozen=True, kw_only=True):
    hosts: list[str]
    port: int
    drain_seconds: float
    data_directory: Path | None


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    plan_id: str
    scenario: Scenario
    model_settings: ModelSettings
    """Its schema has statistics, which another processor might round differently."""
    data_directory: Path | None
    drain_seconds: float
    """The store runs this long after the trainers' stop, for outcome lookups and the audit."""
    placement: Placement
    faults: list[PlannedFault]
    consortium: Consortium

    @property
    def observer_index(self) -> int:
        return len(list_server_ids(self.scenario))

    def load_workload(self) -> Workload:
        workload = create_workload(self.scenario, self.data_directory)
        return dataclasses.replace(workload, model_settings=self.model_settings)

    def get_machine_index(self, member_id: str) -> int:
        return self.placement.machine_by_site[get_bank(member_id)]


def place_sites(scenario: Scenario, topology: Topology, hosts: Sequence[str]) -> dict[str, int]:
    """Each server has a machine. The next one has the monitor and the aggregators, and the rest have whole banks."""
    observer_index, banks = len(list_server_ids(scenario)), topology.trainers_by_bank
    if not observer_index + 2 <= len(hosts) <= observer_index + 1 + len(banks):
        raise InputError(
            f"--hosts has {len(hosts)} names, expected {observer_index + 2} to {observer_index + 1 + len(banks)}:"
            " one per replica and storage node, one for the observer, and at least one for the banks"
        )
    if len(set(hosts)) < len(hosts) or not all(hosts):
        raise InputError(f"--hosts is {','.join(hosts)!r}, expected distinct names that are not empty")
    machine_by_site = {get_bank(member_id): index for index, member_id in enumerate(list_server_ids(scenario))}
    machine_by_site |= dict.fromkeys(map(get_bank, list_aggregator_ids(scenario)), observer_index)
    bank_loads = {
        bank: sum(_ATTACKER_MEMORY_FACTOR if member_id in topology.attackers else 1 for member_id in member_ids)
        for bank, member_ids in banks.items()
    }
    machine_loads = dict.fromkeys(range(observer_index + 1, len(hosts)), 0.0)
    for bank in sorted(banks, key=bank_loads.__getitem__, reverse=True):
        machine_by_site[bank] = index = min(machine_loads, key=machine_loads.__getitem__)
        machine_loads[index] += bank_loads[bank]
    return machine_by_site


def prepare_plan(scenario: Scenario, directory: Path, options: PlanOptions) -> Plan:
    if (directory := directory.absolute()).exists():
        raise InputError(f"{directory} exists, expected the path of a new directory")
    workload = create_checked_workload(scenario, options.data_directory)
    topology = workload.topology
    placement = Placement(options.hosts, options.port, place_sites(scenario, topology, options.hosts))
    member_ids = {
        Role.REPLICA: list_replica_ids(scenario),
        Role.STORAGE: list_storage_node_ids(scenario),
        Role.AGGREGATOR: list_aggregator_ids(scenario),
        Role.TRAINER: topology.trainer_ids,
    }
    faults = plan_faults(scenario, member_ids)
    _save_fraud_sample(workload, directory / _FRAUDS_NAME)
    servers = specify_servers(scenario, OverlayNetwork(get_link_rates(scenario, topology), placement))
    plan = Plan(
        plan_id=secrets.token_hex(4),
        scenario=scenario,
        model_settings=workload.model_settings,
        data_directory=options.data_directory and options.data_directory.absolute(),
        drain_seconds=options.drain_seconds,
        placement=placement,
        faults=faults,
        consortium=provision_members(scenario, workload, servers, directory / "consortium"),
    )
    (plan.consortium.genesis_directory / _GENESIS_MODEL_NAME).unlink()

    def encode_path(path: Path) -> str:
        return str(path.relative_to(directory) if path.is_relative_to(directory) else path)

    (directory / _PLAN_NAME).write_bytes(msgspec.json.encode(plan, enc_hook=encode_path))
    return plan


def load_plan(directory: Path) -> Plan:
    try:
        encoded = (directory / _PLAN_NAME).read_bytes()
        return msgspec.json.decode(encoded, type=Plan, dec_hook=lambda _, path: directory.absolute() / path)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{directory} is not from `volary testbed machines prepare`: {error}") from error


def _save_fraud_sample(workload: Workload, directory: Path) -> None:
    """Attackers know frauds of all banks. Counting the records here spares the roster a second pass."""
    parts = []
    for trainer_id in workload.topology.trainer_ids:
        dataset = workload.load_trainer_data(trainer_id)
        workload.record_counts.setdefault(trainer_id, len(dataset))
        parts.append(dataset.select_rows(dataset.labels))
    frauds, rng = concatenate_datasets(parts), np.random.default_rng(workload.model_settings.seed)
    save_dataset(directory, frauds.select_rows(np.sort(rng.permutation(len(frauds))[:_MAX_FRAUD_ROW_COUNT])))


def derive_inputs(plan: Plan, directory: Path, machine_index: int, workload: Workload, paths: RunPaths) -> None:
    """Write version 0 for a replica, and the records of the machine's own trainers."""
    paths.model_settings.write_bytes(msgspec.json.encode(workload.model_settings))
    shutil.copytree(directory / _FRAUDS_NAME, paths.frauds)
    if machine_index < plan.scenario.store.replica_count:
        genesis_directory = get_local_consortium(plan, paths).genesis_directory
        shutil.copytree(plan.consortium.genesis_directory, genesis_directory)
        create_model(workload.model_settings).read_values().tofile(genesis_directory / _GENESIS_MODEL_NAME)
    for trainer_id in workload.topology.trainer_ids:
        if plan.get_machine_index(trainer_id) == machine_index:
            save_trainer_data(workload, paths, trainer_id)


def get_local_consortium(plan: Plan, paths: RunPaths) -> Consortium:
    return dataclasses.replace(plan.consortium, genesis_directory=paths.state / "genesis")
