"""Runs one etcd member behind the start gate: inspect the directory, decide, start, supervise, repeat."""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
import math
import secrets
import time
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Mapping, Sequence

from volary.identity.certificates import compute_fingerprint
from volary.identity.genesis import read_initial_roster
from volary.identity.pem import load_certificate
from volary.identity.roster import parse_url
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError, RefusalError, UnavailableError
from volary.protocol.roster import Member
from volary.retry import Backoff
from volary.store.config import StoreConfig
from volary.store.etcd_proxy.log_mark import LogMark, Slot
from volary.store.etcd_proxy.loopback import encode_peer_url
from volary.store.etcd_proxy.permit import read_clock
from volary.store.metadata.etcd import EtcdMetadataStore
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor import cluster_api
from volary.store.supervisor.administration import lock_directory
from volary.store.supervisor.binary import find_binary, format_version
from volary.store.supervisor.decisions import (
    MAX_FAILURE_COUNT,
    Action,
    ExitCause,
    collect_founder_nonces,
    compute_rejoin_delay,
    count_failures,
    decide_start,
    find_required_version,
    is_first_start,
)
from volary.store.supervisor.directory import Marker, MemberDirectory, get_directory_path
from volary.store.supervisor.fence import RESTORE_ADVICE, Fence
from volary.store.supervisor.gate import Admit, Rejoin, Wait, select_resumed_members
from volary.store.supervisor.messages import (
    Absence,
    AddLearner,
    CompareLog,
    DirectoryState,
    EtcdMember,
    GetLedgerState,
    GetReport,
    ListMembers,
    Membership,
    ProbeReplica,
    Reply,
    Report,
    Request,
)
from volary.store.supervisor.peer_port import run_peer_proxy
from volary.store.supervisor.peers import CallPeer, SupervisorPeers
from volary.store.supervisor.process import (
    InitialCluster,
    build_cluster_options,
    build_command,
    build_options,
    create_socket_directory,
    run_process,
)
from volary.store.supervisor.rejoin import LearnerRegistration
from volary.store.supervisor.run_record import (
    RunRecord,
    create_run_record,
    get_record_path,
    is_last_run,
    read_last_barrier,
    save_last_run,
)
from volary.store.supervisor.running import RunningMember
from volary.store.supervisor.settings import SupervisorSettings
from volary.store.supervisor.voters import ClaimRemoval

logger = logging.getLogger(__name__)

_STABLE_SECONDS = 60.0
"""A process that ran for this long ends a series of failures."""
_STOP_REASONS = {
    ExitCause.EXTERNAL: "it did not answer status requests",
    ExitCause.STALLED: "it committed nothing although a majority serves; check the connections to each peer_url",
    ExitCause.CLONED: "it is a clone of the process at this replica's url",
    ExitCause.LOG_LOST: "its directory changed while it ran",
    ExitCause.LEDGER_DIFFERS: "its ledger differed from its recorded hash, or from that of a majority",
    ExitCause.UNREADABLE: "its directory stayed unreadable",
    ExitCause.REPLACE: "it was removed from the cluster, or did not catch up as a learner",
}
"""For a process that the supervisor stopped."""


