"""Changes of etcd's members, made by a running voter.

Invariant: no change leaves fewer serving voters than a majority, and only the process at a replica's URL changes that
replica's member. etcd's own check is off (see process.py).
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

from volary.protocol.errors import UnavailableError
from volary.protocol.roster import Member
from volary.retry import retry_operation
from volary.store.etcd_proxy.loopback import encode_peer_url
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor import cluster_api
from volary.store.supervisor.decisions import (
    count_required_peers,
    get_majority,
    keeps_quorum,
    may_remove_member,
    merge_claims,
    select_remaining_replicas,
)
from volary.store.supervisor.gate import may_promote_learner, select_silent_member
from volary.store.supervisor.messages import (
    Absence,
    EtcdMember,
    ListMembers,
    MembershipOperation,
    PromoteLearner,
    RemoveMember,
    Report,
)
from volary.store.supervisor.peers import SupervisorPeers

logger = logging.getLogger(__name__)

_REMOVAL_TIMEOUT = 4.0
"""The removal of the leader is followed by an election."""

ClaimRemoval = Callable[[Callable[[Sequence[str]], set[str] | None]], Awaitable[None]]
"""Gets a function from the claimed member IDs to the new claim. Raises UnavailableError if that returns None."""


class Voters:
    def __init__(self, gateway: EtcdGateway, peers: SupervisorPeers, create_report: Callable[[], Report]) -> None:
        self._gateway = gateway
        self._peers = peers
        self._create_report = create_report
        self._silent_since: dict[EtcdMember, float] = {}

    async def apply_request(
        self, member_id: str, instance_id: str, operation: MembershipOperation
    ) -> tuple[EtcdMember, ...]:
        """Apply a peer's request. A replaced voter is removed before its successor would raise the majority."""
        if not isinstance(operation, ListMembers):
            await self._peers.check_instance(member_id, instance_id, is_answer_required=True)
        if isinstance(operation, RemoveMember):
            await self._check_removal(operation.etcd_id, member_id)
        if isinstance(operation, PromoteLearner):
            await self.check_learner_saved(operation.etcd_id, await cluster_api.list_members(self._gateway))
            for member in await self.list_unlisted_members():
                if not member.is_learner:
                    await self.remove_if_confirmed(member)
        return await cluster_api.apply_operation(self._gateway, operation)

    async def check_learner_saved(self, etcd_id: int, members: Sequence[EtcdMember]) -> None:
        """Raise UnavailableError unless the start gate permits the promotion of `etcd_id`."""
        reports = await self._collect_reports_by_url()
        learner = next((member for member in members if member.etcd_id == etcd_id), None)
        if learner is None or not may_promote_learner(learner, members, reports, len(self._peers.get_peer_urls())):
            raise UnavailableError(f"a majority has not yet saved the learner {etcd_id:x}")

    async def remove_silent_member(self, is_leader: bool, timeout: float, unreachable_timeout: float = 0.0) -> None:
        """Call periodically. The leader removes a member that is absent for a majority of the roster.

        That takes `timeout` seconds if it is stopped, and else `unreachable_timeout`. It is fenced by then, so it could
        not complete a quorum in place of a failed voter. One that answers delays no cold start.
        """
        silent_since, self._silent_since = self._silent_since, {}
        if not is_leader:
            return
        start_time, peer_urls = time.monotonic(), self._peers.get_peer_urls()
        peer_ids = {url: key for key, url in peer_urls.items() if key != self._peers.member_id}
        results = await asyncio.gather(*map(self._peers.probe_replica, peer_ids.values()))
        probes = dict(zip(peer_ids, results, strict=True))
        absences = {url: probe for url, probe in probes.items() if isinstance(probe, Absence)}
        reports = {url: probe for url, probe in probes.items() if isinstance(probe, Report)}
        for member in await cluster_api.list_members(self._gateway):
            if member.peer_url in absences:
                self._silent_since[member] = silent_since.get(member, start_time)

        # Release 0.8.0, which sends no clock, cannot probe for the leader. It accepts the leader's finding.
        answering_ids = [peer_ids[url] for url, report in reports.items() if report.clock_time is not None]
        silent_urls, leader_vote_count = set(), 1 + len(reports) - len(answering_ids)
        for member, since in self._silent_since.items():
            if (seconds := time.monotonic() - since) >= timeout:
                findings = await self._peers.collect_absences(peer_ids[member.peer_url], answering_ids)
                findings += leader_vote_count * [absences[member.peer_url]]
                count = len(findings) if seconds >= unreachable_timeout else findings.count(Absence.STOPPED)
                if count >= count_required_peers(len(peer_urls)):
                    silent_urls.add(member.peer_url)
        if silent_urls:
            members = await cluster_api.apply_operation(self._gateway, ListMembers())
            reports[peer_urls.get(self._peers.member_id, "")] = self._create_report()
            silent = select_silent_member(silent_urls, members, reports, len(peer_urls))
            if silent is not None and silent in self._silent_since:
                logger.warning("removing the etcd member of a silent replica", extra={"url": silent.peer_url})
                await cluster_api.apply_operation(self._gateway, RemoveMember(silent.etcd_id))

    async def migrate_loopback_urls(self) -> None:
        """A cluster of release 0.7.0 stores loopback URLs. They are replaced once all replicas know the aliases."""
        members = await cluster_api.list_members(self._gateway)
        pending = [item for item in members if not item.is_aliased and encode_peer_url(item.peer_url) != item.peer_url]
        reports = await self._collect_reports_by_url() if pending else {}
        if all(url in reports and reports[url].members is not None for url in self._peers.get_peer_urls().values()):
            for member in pending:
                await cluster_api.store_loopback_alias(self._gateway, member)

    async def list_unlisted_members(self) -> list[EtcdMember]:
        members = await cluster_api.list_members(self._gateway)
        return [member for member in members if member.peer_url not in self._peers.get_peer_urls().values()]

    async def remove_if_confirmed(self, member: EtcdMember) -> None:
        reports = await self._collect_reports_by_url()
        members = await cluster_api.apply_operation(self._gateway, ListMembers())
        if member in members and may_remove_member(member, members, reports):
            logger.info("removing an etcd member that the roster does not list", extra={"url": member.peer_url})
            await cluster_api.apply_operation(self._gateway, RemoveMember(member.etcd_id))

    async def remove_unlisted_members(self) -> None:
        """Return when every member is a replica of the roster, or raise UnavailableError."""

        async def attempt_removal() -> None:
            await self._gateway.commit_barrier()
            for member in await self.list_unlisted_members():
                await self.remove_if_confirmed(member)
            if urls := [member.peer_url for member in await self.list_unlisted_members()]:
                raise UnavailableError(f"etcd has not yet removed {', '.join(urls)}; keep that replica running")

        await retry_operation(attempt_removal, _REMOVAL_TIMEOUT, max_delay=0.2)

    async def prepare_roster_change(self, replicas: Mapping[str, Member], claim_removal: ClaimRemoval) -> None:
        """Raise UnavailableError unless the store keeps a quorum from the moment at which the roster has `replicas`."""
        current_replicas = self._peers.get_replicas()
        reports = await self._collect_reports()
        remaining_ids = select_remaining_replicas(current_replicas, replicas, reports)
        # A store of one replica has no other way to grow than to wait for the second.
        majority = 1 if len(current_replicas) == 1 else get_majority(len(replicas))
        if len(remaining_ids) < majority:
            raise UnavailableError(
                f"after this change {len(remaining_ids)} of {len(replicas)} replicas would serve, and {majority} must;"
                f" new, stopped or with a revoked certificate: {', '.join(sorted(replicas.keys() - remaining_ids))}"
            )
        if self._peers.member_id not in remaining_ids:
            raise UnavailableError(
                f"{self._peers.member_id} cannot revoke itself; list another replica in replica_urls"
            )
        serving_ids = {key for key in current_replicas.keys() & reports.keys() if reports[key].is_serving}
        # A replica whose report timed out may still vote. The sole survivor of two replicas cannot write a claim.
        removed_ids = current_replicas.keys() - replicas.keys() if len(current_replicas) > 2 else set()
        if revoked_ids := (serving_ids - remaining_ids) | removed_ids:
            await claim_removal(lambda claim: merge_claims(claim, revoked_ids, remaining_ids, len(current_replicas)))
        await self.remove_unlisted_members()
        voters = [member for member in await cluster_api.list_members(self._gateway) if not member.is_learner]
        peer_urls = {member.peer_url for member in replicas.values()}
        revoked_voters = [member for member in voters if member.peer_url not in peer_urls]
        if get_majority(len(voters) - len(revoked_voters)) < get_majority(len(voters)):
            # The roster change disconnects these voters. Until their removal, the quorum would need more of the others
            # than the new roster's majority. Stopped ones go first, since that may need the votes of the running ones.
            serving_urls = {current_replicas[key].peer_url for key in serving_ids}
            for member in sorted(revoked_voters, key=lambda member: member.peer_url in serving_urls):
                await self._remove_member(member)

    async def _remove_member(self, member: EtcdMember) -> None:
        async def attempt_removal() -> None:
            if member in await cluster_api.apply_operation(self._gateway, ListMembers()):
                await cluster_api.apply_operation(self._gateway, RemoveMember(member.etcd_id))

        logger.info("removing the etcd member of a replica that is being revoked", extra={"url": member.peer_url})
        await retry_operation(attempt_removal, _REMOVAL_TIMEOUT, max_delay=0.2)

    async def _check_removal(self, etcd_id: int, requester_id: str) -> None:
        """A replica may remove a learner, or its own voter while the others have a quorum without it."""
        members = await cluster_api.list_members(self._gateway)
        for voter in (member for member in members if member.etcd_id == etcd_id and not member.is_learner):
            reports = await self._collect_reports_by_url()
            is_stopped = voter.peer_url in reports and not reports[voter.peer_url].is_running
            if voter.peer_url != self._peers.get_peer_urls().get(requester_id) or not is_stopped:
                raise UnavailableError(f"{voter.peer_url} is not a stopped member of {requester_id}")
            if not keeps_quorum(voter, members, reports):
                raise UnavailableError(f"the other voters would have no quorum without {voter.peer_url}")

    async def _collect_reports(self) -> dict[str, Report]:
        return await self._peers.collect_reports() | {self._peers.member_id: self._create_report()}

    async def _collect_reports_by_url(self) -> dict[str, Report]:
        reports, peer_urls = await self._collect_reports(), self._peers.get_peer_urls()
        return {peer_urls[key]: report for key, report in reports.items() if key in peer_urls}
