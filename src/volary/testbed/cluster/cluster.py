"""Provisions a consortium for a topology, and creates a handle for each of its nodes."""

import asyncio
import random
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from volary.configuration import ClientConfig, Section, save_config
from volary.identity.provisioning import DEFAULT_ADMIN_ID, Consortium, MemberSpec, provision_consortium
from volary.identity.roster import parse_url
from volary.protocol.roster import Role, get_bank
from volary.storage.config import StorageConfig
from volary.store.config import EtcdConfig, StoreConfig
from volary.testbed.checking.history import FaultEvent, HistoryWriter
from volary.testbed.cluster.auditor import AUDITOR_ID
from volary.testbed.cluster.monitor import MONITOR_ID
from volary.testbed.cluster.nodes import Node
from volary.testbed.cluster.plan import AttackPlan, TrainerPlan
from volary.testbed.data.workload import Workload
from volary.testbed.launch.process_server import ExitEvent, ProcessSpec
from volary.testbed.launch.processes import COMMAND_ENTRY_POINT, LaunchError, ProcessPool
from volary.testbed.models import create_model
from volary.testbed.network import LOOPBACK, Network, Site
from volary.testbed.output import RunPaths
from volary.testbed.scenario.spec import Scenario
from volary.testbed.scenario.topology import Topology
from volary.trainer.config import RelayConfig, TrainerConfig

TRAINER_MODULE = "volary.testbed.cluster.trainer_process"

TRAINER_NICENESS = 5
"""In production each trainer has its own machine, so trainers must not take the store's CPU time."""
_LOG_EXCERPT_LINE_COUNT = 15


def list_replica_ids(scenario: Scenario) -> list[str]:
    return [f"volary-store-{index + 1}/replica" for index in range(scenario.store.replica_count)]


def list_storage_node_ids(scenario: Scenario) -> list[str]:
    return [f"volary-storage-{index + 1}/storage" for index in range(scenario.store.storage_node_count)]


def list_server_ids(scenario: Scenario) -> list[str]:
    return [*list_replica_ids(scenario), *list_storage_node_ids(scenario)]


def list_aggregator_ids(scenario: Scenario) -> list[str]:
    return [f"volary-compute-{index + 1}/aggregator" for index in range(scenario.store.aggregator_count)]


def get_link_rates(scenario: Scenario, topology: Topology) -> dict[str, float | None]:
    """Return Mbit/s by site. Each replica, storage node and aggregator has a site of its own."""
    store_sites = map(get_bank, [*list_server_ids(scenario), *list_aggregator_ids(scenario)])
    return dict.fromkeys(store_sites, scenario.links.store_mbps if scenario.links else None) | topology.link_rates


def plan_trainer(scenario: Scenario, workload: Workload, paths: RunPaths, member_id: str) -> TrainerPlan:
    topology, attack = workload.topology, scenario.attack
    attack_plan, work_period = None, topology.work_periods[member_id]
    if member_id in topology.attackers:
        work_period = min(topology.work_periods.values())
        attack_plan = AttackPlan(
            name=attack.name,
            index=topology.attackers.index(member_id),
            count=len(topology.attackers),
            coalition_size=attack.coalition_size,
            start=attack.start,
            is_in_every_buffer=attack.placement.is_in_every_buffer,
            target_pattern=workload.target_pattern,
        )
    return TrainerPlan(
        member_id=member_id,
        output_directory=paths.directory,
        seed=scenario.seed,
        index=topology.trainer_ids.index(member_id),
        work_period_seconds=work_period,
        step_count=scenario.work.step_count,
        duration_seconds=scenario.duration_seconds,
        is_evaluating=scenario.is_evaluated,
        late_pattern_seconds=scenario.data.late_pattern_seconds,
        attack=attack_plan,
    )


def _reserve_url(network: Network, site: Site) -> str:
    return f"https://{site.address}:{network.reserve_port()}"


def specify_servers(scenario: Scenario, network: Network) -> list[MemberSpec]:
    """Return the replicas and the storage nodes."""
    servers = []
    for member_id in list_replica_ids(scenario):
        site = network.sites[get_bank(member_id)]
        url = _reserve_url(network, site)
        peer_url = _reserve_url(network, site) if scenario.store.backend == "etcd" else None
        servers.append(MemberSpec(member_id, Role.REPLICA, url, peer_url))
    for member_id in list_storage_node_ids(scenario):
        servers.append(MemberSpec(member_id, Role.STORAGE, _reserve_url(network, network.sites[get_bank(member_id)])))
    return servers


