"""Registers a stopped member as a new learner. Every step is derived from the member list, so it can be interrupted."""

import logging
import time
from collections.abc import Mapping

from volary.protocol.errors import UnavailableError
from volary.store.supervisor.decisions import count_required_peers, decide_join_step, should_evict_learner
from volary.store.supervisor.messages import AddLearner, EtcdMember, ListMembers, Membership, RemoveMember, Report
from volary.store.supervisor.peers import SupervisorPeers
from volary.store.supervisor.settings import SupervisorSettings

logger = logging.getLogger(__name__)


class LearnerRegistration:
    def __init__(self, peers: SupervisorPeers, settings: SupervisorSettings) -> None:
        self._peers = peers
        self._settings = settings
        self._blocked_since: dict[EtcdMember, float] = {}

    async def register_learner(self, reports: Mapping[str, Report]) -> Membership:
        """Remove the old etcd ID and add a new one, or raise UnavailableError; the caller then repeats the call.

        A successful return proves that a quorum without this member holds every committed entry.
        """
        membership = await self._peers.request_operation(reports, ListMembers())
        peer_url = membership.requester_url
        if peer_url is None:
            raise UnavailableError(f"the roster does not list {self._peers.member_id} as a replica")
        while True:
            step = decide_join_step(membership, peer_url)
            operation = self._evict_learner(step, reports) if isinstance(step, EtcdMember) else step
            membership = await self._peers.request_operation(reports, operation)
            logger.info("changed the etcd membership", extra={"operation": repr(operation)})
            if isinstance(operation, AddLearner):
                return Membership(membership.members, peer_url)

    async def register_confirmed_learner(self, reports: Mapping[str, Report]) -> Membership:
        """Like `register_learner`, for a log that may be intact. A majority of the other replicas must agree."""
        required_count = count_required_peers(len(self._peers.get_peer_urls()))
        if (count := sum(report.is_serving for report in reports.values())) < required_count:
            raise UnavailableError(f"it keeps its log: {count} replicas serve, and {required_count} must")
        membership = await self.register_learner(reports)
        own_url = membership.requester_url
        learners = {member for member in membership.members if member.is_learner and member.peer_url == own_url}
        barriers = await self._peers.collect_barriers(reports)
        count = sum(not learners.isdisjoint(members) for members in barriers.values())
        if count < required_count:
            raise UnavailableError(f"it keeps its log: {count} replicas confirm its removal, and {required_count} must")
        return membership

    def _evict_learner(self, learner: EtcdMember, reports: Mapping[str, Report]) -> RemoveMember:
        """Return the removal of `learner`, or raise UnavailableError while it may still be promoted."""
        blocked_seconds = time.monotonic() - self._blocked_since.setdefault(learner, time.monotonic())
        peer_urls = self._peers.get_peer_urls()
        running_urls = {peer_urls.get(peer_id) for peer_id, report in reports.items() if report.is_running}
        if not should_evict_learner(learner.peer_url in running_urls, blocked_seconds, self._settings):
            raise UnavailableError(f"{learner.peer_url} is rejoining, and etcd admits one learner at a time")
        return RemoveMember(learner.etcd_id)
