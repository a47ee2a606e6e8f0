"""A real store for tests: replicas on loopback in the current event loop, or in a background thread."""

import asyncio
import contextlib
import inspect
import shutil
import threading
from pathlib import Path

import numpy as np

from volary.client.store_client import StoreClient
from volary.codec.layout import Layout
from volary.codec.sparse import encode_update
from volary.configuration import ClientConfig
from volary.identity.provisioning import MemberSpec, provision_consortium
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.roster import Parameters, Role
from volary.protocol.update import UpdateHeader
from volary.retry import retry_operation
from volary.store.config import EtcdConfig, StoreConfig
from volary.store.server.process import initialize_store, run_store
from volary.store.supervisor.cluster_api import apply_operation
from volary.store.supervisor.messages import ListMembers, RemoveMember
from volary.testbed.network import Network
from volary.trainer.version_mark import delete_marks

AGGREGATOR_ID = "operator/aggregator"
OBSERVER_ID = "operator/observer"
DEFAULT_PARAMETERS = Parameters(buffer_size=3, max_byzantine_count=0)


def find_etcd():
    binary = shutil.which("etcd") or shutil.which(Path(__file__).parents[2] / ".tools/bin/etcd")
    assert binary, "etcd is missing: run scripts/install-etcd.sh"
    return Path(binary)


async def wait_until(condition, timeout=60):
    """Return the first true value of `condition()`, which may be a coroutine function."""
    async with asyncio.timeout(timeout):
        while True:
            value = condition()
            if value := await value if inspect.isawaitable(value) else value:
                return value
            await asyncio.sleep(0.02)


async def remove_stopped_member(supervisors, peer_url):
    """Remove an etcd member, as the leader does after `silent_member_timeout`. Return when all have saved that."""

    async def remove_member():
        for member in await apply_operation(supervisors[0]._gateway, ListMembers()):
            if member.peer_url == peer_url:
                await apply_operation(supervisors[0]._gateway, RemoveMember(member.etcd_id))

    def has_saved_removal(supervisor):
        members = supervisor._directory.marker.members
        return members is not None and all(member.peer_url != peer_url for member in members)

    await retry_operation(remove_member, 60, max_delay=0.1)
    await wait_until(lambda: all(map(has_saved_removal, supervisors)))