def provision_members(
    scenario: Scenario, workload: Workload, servers: Sequence[MemberSpec], directory: Path
) -> Consortium:
    topology, model = workload.topology, create_model(workload.model_settings)
    members = [
        *servers,
        *(MemberSpec(member_id, Role.AGGREGATOR) for member_id in list_aggregator_ids(scenario)),
        *(
            MemberSpec(member_id, Role.TRAINER, record_count=workload.count_records(member_id))
            for member_id in topology.trainer_ids
        ),
        MemberSpec(MONITOR_ID, Role.AGGREGATOR),
        *([MemberSpec(AUDITOR_ID, Role.AGGREGATOR)] if scenario.is_audited else []),
    ]
    tensors, application = model.layout.split(model.read_values()), model.application
    return provision_consortium(directory, members, tensors, topology.parameters, application)


def describe_exit(spec: ProcessSpec, event: ExitEvent) -> str:
    excerpt = Path(spec.log_path).read_text(errors="replace").splitlines()[-_LOG_EXCERPT_LINE_COUNT:]
    return "\n".join([f"{spec.name} exited with code {event.exit_code}; {spec.log_path} ends with:", *excerpt])


@dataclass(kw_only=True)
class Cluster:
    """Construction writes every node's credentials and configuration, and starts nothing."""

    scenario: Scenario
    workload: Workload
    paths: RunPaths
    network: Network
    pool: ProcessPool
    history: HistoryWriter
    on_unexpected_exit: Callable[[Node, ExitEvent], None]
    on_fault: Callable[[FaultEvent], None]
    prepared_consortium: Consortium | None = None
    """None: provision a new one."""
    nodes: dict[str, Node] = field(init=False, default_factory=dict)
    consortium: Consortium = field(init=False)
    replica_urls: dict[str, str] = field(init=False)

    def __post_init__(self) -> None:
        servers = specify_servers(self.scenario, self.network)
        self.replica_urls = {server.member_id: str(server.url) for server in servers if server.role is Role.REPLICA}
        self.consortium = self.prepared_consortium or provision_members(
            self.scenario, self.workload, servers, self.paths.state / "consortium"
        )
        save_config(self.paths.admin_config, self.create_client_config(DEFAULT_ADMIN_ID))
        for server in servers:
            (self._add_replica if server.role is Role.REPLICA else self._add_storage_node)(server)
        for member_id in list_aggregator_ids(self.scenario):
            self._add_command(member_id, Role.AGGREGATOR, self.create_client_config(member_id), ["aggregate"])
        for trainer_ids in self.workload.topology.trainers_by_bank.values():
            self._add_trainers(trainer_ids)

    @property
    def local_nodes(self) -> list[Node]:
        return [node for node in self.nodes.values() if not node.site.is_remote]

    def select_nodes(self, role: Role) -> list[Node]:
        return [node for node in self.nodes.values() if node.role is role]

    def get_site(self, member_id: str) -> Site:
        return self.network.sites[get_bank(member_id)]

    def create_client_config(self, member_id: str) -> ClientConfig:
        credentials = self.consortium.credentials[member_id]
        return ClientConfig(credentials=credentials, replica_urls=tuple(self.replica_urls.values()))

    def record_fault(self, event: FaultEvent) -> None:
        self.history.record_event(event)
        self.on_fault(event)

    async def run_process(self, spec: ProcessSpec) -> None:
        """Run a process that is no node until it exits, and raise LaunchError if it fails."""
        event = await self.pool.spawn_process(spec).wait_for_exit()
        if event.exit_code != 0:
            raise LaunchError(describe_exit(spec, event))

    async def initialize_replicas(self) -> None:
        """Initialize the data directory of each replica on this machine."""
        replicas = [node for node in self.local_nodes if node.role is Role.REPLICA]
        specs = (self.specify_command(node.member_id, ["store", "init", str(node.config_path)]) for node in replicas)
        await asyncio.gather(*map(self.run_process, specs))

    def start_nodes(self, role: Role) -> None:
        for node in self.select_nodes(role):
            node.start_process()

    async def kill_nodes(self, *roles: Role) -> None:
        await asyncio.gather(*(node.kill_process() for node in self.nodes.values() if node.role in roles))

    def specify_command(self, member_id: str, arguments: Sequence[str]) -> ProcessSpec:
        """Describe `volary ARGUMENTS` at the member's site, with output in the member's log."""
        return self._specify_process(member_id, COMMAND_ENTRY_POINT, [sys.executable, "-P", "-m", "volary", *arguments])

    def _specify_process(
        self, member_id: str, entry_point: str, arguments: Sequence[str], niceness: int = 0
    ) -> ProcessSpec:
        namespace_path = self.get_site(member_id).namespace_path
        return ProcessSpec(
            name=member_id,
            entry_point=entry_point,
            arguments=tuple(arguments),
            log_path=str(self.paths.get_log_path(member_id)),
            namespace_path=None if namespace_path is None else str(namespace_path),
            niceness=niceness,
        )

    def _add_replica(self, replica: MemberSpec) -> None:
        etcd = None
        if replica.peer_url is not None:
            etcd = EtcdConfig(listen_client_url=_reserve_url(self.network, LOOPBACK), listen_peer_url=replica.peer_url)
        host, port = parse_url(self.replica_urls[replica.member_id])
        config = StoreConfig(
            credentials=self.consortium.credentials[replica.member_id],
            data_directory=self.paths.get_data_directory(replica.member_id),
            genesis_directory=self.consortium.genesis_directory,
            listen_host=host,
            listen_port=port,
            etcd=etcd,
            retention=self.scenario.store.retention,
        )
        self._add_command(replica.member_id, Role.REPLICA, config, ["store", "run"])

    def _add_storage_node(self, node: MemberSpec) -> None:
        host, port = parse_url(str(node.url))
        config = StorageConfig(
            credentials=self.consortium.credentials[node.member_id],
            replica_urls=tuple(self.replica_urls.values()),
            slice_directory=self.paths.get_data_directory(node.member_id),
            listen_host=host,
            listen_port=port,
        )
        self._add_command(node.member_id, Role.STORAGE, config, ["storage", "run"])

    def _add_command(self, member_id: str, role: Role, config: Section, command: Sequence[str]) -> None:
        spec = self.specify_command(member_id, [*command, str(self.paths.get_config_path(member_id))])
        self._add_node(role, config, spec)

    def _add_trainers(self, trainer_ids: Sequence[str]) -> None:
        """Add one bank's trainers. Their relays listen on loopback, which the bank's link does not limit."""
        has_relays = self.scenario.banks.has_relays and len(trainer_ids) > 1
        relay_urls = {member_id: _reserve_url(self.network, LOOPBACK) for member_id in trainer_ids if has_relays}
        for member_id in trainer_ids:
            config = TrainerConfig(
                credentials=self.consortium.credentials[member_id],
                replica_urls=tuple(self.replica_urls.values()),
                state_directory=self.paths.get_data_directory(member_id),
                timeout_seconds=2 * self.scenario.duration_seconds + 60,
                min_submit_interval_seconds=self.scenario.work.min_submit_interval_seconds,
                relay=RelayConfig(url=relay_urls[member_id], peer_urls=(*relay_urls.values(),)) if has_relays else None,
            )
            if (checkpoint_interval := self.scenario.work.checkpoint_interval_seconds) is not None:
                spread = self.scenario.work.checkpoint_interval_spread
                checkpoint_interval *= 1 + random.Random(f"{self.scenario.seed} {member_id}").uniform(-spread, spread)
                config = replace(config, checkpoint_interval_seconds=checkpoint_interval)
            config_path = self.paths.get_config_path(member_id)
            plan_path = config_path.with_name("plan.toml")
            arguments = [str(config_path), str(plan_path)]
            spec = self._specify_process(member_id, f"{TRAINER_MODULE}:run_trainer", arguments, TRAINER_NICENESS)
            self._add_node(Role.TRAINER, config, spec)
            save_config(plan_path, plan_trainer(self.scenario, self.workload, self.paths, member_id))

    def _add_node(self, role: Role, config: Section, spec: ProcessSpec) -> None:
        member_id = spec.name
        config_path = self.paths.get_config_path(member_id)
        for directory in (config_path.parent, self.paths.get_data_directory(member_id).parent):
            directory.mkdir(parents=True, exist_ok=True)
        save_config(config_path, config)
        self.nodes[member_id] = Node(
            member_id=member_id,
            role=role,
            site=self.get_site(member_id),
            spec=spec,
            config_path=config_path,
            data_directory=self.paths.get_data_directory(member_id),
            pool=self.pool,
            history=self.history,
            on_unexpected_exit=self.on_unexpected_exit,
        )
