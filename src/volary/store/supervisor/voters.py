"""Changes of etcd's members, made by a running voter.

Invariant: no change leaves fewer serving voters than a majority, and only the process at a replica's URL changes that
replica's member. etcd's own check is off (see process.py).
"""

import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence

from volary.protocol.errors import UnavailableError
from volary.protocol.roster import Member
from volary.retry import retry_operation
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor import cluster_api
from volary.store.supervisor.decisions import (
    get_majority,
    keeps_quorum,
    may_remove_member,
    merge_claims,
    select_remaining_replicas,
)
from volary.store.supervisor.messages import (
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

    async def apply_request(
        self, member_id: str, instance_id: str, operation: MembershipOperation
    ) -> tuple[EtcdMember, ...]:
        """Apply a peer's request. A replaced voter is removed before its successor would raise the majority."""
        if not isinstance(operation, ListMembers):
            report = await self._peers.fetch_report(member_id)
            if report is None or report.instance_id != instance_id:
                server = "no process" if report is None else "another process"
                raise UnavailableError(f"{server} answers at the url of {member_id}; was this machine replaced?")
            if isinstance(operation, RemoveMember):
                await self._check_removal(operation.etcd_id, member_id, report)
        if isinstance(operation, PromoteLearner):
            for member in await self.list_unlisted_members():
                if not member.is_learner:
                    await self.remove_if_confirmed(member)
        return await cluster_api.apply_operation(self._gateway, operation)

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

    async def _check_removal(self, etcd_id: int, requester_id: str, requester_report: Report) -> None:
        """A replica may remove a learner, or its own voter while the others have a quorum without it."""
        members = await cluster_api.list_members(self._gateway)
        for voter in (member for member in members if member.etcd_id == etcd_id and not member.is_learner):
            if voter.peer_url != self._peers.get_peer_urls().get(requester_id) or requester_report.is_running:
                raise UnavailableError(f"{voter.peer_url} is not a stopped member of {requester_id}")
            if not keeps_quorum(voter, members, await self._collect_reports_by_url()):
                raise UnavailableError(f"the other voters would have no quorum without {voter.peer_url}")

    async def _collect_reports(self) -> dict[str, Report]:
        return await self._peers.collect_reports() | {self._peers.member_id: self._create_report()}

    async def _collect_reports_by_url(self) -> dict[str, Report]:
        reports, peer_urls = await self._collect_reports(), self._peers.get_peer_urls()
        return {peer_urls[key]: report for key, report in reports.items() if key in peer_urls}