class Cluster(contextlib.AsyncExitStack):
    """`async with Cluster(tmp_path) as cluster`. One replica runs on SQLite, several on etcd."""

    def __init__(
        self,
        directory,
        *,
        replica_count=1,
        trainer_ids=tuple(f"bank{index}/trainer" for index in range(4)),
        parameters=DEFAULT_PARAMETERS,
        tensors=None,
        application=b"",
        storage_node_count=0,
        **store_options,
    ):
        super().__init__()
        self.directory = directory
        self.trainer_ids = list(trainer_ids)
        self.tensors = tensors or {"bias": np.zeros(8, np.float32), "weight": np.ones((40, 8), np.float32)}
        self.layout = Layout.from_tensors(self.tensors)
        self.network = self.enter_context(Network(()))
        self.replica_ids = [f"store{index}/replica" for index in range(replica_count)]
        self.replica_specs = [
            MemberSpec(member_id, Role.REPLICA, self.reserve_url(), self.reserve_url())
            for member_id in self.replica_ids
        ]
        self.storage_specs = [
            MemberSpec(f"shard{index}/storage", Role.STORAGE, self.reserve_url()) for index in range(storage_node_count)
        ]
        members = [
            *self.replica_specs,
            *self.storage_specs,
            *(MemberSpec(member_id, Role.TRAINER) for member_id in trainer_ids),
            MemberSpec(AGGREGATOR_ID, Role.AGGREGATOR),
            MemberSpec(OBSERVER_ID, Role.OBSERVER),
        ]
        self.consortium = provision_consortium(directory / "consortium", members, self.tensors, parameters, application)
        self.callback(delete_marks, directory)
        self.admin_id = self.consortium.admin_id
        self.urls = tuple(spec.url for spec in self.replica_specs)
        self._store_options = store_options
        self.configs = [self.create_store_config(spec) for spec in self.replica_specs]
        self.replicas = {}
        self._tasks = {}

    def reserve_url(self):
        return f"https://127.0.0.1:{self.network.reserve_port()}"

    def create_store_config(self, spec):
        etcd = EtcdConfig(binary=find_etcd(), listen_client_url=self.reserve_url(), listen_peer_url=spec.peer_url)
        return StoreConfig(
            credentials=self.consortium.credentials[spec.member_id],
            data_directory=self.directory / spec.member_id,
            genesis_directory=self.consortium.genesis_directory,
            listen_host="127.0.0.1",
            listen_port=int(spec.url.rpartition(":")[2]),
            etcd=etcd if len(self.replica_ids) > 1 else None,
            **{"step_thread_count": 1, **self._store_options},
        )

    async def __aenter__(self):
        self.push_async_callback(self._stop_replicas)
        try:
            for config in self.configs:
                initialize_store(config)
            await self.start_replicas(*range(len(self.configs)))
        except BaseException:
            await self.aclose()
            raise
        return self

    async def start_replicas(self, *indices, wait=True):
        for index in indices:
            self._tasks[index] = asyncio.create_task(self._run_replica(index))
        if wait:
            await wait_until(lambda: all(map(self._is_ready, indices)))

    def _is_ready(self, index):
        if self._tasks[index].done():
            self._tasks.pop(index).result()
        return index in self.replicas and self.replicas[index].publisher.is_ready

    async def _run_replica(self, index):
        await run_store(self.configs[index], lambda replica: self.replicas.update({index: replica}))

    async def stop_replica(self, index, keeps_memory=False):
        """Unless `keeps_memory`, the machine shuts down too."""
        task = self._tasks.pop(index)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        replica = self.replicas.pop(index, None)
        if replica is not None and replica.supervisor is not None and not keeps_memory:
            replica.supervisor.run_record_path.unlink(missing_ok=True)

    async def stop_and_remove_replica(self, index):
        """Stop a replica as if for a long time, so that the others can restart without it."""
        await self.stop_replica(index)
        supervisors = [replica.supervisor for replica in self.replicas.values()]
        await remove_stopped_member(supervisors, self.configs[index].etcd.listen_peer_url)

    async def _stop_replicas(self):
        await asyncio.gather(*map(self.stop_replica, list(self._tasks)))

    def get_client_config(self, member_id, replica_index=None):
        urls = self.urls if replica_index is None else (self.urls[replica_index],)
        return ClientConfig(credentials=self.consortium.credentials[member_id], replica_urls=urls)

    async def connect(self, member_id, replica_index=None, **options):
        """Return a client that is closed with the cluster."""
        return await self.enter_async_context(StoreClient(self.get_client_config(member_id, replica_index), **options))

    def create_update(self, trainer, sequence=1, base_version=0):
        rng = np.random.default_rng([*trainer.encode(), sequence])
        payload = encode_update(self.layout, rng.normal(0.01, 0.01, self.layout.size).astype(np.float32))
        return UpdateHeader(trainer, sequence, base_version, compute_hash(payload), "", base_version), payload

    async def commit_versions(self, count=1):
        """Submit one update of each of the first K trainers, `count` times. Return the last VerifiedHead."""
        async with contextlib.AsyncExitStack() as stack:
            trainer_ids = self.trainer_ids[: self.consortium.roster.parameters.buffer_size]
            clients = [await stack.enter_async_context(StoreClient(self.get_client_config(t))) for t in trainer_ids]

            async def submit_and_wait(trainer, client):
                for _ in range(count):
                    head = await client.poll_head(-1, timeout=0)
                    version = head.head.version
                    update = self.create_update(trainer, head.response.last_sequence + 1, version)
                    try:
                        await client.submit_update(*update)
                    except RefusalError as error:
                        # If another trainer's update filled the last buffer, this trainer's counts towards the next.
                        views = [replica.ledger.view for replica in self.replicas.values()]
                        is_expected = any(
                            view.is_initialized and (view.inbox.keys() - trainer_ids or view.roster.number > 0)
                            for view in views
                        )
                        if error.reason is not Reason.UPDATE_PENDING or not is_expected:
                            raise
                    while head.head.version == version:
                        head = await client.poll_head(version, timeout=30)
                return head

            newest_version = max(replica.ledger.view.head.version for replica in self.replicas.values())
            for client in clients:
                await client.poll_head(newest_version - 1, timeout=30)
            return (await asyncio.gather(*map(submit_and_wait, trainer_ids, clients)))[0]


@contextlib.contextmanager
def run_cluster(directory, **options):
    """For synchronous tests: run a Cluster in a thread. `cluster.call(coroutine)` runs a coroutine in that thread."""
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    cluster = Cluster(directory, **options)
    cluster.call = lambda coroutine: asyncio.run_coroutine_threadsafe(coroutine, loop).result()
    try:
        cluster.call(cluster.__aenter__())
        yield cluster
    finally:
        cluster.call(cluster.aclose())
        cluster.call(loop.shutdown_default_executor())
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
