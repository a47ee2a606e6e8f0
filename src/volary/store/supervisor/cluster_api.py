"""etcd's cluster and maintenance calls, on the local member."""

import msgspec

from volary.store.etcd_proxy.loopback import decode_peer_url, encode_peer_url
from volary.store.metadata.etcd import RangeResponse
from volary.store.metadata.gateway import EtcdGateway, Header, Response, RevisionRangeError
from volary.store.supervisor.database import KeyValue, compute_ledger_hash
from volary.store.supervisor.messages import (
    AddLearner,
    EtcdMember,
    ListMembers,
    MembershipOperation,
    PromoteLearner,
    RemoveMember,
)

_STATUS_TIMEOUT = 2.0
_TRANSFER_TIMEOUT = 1.0
"""etcd abandons a transfer after one election timeout."""
_DEFRAGMENT_TIMEOUT = 600.0


class EtcdStatus(msgspec.Struct, frozen=True, rename="camel"):
    header: Header
    leader: int = 0
    """The leader's etcd ID, or 0."""
    is_learner: bool = False
    raft_applied_index: int = 0
    db_size: int = 0
    db_size_in_use: int = 0
    errors: tuple[str, ...] = ()

    @property
    def has_space_alarm(self) -> bool:
        """At any member."""
        return any("NOSPACE" in error for error in self.errors)


class _Member(msgspec.Struct, rename={"etcd_id": "ID", "peer_urls": "peerURLs", "is_learner": "isLearner"}):
    etcd_id: int
    peer_urls: tuple[str, ...]
    is_learner: bool = False


class _MemberList(msgspec.Struct):
    members: tuple[_Member, ...]


class _Alarm(msgspec.Struct, rename={"etcd_id": "memberID"}):
    etcd_id: int
    alarm: str


class _AlarmList(msgspec.Struct):
    alarms: tuple[_Alarm, ...] = ()


async def get_status(gateway: EtcdGateway) -> EtcdStatus:
    """etcd answers only once it has applied an entry that it proposed after its start, so it has caught up."""
    return await gateway.call(
        "maintenance/status", {}, EtcdStatus, timeout_seconds=_STATUS_TIMEOUT, requires_leader=False
    )


async def list_members(gateway: EtcdGateway) -> tuple[EtcdMember, ...]:
    """Return the members that the local member has applied."""
    response = await gateway.call("cluster/member/list", {}, _MemberList)
    return tuple(
        EtcdMember(item.etcd_id, url := decode_peer_url(item.peer_urls[0]), item.is_learner, url != item.peer_urls[0])
        for item in response.members
    )


async def store_loopback_alias(gateway: EtcdGateway, member: EtcdMember) -> None:
    request = {"ID": str(member.etcd_id), "peerURLs": [encode_peer_url(member.peer_url)]}
    await gateway.call("cluster/member/update", request, Response)


async def read_ledger_hash(gateway: EtcdGateway, revision: int, current_revision: int) -> str | None:
    """Return the hash of the local keys at `revision`: None if it is compacted, empty above `current_revision`."""
    if revision > current_revision:
        return ""
    request = {"key": b"\0", "range_end": b"\0", "revision": revision, "serializable": True}
    try:
        response = await gateway.call("kv/range", request, RangeResponse)
    except RevisionRangeError:
        return None
    return compute_ledger_hash(KeyValue(item.key, item.value, item.mod_revision) for item in response.kvs)


async def apply_operation(gateway: EtcdGateway, operation: MembershipOperation) -> tuple[EtcdMember, ...]:
    """Return the members after `operation` and a barrier."""
    match operation:
        case AddLearner(peer_url):
            if any(member.is_aliased for member in await list_members(gateway)):
                peer_url = encode_peer_url(peer_url)
            await gateway.call("cluster/member/add", {"peerURLs": [peer_url], "isLearner": True}, Response)
        case RemoveMember(etcd_id):
            await gateway.call("cluster/member/remove", {"ID": str(etcd_id)}, Response)
        case PromoteLearner(etcd_id):
            await gateway.call("cluster/member/promote", {"ID": str(etcd_id)}, Response)
    if not isinstance(operation, ListMembers):
        # A follower fsyncs its commit index only with a later entry. Until then a power loss undoes the change there.
        await gateway.commit_barrier()
    await gateway.commit_barrier()
    return await list_members(gateway)


async def transfer_leadership(gateway: EtcdGateway, peer_url: str | None) -> None:
    for member in await list_members(gateway):
        if member.peer_url == peer_url:
            request = {"targetID": str(member.etcd_id)}
            await gateway.call(
                "maintenance/transfer-leadership",
                request,
                Response,
                timeout_seconds=_TRANSFER_TIMEOUT,
                requires_leader=False,
            )


async def defragment_database(gateway: EtcdGateway) -> None:
    await gateway.call(
        "maintenance/defragment", {}, Response, timeout_seconds=_DEFRAGMENT_TIMEOUT, requires_leader=False
    )


async def disarm_space_alarms(gateway: EtcdGateway) -> None:
    """Disarm those of all members, which may be down or removed. One that is still over its quota raises it again."""
    for item in (await gateway.call("maintenance/alarm", {"action": "GET"}, _AlarmList)).alarms:
        if item.alarm == "NOSPACE":
            request = {"action": "DEACTIVATE", "memberID": str(item.etcd_id), "alarm": item.alarm}
            await gateway.call("maintenance/alarm", request, Response)
