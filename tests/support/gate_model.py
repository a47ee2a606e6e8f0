"""A model of etcd under the start gate. Every admission, removal and promotion is decided by the production code.

The committed history is one list, and each log is a prefix of it. A round of Raft is atomic. The invariant is checked
after every step: no quorum of connected voters can elect a log that lacks a committed entry.

Not modelled: terms, uncommitted entries, messages in flight and roster changes.
"""

import itertools
import random
from dataclasses import dataclass, field, replace

from volary.store.supervisor import gate
from volary.store.supervisor.decisions import decide_join_step, get_majority, keeps_quorum
from volary.store.supervisor.messages import AddLearner, DirectoryState, EtcdMember, Membership, RemoveMember, Report
from volary.store.supervisor.wal import LogPosition


class LostEntryError(AssertionError):
    pass


@dataclass(frozen=True)
class Disk:
    etcd_id: int = 0
    """0 for an empty disk."""
    log_length: int = 0
    members: tuple[EtcdMember, ...] | None = None
    is_learner: bool = False


@dataclass(eq=False)
class Node:
    url: str
    disk: Disk
    admitted_urls: frozenset[str] | None = frozenset()
    is_fenced: bool = True
    must_rejoin: bool = False
    snapshots: list[Disk] = field(default_factory=list)

    def write_disk(self, **changes):
        self.snapshots.append(self.disk)
        self.disk = replace(self.disk, **changes)

    def fence(self):
        self.admitted_urls, self.is_fenced, self.must_rejoin = frozenset(), True, False

    def admits(self, other):
        return self.admitted_urls is None or other.url in self.admitted_urls


