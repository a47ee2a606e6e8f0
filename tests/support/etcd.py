"""Real etcd members under real supervisors in one process. Only the supervisors' HTTPS calls are replaced."""

import asyncio
import contextlib
import dataclasses
import os
import shutil
import signal
import socket
import time

import numpy as np
import psutil
from msgspec.structs import replace

from tests.support.cluster import find_etcd, remove_stopped_member, wait_until
from volary.concurrency import cancel_tasks
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_consortium, provision_member
from volary.protocol.encoding import decode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.roster import Parameters, Role
from volary.retry import retry_operation
from volary.store.config import EtcdConfig, StoreConfig
from volary.store.metadata.interface import Transaction
from volary.store.supervisor import EtcdSupervisor, initialize_member
from volary.store.supervisor.cluster_api import list_members
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.gate import Admit
from volary.store.supervisor.messages import Reply, Request
from volary.store.supervisor.settings import SupervisorSettings
from volary.testbed.network import Network

TIMEOUT = 60
TRAINER_ID = "bank/trainer"
FAST_SETTINGS = SupervisorSettings(
    heartbeat_seconds=0.03,
    election_timeout=0.3,
    poll_seconds=0.05,
    checkpoint_seconds=0.5,
    maintenance_seconds=0.2,
    removal_delay=0.4,
    stopped_learner_timeout=0.5,
    silent_member_timeout=600.0,
    first_start_seconds=0.0,
    sole_start_seconds=0.0,
)


def revert_directory(path, backup):
    """A revert of the volume keeps the token's inode and times, so the copied marker is bound to a new token."""
    shutil.rmtree(path)
    backup.rename(path)
    directory = MemberDirectory(path)
    directory.write_marker(directory.read_marker())


def block_peer_connections(replica, peer):
    """The two etcd members then cannot connect in either direction."""
    replica.roster = replica.roster | {
        peer.member_id: replace(replica.roster[peer.member_id], fingerprints=("0" * 64,))
    }


def _open_fence(fence):
    async def admit_all(_):
        fence.admit_learner()
        return Admit()

    fence.evaluate_gate = admit_all
    return fence


class SupervisedReplica:
    def __init__(self, cluster, member_id, config):
        self.member_id = member_id
        self.config = config
        self.directory = config.data_directory / "etcd"
        self.roster = cluster.roster
        """Assign a copy to give this replica an outdated roster."""
        self.supervisor = None
        self.intercept_reply = None
        """An optional coroutine function, awaited with each request's body after the peer has applied it."""
        self.dropped_operations = ()
        """The types of the requests that reach no peer."""
        self.unreachable_ids = ()
        """The peers that this replica's requests do not reach."""
        self.is_silent = False
        """If true, this replica's supervisor answers no request."""
        self._cluster = cluster
        self._task = self._run_record_path = None

    def start(self, skips_gate=False):
        """With `skips_gate` it acts like plain etcd, or like a VM that was reverted with its memory."""
        self.supervisor = EtcdSupervisor(
            self.config, self.member_id, lambda: self.roster, self._call_peer, self._cluster.settings
        )
        self._run_record_path = self.supervisor.run_record_path
        if skips_gate:
            create_fence = self.supervisor._create_fence
            self.supervisor._create_fence = lambda: _open_fence(create_fence())
        self._task = asyncio.create_task(self.supervisor.run())

    @property
    def is_up(self):
        return self._task is not None

    async def kill(self, keeps_memory=None):
        """End etcd with SIGKILL, and the supervisor. Unless `keeps_memory`, the machine loses its power too."""
        task, self._task = self._task, None
        if task is None:
            return
        if self.supervisor.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.supervisor.pid, signal.SIGKILL)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        if not (self._cluster.keeps_memory if keeps_memory is None else keeps_memory):
            self._run_record_path.unlink(missing_ok=True)

    def wipe(self):
        shutil.rmtree(self.config.data_directory)

    def copy_directory(self):
        """Copy the directory as it is at one moment. A running member's checkpoints and etcd wait meanwhile."""
        with contextlib.ExitStack() as stack:
            if self.is_up:
                stack.enter_context(self.supervisor._directory._lock)
                assert self.supervisor.pid is not None
                process = psutil.Process(self.supervisor.pid)
                process.suspend()
                stack.callback(process.resume)
                while process.status() != psutil.STATUS_STOPPED:
                    time.sleep(0.001)
            return shutil.copytree(self.directory, self.directory.with_name("backup"))

    def restore_directory(self, backup):
        shutil.rmtree(self.directory)
        backup.rename(self.directory)

    async def wait_until_voter(self):
        await wait_until(lambda: self.supervisor.is_voter or self._task.done())
        if self._task.done():
            self._task.result()

    async def wait_for_reason(self, text):
        await wait_until(lambda: text in (self.supervisor.wait_reason or ""))

    async def put(self, key, value=b"value", timeout=TIMEOUT):
        transactions = [Transaction([], [(key, value)])]
        return await retry_operation(lambda: self.supervisor.metadata.transact(transactions), timeout, max_delay=0.1)

    async def read_keys(self, prefix="", timeout=TIMEOUT):
        metadata = self.supervisor.metadata
        result = await retry_operation(lambda: metadata.read([prefix], barrier=True), timeout, max_delay=0.1)
        return {entry.key for entry in result.entries}

    async def list_members(self):
        await self.read_keys("absent")
        return await retry_operation(lambda: list_members(self.supervisor._gateway), TIMEOUT)

    async def _call_peer(self, member_id, body):
        peer = self._cluster.replicas[member_id]
        is_dropped = isinstance(decode_object(body, Request).operation, self.dropped_operations)
        if is_dropped or member_id in self.unreachable_ids or peer.is_silent:
            raise UnavailableError(f"{member_id} is unreachable")
        if not peer.is_up:
            raise UnavailableError(f"{member_id} is down") from ConnectionRefusedError()
        reply = await peer.supervisor.handle_peer_request(self.member_id, body)
        if self.intercept_reply is not None and not decode_object(reply, Reply).error:
            await self.intercept_reply(body)
        return reply