class EtcdSupervisor:
    """`get_replicas` may be outdated. `handle_peer_request` must be reachable while `metadata` is unavailable."""

    def __init__(
        self,
        config: StoreConfig,
        member_id: str,
        get_replicas: Callable[[], Mapping[str, Member]],
        call_peer: CallPeer,
        settings: SupervisorSettings | None = None,
        announced_ids: Collection[str] = (),
        epoch: int = 0,
    ) -> None:
        """`announced_ids` is a live view of the replicas that have called, and that the local roster does not list.

        Each `epoch` has an etcd cluster of its own.
        """
        if config.etcd is None:
            raise InputError("the store configuration has no [etcd] table")
        self._settings = settings or SupervisorSettings()
        self._binary = find_binary(config.etcd)
        self._directory = MemberDirectory(get_directory_path(config))
        self._options = build_options(config.etcd, config.credentials, self._settings, self._directory.path)
        self._credentials = config.credentials
        self._fingerprint = compute_fingerprint(load_certificate(config.credentials.certificate))
        self._config = config.etcd
        parse_url(config.etcd.listen_peer_url)
        self._gateway = EtcdGateway(config.etcd.listen_client_url, config.credentials)
        self._gateway.may_use_response = lambda: False
        self._peers = SupervisorPeers(member_id, get_replicas, call_peer, self._settings)
        self._member: RunningMember | None = None
        self._is_inspected = False
        self._failure_count = self._stall_count = self._unfinished_rejoin_count = 0
        self._is_damage_reported = False
        self._removal_time = -math.inf
        self._fence = self._create_fence()
        self._sole_writer_count = 0
        self._logged_reasons: set[str] = set()
        self._announced_ids = announced_ids
        initial_roster = read_initial_roster(config.genesis_directory)
        self._cluster_name = initial_roster.chain_id + (f"-{epoch}" if epoch else "")
        self.run_record_path = get_record_path(initial_roster, epoch, member_id)
        self._last_run_path = config.credentials.private_key.with_suffix(".founded") / self.run_record_path.name
        self._gate_reason: str | None = None
        self._exit_reason: str | None = None
        self.metadata = EtcdMetadataStore(self._gateway, self._is_readable, self._is_writable)
        self.rejoin_count = 0
        """Incremented when the directory is replaced, before `metadata` becomes available again."""
        self.pid: int | None = None
        """Of the running etcd process."""

    @property
    def wait_reason(self) -> str | None:
        """For operators: why etcd does not vote, its last error, or damage that it cannot yet repair."""
        if self._member is not None and self._member.is_voter:
            return self._fence.wait_reason or self._member.ledger_check.wait_reason or self._member.log_damage
        reasons = (self._gate_reason if self._member is None else self._fence.wait_reason, self._exit_reason)
        return "; ".join(filter(None, reasons)) or None

    @property
    def is_voter(self) -> bool:
        """etcd votes, and a majority has confirmed its ledger."""
        return self._member is not None and self._member.is_voter and self._member.ledger_check.is_confirmed

    @property
    def is_leader(self) -> bool:
        return self._member is not None and self._member.is_leader

    @property
    def has_conflicting_peer(self) -> bool:
        return self._member is not None and self._member.ledger_check.has_conflicting_peer

    def _is_readable(self) -> bool:
        return self.is_voter or (
            self._member is not None and self._member.is_voter and self._member.ledger_check.is_sole_survivor
        )

    def _is_writable(self) -> bool:
        return self.is_voter or (self._sole_writer_count > 0 and self._is_readable())

    @contextlib.contextmanager
    def allow_sole_writes(self) -> Iterator[None]:
        """Let a sole survivor write within the block, to revoke the other replica of a roster of two."""
        self._sole_writer_count += 1
        try:
            yield
        finally:
            self._sole_writer_count -= 1

    async def is_only_voter(self) -> bool:
        members = await cluster_api.apply_operation(self._gateway, ListMembers())
        return sum(not member.is_learner for member in members) == 1

    def _create_fence(self) -> Fence:
        return Fence(self._peers, self._directory, self._create_report, self._settings.fence_timeout)

    async def run(self) -> None:
        """Keep the member running until this call is cancelled."""
        backoff = Backoff(initial_delay=0.2)
        for attempt_count in itertools.count():
            try:
                await asyncio.to_thread(self._directory.check_volume)
                with lock_directory(self._directory.path):
                    self._fence = self._create_fence()
                    # Before the delay, since the other members' gates wait for this one's report.
                    await self._inspect_directory()
                    if attempt_count:
                        await backoff.wait()
                    await self._run_member(await self._pass_gate(), backoff)
            except (OSError, IntegrityError) as error:
                self._set_wait_reason(f"cannot start etcd: {error}")
                await asyncio.sleep(self._settings.poll_seconds)

    async def transfer_leadership(self, member_id: str) -> None:
        """Make the replica `member_id` etcd's leader. Only the leader may call this."""
        await cluster_api.transfer_leadership(self._gateway, self._peers.get_peer_urls().get(member_id))

    async def prepare_roster_change(self, replicas: Mapping[str, Member], claim_removal: ClaimRemoval) -> None:
        """Raise UnavailableError unless the store keeps a quorum from the moment at which the roster has `replicas`."""
        await self._get_voting_member().voters.prepare_roster_change(replicas, claim_removal)

    async def remove_unlisted_members(self) -> None:
        """Return when no revoked replica is an etcd member, or raise UnavailableError."""
        await self._get_voting_member().voters.remove_unlisted_members()

    def _get_voting_member(self) -> RunningMember:
        if self._member is None or not self._member.is_voter:
            raise UnavailableError("etcd is not a running voting member")
        return self._member

    async def handle_peer_request(self, caller_id: str, body: bytes) -> bytes:
        """Answer the supervisor of `caller_id`, whose certificate has the role replica."""
        try:
            if (request := decode_object(body, Request)).member_id != caller_id:
                raise UnavailableError(f"the request names {request.member_id}, and its certificate {caller_id}")
            return encode_object(await self._create_reply(request))
        except (UnavailableError, RefusalError, IntegrityError) as error:
            return encode_object(Reply(error=str(error)))

    async def _create_reply(self, request: Request) -> Reply:
        if isinstance(request.operation, GetReport):
            if request.operation.checks_requester and request.member_id in self._peers.get_peer_urls():
                # A cold start must survive a link that works in one direction only.
                is_serving = self._member is not None and self._member.is_serving
                await self._peers.check_instance(request.member_id, request.instance_id, is_answer_required=is_serving)
                if not request.operation.has_run_record:
                    self._record_peer_start(request.member_id)
            if self._member is not None and not self._member.is_serving:
                await asyncio.to_thread(self._directory.refresh_summary)
            return Reply(report=self._create_report() if self._is_inspected else None)
        if isinstance(request.operation, ProbeReplica):
            probe = await self._peers.probe_replica(request.operation.member_id)
            return Reply(absence=probe) if isinstance(probe, Absence) else Reply(error="that replica answers")
        member = self._get_voting_member()
        if isinstance(request.operation, GetLedgerState):
            return Reply(ledger_state=await member.ledger_check.read_state(request.operation.revision))
        if isinstance(request.operation, CompareLog):
            return Reply(is_log_lost=False)
        members = await member.voters.apply_request(request.member_id, request.instance_id, request.operation)
        if isinstance(request.operation, AddLearner):
            with contextlib.suppress(OSError):
                await member.save_members()
        return Reply(membership=Membership(members, self._peers.get_peer_urls().get(request.member_id)))

    def _record_peer_start(self, member_id: str) -> None:
        """Between two runs of etcd the own record cannot be updated, so it is deleted."""
        self._peers.start_times[member_id] = read_clock()
        if self._fence.run_record is not None:
            self._fence.run_record.save_start_times(self._peers.start_times)
        elif self._is_inspected:
            with contextlib.suppress(OSError):
                self.run_record_path.unlink()

    def _create_report(self) -> Report:
        is_running = self._member is not None
        is_damaged = self._is_damage_reported and self._failure_count >= MAX_FAILURE_COUNT
        return Report(
            directory_state=DirectoryState.TRUSTED if is_running else self._directory.state,
            position=self._directory.summary.position,
            etcd_id=self._directory.summary.etcd_id,
            nonce=self._directory.marker.nonce,
            founder_nonces=self._directory.marker.founder_nonces,
            is_running=is_running,
            is_serving=self._member is not None and self._member.is_serving,
            peer_urls=frozenset(self._peers.get_peer_urls().values()),
            etcd_version=self._binary.version,
            instance_id=self._peers.instance_id,
            fingerprint=self._fingerprint,
            members=self._directory.marker.members,
            is_learner=self._directory.marker.is_learner,
            is_failing=is_damaged and not (self._member and self._member.has_voted),
            has_io_error=self._directory.has_io_error,
            has_damaged_log=self._member is not None and self._member.log_damage is not None,
            clock_time=read_clock(),
            start_times=self._peers.start_times,
        )

    async def _pass_gate(self) -> dict[str, object]:
        """Wait until etcd may start, prepare the directory, and return the additional options for this start."""
        registration, start_time = LearnerRegistration(self._peers, self._settings), time.monotonic()
        while True:
            try:
                return await self._prepare_start(time.monotonic() - start_time, registration)
            except UnavailableError as error:
                self._set_wait_reason(str(error))
            await asyncio.sleep(self._settings.poll_seconds)
            if self._directory.has_io_error:
                await self._inspect_directory()

    async def _inspect_directory(self) -> None:
        self._is_inspected = False
        directory, self._fence.previous_barrier = self._directory, None
        is_trusted = await asyncio.to_thread(directory.inspect) is DirectoryState.TRUSTED
        if is_trusted and await asyncio.to_thread(is_last_run, self._last_run_path, directory.marker.run_id):
            barrier = read_last_barrier(self.run_record_path, directory.marker.run_id, directory.get_log_end())
            self._fence.previous_barrier = barrier
            self._peers.start_times |= barrier.start_times if barrier else {}
        self._is_inspected = True

    async def _prepare_start(self, waited: float, registration: LearnerRegistration) -> dict[str, object]:
        """Raise UnavailableError, with the reason, if etcd may not start yet."""
        member_id = self._peers.member_id
        reports = await self._fence.collect_reports()
        peer_urls = self._peers.get_peer_urls()
        action = decide_start(member_id, peer_urls, reports, waited, self._failure_count, self._settings)
        if action is Action.BOOTSTRAP and self._announced_ids and is_first_start(reports):
            raise UnavailableError(f"no store is created: one exists at {', '.join(sorted(self._announced_ids))}")
        if action is Action.START and len(peer_urls) == 1 and waited < self._settings.sole_start_seconds:
            raise UnavailableError("it first listens for replicas that its roster may lack")
        if members := self._select_resumed_members(reports):
            return await self._prepare_resumption(members, reports, waited)
        if action in (Action.START, Action.BOOTSTRAP):
            decision = await self._fence.evaluate_gate(reports)
            if isinstance(decision, Wait):
                raise UnavailableError(self._fence.wait_reason)
            if isinstance(decision, Rejoin):
                action = Action.REJOIN
        match action:
            case Action.START:
                return await self._prepare_restart()
            case Action.BOOTSTRAP:
                nonces = collect_founder_nonces(reports)
                await asyncio.to_thread(self._directory.write_checkpoint, founder_nonces=nonces)
                urls = [encode_peer_url(url) for url in peer_urls.values()]
                cluster = InitialCluster(encode_peer_url(peer_urls[member_id]), urls, is_new=True)
                return build_cluster_options(cluster, self._cluster_name)
            case Action.REJOIN:
                return await self._prepare_rejoin(reports, waited, registration)
            case Action.WAIT:
                reason = f"the directory is {self._describe_directory()}; {self._peers.describe_peers(reports)}"
                if self._announced_ids or not is_first_start(reports):
                    raise UnavailableError(f"{reason}; {RESTORE_ADVICE}")
                raise UnavailableError(
                    f"{reason}; a first start needs `volary store init` and `volary store run` at every replica"
                )

    async def _prepare_restart(self) -> dict[str, object]:
        await asyncio.to_thread(self._directory.write_checkpoint)
        # If the log is deleted now, etcd fails for lack of peers; with the default state it would create a cluster.
        options: dict[str, object] = {"initial-cluster-state": "existing"}
        if (peer_url := self._peers.get_peer_urls().get(self._peers.member_id)) is not None:
            url = encode_peer_url(peer_url)
            options |= build_cluster_options(InitialCluster(url, [url], is_new=False), self._cluster_name)
        return options

    def _select_resumed_members(self, reports: Mapping[str, Report]) -> tuple[EtcdMember, ...] | None:
        urls = self._peers.get_peer_urls()
        if self._directory.has_io_error or not reports.keys() <= urls.keys():
            return None
        return select_resumed_members(urls[self._peers.member_id], {urls[key]: item for key, item in reports.items()})

    async def _prepare_resumption(
        self, members: Sequence[EtcdMember], reports: Mapping[str, Report], waited: float
    ) -> dict[str, object]:
        """Without a log, etcd takes the ID that the others have for its URL."""
        self._fence.previous_barrier = None
        self._check_rejoin_delay(waited)
        if not isinstance(await self._fence.evaluate_gate(reports), Admit):
            raise UnavailableError(self._fence.wait_reason)
        return await self._replace_directory(Marker(), members, self._peers.get_peer_urls()[self._peers.member_id])

    def _check_rejoin_delay(self, waited: float) -> None:
        if waited < compute_rejoin_delay(self._unfinished_rejoin_count):
            raise UnavailableError(f"{self._unfinished_rejoin_count} consecutive rejoins failed")

    async def _prepare_rejoin(
        self, reports: dict[str, Report], waited: float, registration: LearnerRegistration
    ) -> dict[str, object]:
        if required_version := find_required_version(self._binary.version, reports):
            raise UnavailableError(
                f"{self._binary.path} is etcd {format_version(self._binary.version)}, which cannot join the other "
                f"replicas' etcd {format_version(required_version)}; upgrade it"
            )
        self._check_rejoin_delay(waited)
        if (
            time.monotonic() - self._removal_time < self._settings.rejoin_delay
            and self._peers.member_id in self._peers.get_peer_urls()
        ):
            raise UnavailableError("it rejoins shortly, unless it is being revoked")
        await asyncio.to_thread(self._directory.check_writable)
        is_trusted = self._directory.state is DirectoryState.TRUSTED and not self._directory.marker.is_learner
        if is_trusted or self._directory.has_io_error:
            membership = await registration.register_confirmed_learner(reports)
        else:
            membership = await registration.register_learner(reports)
        marker = Marker(members=membership.members, is_learner=True)
        options = await self._replace_directory(marker, membership.members, membership.requester_url or "")
        self._fence.admit_learner()
        return options

    async def _replace_directory(
        self, marker: Marker, members: Sequence[EtcdMember], own_url: str
    ) -> dict[str, object]:
        """Return the options with which etcd joins `members`."""
        urls = {item.peer_url: encode_peer_url(item.peer_url) if item.is_aliased else item.peer_url for item in members}
        if own_url not in urls:
            raise UnavailableError(f"a peer listed etcd's members without {own_url}")
        logger.warning("replacing the etcd directory", extra={"directory": self._describe_directory()})
        self.rejoin_count += 1
        self._unfinished_rejoin_count += 1
        self._failure_count, self._fence.previous_barrier = 0, None
        await asyncio.to_thread(self._directory.reset, marker)
        return build_cluster_options(InitialCluster(urls[own_url], urls.values(), is_new=False), self._cluster_name)

    @contextlib.asynccontextmanager
    async def _record_run(self) -> AsyncIterator[RunRecord | None]:
        await asyncio.to_thread(self._directory.write_checkpoint, run_id=(run_id := secrets.token_hex(16)))
        await asyncio.to_thread(save_last_run, self._last_run_path, run_id)
        log_end = await asyncio.to_thread(self._directory.get_log_end)
        with create_run_record(self.run_record_path, run_id, log_end) as record:
            if record is not None and (barrier := self._fence.previous_barrier):
                record.save_barrier(dataclasses.replace(barrier, start_times=self._peers.start_times))
            self._fence.run_record = record
            try:
                yield record
            finally:
                self._fence.run_record = None

    @contextlib.contextmanager
    def _mark_responses(self, record: RunRecord | None, process_id: int) -> Iterator[None]:
        mark = None if record is None else LogMark(record.descriptor, Slot.REPLICA, process_id)
        self._gateway.may_use_response = mark.record_offset if mark else lambda: True
        try:
            yield
        finally:
            self._gateway.may_use_response = lambda: False
            if mark is not None:
                mark.close()

    async def _run_processes(self, start_options: dict[str, object]) -> ExitCause:
        member = RunningMember(
            self._gateway, self._directory, self._peers, self._settings, self._create_report, self._fence
        )
        with create_socket_directory(self._directory.path) as socket_directory:
            async with (
                self._record_run() as record,
                run_peer_proxy(self._config, self._credentials, socket_directory, record) as proxy,
                run_process(
                    build_command(self._binary, self._options | start_options | proxy.etcd_options),
                    socket_directory,
                    variables=proxy.etcd_variables,
                ) as process,
            ):
                self._member, self.pid, self._gate_reason = member, process.pid, None
                self._logged_reasons.clear()
                with self._mark_responses(record, process.pid):
                    cause = await member.supervise(process, proxy.process, self._stall_count)
        if member.has_voted:
            self._stall_count = 0
            # A voter that had lost its quorum was removed as silent, and not ahead of a revocation.
            if cause is ExitCause.REPLACE and member.seconds_without_quorum < self._settings.silent_member_timeout:
                self._removal_time = time.monotonic()
        if member.ledger_check.confirmed_digest is not None:
            self._unfinished_rejoin_count = 0
        self._stall_count += cause is ExitCause.STALLED and not member.has_voted
        proxy_error = proxy.process.error_message and f"its peer proxy failed with {proxy.process.error_message}"
        self._exit_reason = f"etcd stopped: {process.error_message or proxy_error or _STOP_REASONS[cause]}"
        logger.warning("etcd stopped", extra={"cause": cause, "reason": self._exit_reason})
        return cause

    async def _run_member(self, start_options: dict[str, object], backoff: Backoff) -> None:
        start_time = time.monotonic()
        self._gateway.open()
        try:
            cause = await self._run_processes(start_options)
        finally:
            self._member, self.pid, self._is_inspected = None, None, False
            await self._gateway.close()
            with contextlib.suppress(OSError, IntegrityError):
                await asyncio.to_thread(self._directory.write_checkpoint)
        if time.monotonic() - start_time > _STABLE_SECONDS:
            self._failure_count = 0
            backoff.reset()
        self._failure_count = count_failures(self._failure_count, cause)
        self._is_damage_reported = cause is ExitCause.DAMAGED
        if cause in (ExitCause.LOG_LOST, ExitCause.LEDGER_DIFFERS):
            await asyncio.to_thread(self._directory.distrust)

    def _describe_directory(self) -> str:
        is_suspect = self._directory.state is DirectoryState.SUSPECT or self._directory.has_io_error
        return f"suspect ({self._directory.suspicion})" if is_suspect else self._directory.state

    def _set_wait_reason(self, reason: str) -> None:
        if reason not in self._logged_reasons:
            self._logged_reasons.add(reason)
            logger.info("etcd is not started", extra={"reason": reason})
        self._gate_reason = reason