class GateModel:
    """`faulty_count` fixed replicas can be reverted or wiped any number of times.

    With `is_extended`, a gate may get only some of a quorum's barriers, and wiped voters may resume their IDs.
    """

    def __init__(self, replica_count, faulty_count, seed, is_extended=False):
        self.rng = random.Random(seed)
        members = tuple(EtcdMember(index + 1, f"replica{index}") for index in range(replica_count))
        self.history = [members]
        """By log index: the members after that entry."""
        self.nodes = [Node(member.peer_url, Disk(member.etcd_id, 1)) for member in members]
        self.faulty_nodes = self.nodes[:faulty_count]
        self.trace = []
        self.is_extended = is_extended
        self.resumption_count = 0
        self._etcd_ids = itertools.count(replica_count + 1)

    def run_steps(self, step_count):
        steps = {self.write_entry: 4, self.pass_gates: 4, self.save_members: 2, self.remove_silent_member: 1}
        steps |= {self.advance_rejoin: 5, self.restart_nodes: 1, self.revert_disks: 1}
        steps |= {self.resume_ids: 2} if self.is_extended else {}
        for step in self.rng.choices(list(steps), list(steps.values()), k=step_count):
            step(self._draw_reachable_nodes())
            self.trace.append((step.__name__, [(node.disk, node.admitted_urls) for node in self.nodes]))
            self.check_invariant()

    def check_invariant(self):
        for leader in self.nodes:
            if leader.disk.log_length < len(self.history) and self._find_quorum(leader, self.nodes):
                raise LostEntryError(f"{leader.url} can be elected after {self.trace[-6:]}")

    def recover_store(self):
        """Return whether all replicas become voters once every one of them is reachable."""
        self.is_extended = False
        for _ in range(4 * len(self.nodes)):
            for step in (self.resume_ids, self.pass_gates, self.write_entry, self.save_members, self.advance_rejoin):
                step(self.nodes)
        return not any(node.is_fenced for node in self.nodes)

    def write_entry(self, nodes):
        if self._commit_barrier(nodes):
            self._append_entry(nodes, self.history[-1])

    def pass_gates(self, nodes):
        for node in nodes:
            if node.is_fenced and node.disk.etcd_id:
                quorum = self._commit_barrier([other for other in nodes if other is not node])
                serving = quorum[: self.rng.randint(1, len(self.nodes))] if self.is_extended else quorum
                barriers = {other.url: self.history[-1] for other in serving}
                reports = self._create_reports(nodes, serving)
                decision = gate.decide_gate(node.url, node.disk.etcd_id, reports, barriers)
                node.must_rejoin = isinstance(decision, gate.Rejoin)
                if isinstance(decision, gate.Admit):
                    node.admitted_urls = decision.peer_urls

    def resume_ids(self, nodes):
        current_ids = {member.etcd_id for member in self.history[-1]}
        for node in [node for node in nodes if node.disk.etcd_id not in current_ids]:
            reports = self._create_reports(nodes, self._commit_barrier(nodes))
            members = gate.select_resumed_members(node.url, reports)
            if members and isinstance(decision := gate.decide_gate(node.url, 0, reports, {}), gate.Admit):
                [etcd_id] = (member.etcd_id for member in members if member.peer_url == node.url)
                node.write_disk(etcd_id=etcd_id, log_length=0, members=None, is_learner=False)
                node.admitted_urls = decision.peer_urls
                self.resumption_count += 1

    def save_members(self, nodes):
        for node in nodes:
            if not node.is_fenced:
                node.write_disk(members=self.history[node.disk.log_length - 1])

    def remove_silent_member(self, nodes):
        if quorum := self._commit_barrier(nodes):
            silent_urls = {node.url for node in self.nodes if node not in nodes}
            reports = self._create_reports(nodes, quorum)
            if member := gate.select_silent_member(silent_urls, self.history[-1], reports, len(self.nodes)):
                self._append_entry(nodes, tuple(other for other in self.history[-1] if other != member))

    def advance_rejoin(self, nodes):
        if not (quorum := self._commit_barrier(nodes)):
            return
        members, reports = self.history[-1], self._create_reports(nodes, quorum)
        for node in self.rng.sample(nodes, len(nodes)):
            learner = EtcdMember(node.disk.etcd_id, node.url, is_learner=True)
            if learner in members and node.disk.log_length == len(self.history):
                if gate.may_promote_learner(learner, members, reports, len(self.nodes)):
                    node.write_disk(is_learner=False)
                    voter = EtcdMember(learner.etcd_id, node.url)
                    self._append_entry(nodes, tuple(voter if item == learner else item for item in members))
                return
            if node.must_rejoin or not node.disk.etcd_id:
                self._apply_join_step(node, nodes, reports)
                return

    def restart_nodes(self, nodes):
        for node in self.rng.sample(nodes, self.rng.randint(1, len(nodes))):
            node.fence()

    def revert_disks(self, _):
        """A revert with memory passes no gate. The model assumes that each outdated replica is fenced by then."""
        is_with_memory = self.rng.random() < 0.2
        for node in self.nodes:
            if is_with_memory and node.disk.log_length < len(self.history):
                node.fence()
        for node in self.faulty_nodes:
            if node.snapshots and self.rng.random() < 0.8:
                node.disk = Disk() if self.rng.random() < 0.1 else self.rng.choice(node.snapshots)
                node.fence()
                if is_with_memory and node.disk.etcd_id:
                    node.admitted_urls = None

    def _apply_join_step(self, node, nodes, reports):
        members = self.history[-1]
        match decide_join_step(Membership(members, node.url), node.url):
            case RemoveMember(etcd_id):
                [member] = (item for item in members if item.etcd_id == etcd_id)
                if keeps_quorum(member, members, reports):
                    self._append_entry(nodes, tuple(item for item in members if item != member))
            case AddLearner():
                etcd_id = next(self._etcd_ids)
                self._append_entry(nodes, members := (*members, EtcdMember(etcd_id, node.url, is_learner=True)))
                node.write_disk(etcd_id=etcd_id, log_length=0, members=members, is_learner=True)
                node.admitted_urls, node.must_rejoin = None, False
            case learner if learner.peer_url not in reports or self._has_lost_id(learner):
                self._append_entry(nodes, tuple(item for item in members if item != learner))

    def _has_lost_id(self, member):
        return all(node.disk.etcd_id != member.etcd_id for node in self.nodes)

    def _draw_reachable_nodes(self):
        majority = get_majority(len(self.nodes))
        return self.rng.sample(self.nodes, self.rng.randint(majority, len(self.nodes)))

    def _create_reports(self, nodes, serving_nodes):
        return {
            node.url: Report(
                directory_state=DirectoryState.TRUSTED if node.disk.etcd_id else DirectoryState.EMPTY,
                position=LogPosition(1, node.disk.log_length),
                etcd_id=node.disk.etcd_id,
                is_running=bool(node.disk.etcd_id),
                is_serving=node in serving_nodes,
                peer_urls=frozenset(other.url for other in self.nodes),
                members=node.disk.members,
                is_learner=node.disk.is_learner,
            )
            for node in nodes
        }

    def _list_followers(self, leader, nodes, members):
        etcd_ids = {member.etcd_id for member in members}
        return [
            node
            for node in nodes
            if node.disk.etcd_id in etcd_ids
            and (node is leader or (node.admits(leader) and leader.admits(node)))
            and node.disk.log_length <= leader.disk.log_length
        ]

    def _find_quorum(self, leader, nodes):
        """etcd applies a change of the members after its commit, so the leader may still use the previous ones."""
        for members in reversed(self.history[max(0, leader.disk.log_length - 2) : leader.disk.log_length]):
            voters = [member for member in members if not member.is_learner]
            quorum = self._list_followers(leader, nodes, voters)
            if leader in quorum and len(quorum) >= get_majority(len(voters)) and leader.admitted_urls != frozenset():
                return [leader, *(node for node in quorum if node is not leader)]
        return []

    def _commit_barrier(self, nodes):
        """Return the voters that took part, the leader first. Learners receive the log too."""
        voters = [member for member in self.history[-1] if not member.is_learner]
        for leader in nodes:
            quorum = self._list_followers(leader, nodes, voters)
            if self._find_quorum(leader, nodes) and leader in quorum and len(quorum) >= get_majority(len(voters)):
                for node in self._list_followers(leader, nodes, self.history[-1]):
                    if node.disk.log_length < len(self.history):
                        node.write_disk(log_length=len(self.history))
                    if node in quorum:
                        node.admitted_urls, node.is_fenced = None, False
                return [leader, *(node for node in quorum if node is not leader)]
        return []

    def _append_entry(self, nodes, members):
        for node in nodes:
            is_member = any(member.etcd_id == node.disk.etcd_id for member in self.history[-1])
            if is_member and node.admitted_urls is None and node.disk.log_length == len(self.history):
                node.write_disk(log_length=len(self.history) + 1)
        self.history.append(members)
        for node in self.nodes:
            if not node.is_fenced and all(member.etcd_id != node.disk.etcd_id for member in members):
                node.is_fenced = True  # Its etcd may still run and vote, but commits no barrier.