class EtcdCluster(contextlib.AsyncExitStack):
    """Iterating yields the replicas. `get_advertised_port` may put a proxy in front of each peer port."""

    peer_host = "127.0.0.1"
    keeps_memory = False
    """The default of `kill`."""

    def __init__(self, directory, replica_count=3, settings=FAST_SETTINGS, get_advertised_port=None, **changes):
        super().__init__()
        self.directory = directory
        self.settings = dataclasses.replace(settings, **changes)
        self.replicas = {}
        self._get_advertised_port = get_advertised_port or (lambda port: port)
        self._network = self.enter_context(Network(()))
        self._listen_ports = {}
        specs = [self._create_spec() for _ in range(replica_count)]
        members = [*specs, MemberSpec(TRAINER_ID, Role.TRAINER)]
        tensors = {"weight": np.zeros(4, np.float32)}
        self.consortium = provision_consortium(directory / "consortium", members, tensors, Parameters(1, 0))
        self.roster = self.consortium.roster.select_members(Role.REPLICA)
        for spec in specs:
            self._create_replica(spec.member_id, self.consortium.credentials[spec.member_id])

    def __iter__(self):
        return iter(self.replicas.values())

    async def start(self):
        for replica in self:
            initialize_member(replica.config)
            replica.start()
        await self.wait_until_voters()
        return list(self)

    async def wait_until_voters(self):
        for replica in self:
            if replica.is_up:
                await replica.wait_until_voter()

    async def find_leader(self):
        def get_leaders():
            return [replica for replica in self if replica.is_up and replica.supervisor.is_leader]

        await wait_until(lambda: len(get_leaders()) == 1)
        return get_leaders()[0]

    async def kill_and_remove(self, replica):
        """Leave the cluster as it is once `replica` has been down for `silent_member_timeout`."""
        await replica.kill()
        supervisors = [other.supervisor for other in self if other.is_up]
        await remove_stopped_member(supervisors, self.roster[replica.member_id].peer_url)

    def add_replica(self):
        """Add a replica to the roster, without starting it."""
        spec = self._create_spec()
        authority = load_authority(self.consortium.directory)
        credentials, self.roster[spec.member_id] = provision_member(self.consortium.directory, authority, spec)
        return self._create_replica(spec.member_id, credentials)

    def _create_spec(self):
        member_id = f"bank-{len(self._listen_ports)}/replica"
        port = self._listen_ports[member_id] = self._network.reserve_port()
        url = f"https://127.0.0.1:{self._network.reserve_port()}"
        return MemberSpec(member_id, Role.REPLICA, url, f"https://{self.peer_host}:{self._get_advertised_port(port)}")

    def _create_replica(self, member_id, credentials):
        config = StoreConfig(
            credentials=credentials,
            data_directory=self.directory / member_id,
            genesis_directory=self.consortium.genesis_directory,
            etcd=EtcdConfig(
                binary=find_etcd(),
                listen_client_url=f"https://127.0.0.1:{self._network.reserve_port()}",
                listen_peer_url=f"https://127.0.0.1:{self._listen_ports[member_id]}",
            ),
        )
        replica = self.replicas[member_id] = SupervisedReplica(self, member_id, config)
        # Each member preallocates 128 MB.
        self.callback(shutil.rmtree, config.data_directory, ignore_errors=True)
        self.push_async_callback(replica.kill)
        return replica


class DelayProxies(contextlib.AsyncExitStack):
    """TCP proxies that add `round_trip_seconds`. Pass `add_proxy` as a cluster's `get_advertised_port`."""

    def __init__(self, round_trip_seconds):
        super().__init__()
        self._delay = round_trip_seconds / 2
        self._tasks = []
        self._drop_count = 0
        self.push_async_callback(lambda: cancel_tasks(self._tasks))

    def add_proxy(self, target_port):
        listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.setblocking(False)
        self._tasks.append(asyncio.create_task(self._accept_connections(listener, target_port)))
        return listener.getsockname()[1]

    def drop_connections(self):
        """The open connections stay open, and forward nothing more."""
        self._drop_count += 1

    async def _accept_connections(self, listener, target_port):
        while True:
            client, _ = await asyncio.get_running_loop().sock_accept(listener)
            self._tasks.append(asyncio.create_task(self._forward_connection(self.enter_context(client), target_port)))

    async def _forward_connection(self, client, target_port):
        with client, socket.socket() as server, contextlib.suppress(OSError):
            server.setblocking(False)
            await asyncio.get_running_loop().sock_connect(server, ("127.0.0.1", target_port))
            tasks = []
            for source, destination in ((client, server), (server, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                queue = asyncio.Queue()
                tasks.append(asyncio.create_task(self._receive_data(source, queue)))
                tasks.append(asyncio.create_task(self._send_data(destination, queue)))
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                await cancel_tasks(tasks)

    async def _receive_data(self, source, queue):
        loop, drop_count = asyncio.get_running_loop(), self._drop_count
        while (data := await loop.sock_recv(source, 65536)) and drop_count == self._drop_count:
            queue.put_nowait((loop.time() + self._delay, data))
        await (queue.join() if drop_count == self._drop_count else asyncio.Future())

    async def _send_data(self, destination, queue):
        loop = asyncio.get_running_loop()
        while True:
            due_time, data = await queue.get()
            await asyncio.sleep(due_time - loop.time())
            await loop.sock_sendall(destination, data)
            queue.task_done()
