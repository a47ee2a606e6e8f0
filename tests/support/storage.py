"""A store with storage nodes, all in the current event loop."""

import asyncio
import contextlib
import functools
import shutil

import numpy as np
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, Cluster, wait_until
from tests.support.slices import SLICED_LAYOUT
from volary.aggregator.recomputation import fetch_encoded_manifest, find_mismatch
from volary.codec.slicing import compute_payload_root
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.identity.roster import add_members, parse_url, revoke_members
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.protocol.roster import Role
from volary.protocol.update import compute_update_id
from volary.storage.config import StorageConfig
from volary.storage.gateway import run_gateway
from volary.storage.node import run_storage_node


class ShardedCluster(Cluster):
    """Nodes are addressed by index. The model has four slices."""

    def __init__(self, directory, storage_node_count=5, **options):
        tensors = {name: np.ones(shape, np.float32) for name, shape in SLICED_LAYOUT.tensor_shapes}
        super().__init__(directory, tensors=tensors, storage_node_count=storage_node_count, **options)
        self.nodes, self.gateways = {}, {}
        self._node_tasks = {}
        self._clients = {}

    async def __aenter__(self):
        await super().__aenter__()
        self.push_async_callback(lambda: self.stop_nodes(*self._node_tasks))
        try:
            await self.start_nodes(*range(len(self.storage_specs)))
        except BaseException:
            await self.aclose()
            raise
        return self

    def get_node_id(self, index):
        return self.storage_specs[index].member_id

    def get_slice_directory(self, index):
        return self.directory / self.get_node_id(index)

    async def start_nodes(self, *indices, states=("ready", "disk_full"), **options):
        """Return once each has one of `states`, and every running node and replica uses it."""
        for index in indices:
            spec = self.storage_specs[index]
            config = StorageConfig(
                credentials=self.consortium.credentials[spec.member_id],
                replica_urls=self.urls,
                slice_directory=self.get_slice_directory(index),
                listen_host="127.0.0.1",
                listen_port=parse_url(spec.url)[1],
                step_thread_count=1,
                **options,
            )
            record_gateway = functools.partial(self.gateways.__setitem__, index)
            record_node = functools.partial(self.nodes.__setitem__, index)
            run = run_storage_node(config, record_node, functools.partial(run_gateway, on_start=record_gateway))
            self._node_tasks[index] = asyncio.create_task(run)
        await wait_until(lambda: all(self._is_node_used(index, states) for index in indices))

    def _is_node_used(self, index, states):
        if self._node_tasks[index].done():
            self._node_tasks.pop(index).result()
        node_id = self.get_node_id(index)
        followers = [part.follower for part in (*self.nodes.values(), *self.gateways.values())]
        return (
            index in self.gateways
            and self.gateways[index].get_health().state in states
            and all(node_id in replica.storage.reachable_ids for replica in self.replicas.values())
            and all(node_id in follower.membership.storage_nodes for follower in followers)
        )

    async def stop_nodes(self, *indices, wipe=False):
        """Return once the replicas have noticed."""
        tasks = [self._node_tasks.pop(index) for index in indices]
        for task in tasks:
            task.cancel()
        for index, task in zip(indices, tasks, strict=True):
            with contextlib.suppress(asyncio.CancelledError):
                await task
            self.nodes.pop(index, None)
            self.gateways.pop(index, None)
            if wipe:
                shutil.rmtree(self.get_slice_directory(index))
        node_ids = set(map(self.get_node_id, indices))
        await wait_until(lambda: not any(node_ids & item.storage.reachable_ids for item in self.replicas.values()))

    async def get_client(self, member_id):
        """Return the member's one client, with the current roster."""
        if member_id not in self._clients:
            self._clients[member_id] = await self.connect(member_id, timeout=120)
        client = self._clients[member_id]
        await client.follow_roster((await client.poll_head()).response.roster_hash)
        return client

    async def edit_roster(self, edit, timeout=60):
        admin = await self.connect(self.admin_id, timeout=timeout)
        await change_roster(admin, Signer(self.consortium.credentials[self.admin_id]), edit)

    async def add_nodes(self, count):
        members, indices = {}, range(len(self.storage_specs), len(self.storage_specs) + count)
        for index in indices:
            self.storage_specs.append(spec := MemberSpec(f"shard{index}/storage", Role.STORAGE, self.reserve_url()))
            directory = self.consortium.directory
            credentials, members[spec.member_id] = provision_member(directory, load_authority(directory), spec)
            self.consortium.credentials[spec.member_id] = credentials
        await self.edit_roster(lambda roster: add_members(roster, members))
        await self.start_nodes(*indices)

    async def revoke_nodes(self, *indices, timeout=60):
        await self.edit_roster(lambda roster: revoke_members(roster, list(map(self.get_node_id, indices))), timeout)

    def create_sliced_update(self, trainer, sequence=1, base_version=0):
        header, payload = self.create_update(trainer, sequence, base_version)
        return replace(header, slice_root=compute_payload_root(self.layout, payload)), payload

    async def submit_update(self, trainer, is_sliced=True):
        """Submit the trainer's next update, and return its ID."""
        client = await self.get_client(trainer)
        head = await client.poll_head()
        create_update = self.create_sliced_update if is_sliced else self.create_update
        header, payload = create_update(trainer, head.response.last_sequence + 1, head.head.version)
        await client.submit_update(header, payload)
        return compute_update_id(header)

    async def submit_updates(self, trainer_ids):
        return [await self.submit_update(trainer) for trainer in trainer_ids]

    async def register_update(self, registration):
        """As node 0 does after it has scattered an upload."""
        client = await self.get_client(self.get_node_id(0))

        async def read_acknowledgement():
            return (await client.register_updates([registration], 0))[0].acknowledgement

        await wait_until(read_acknowledgement)

    def count_copies(self, update_id):
        """Return the lowest number of copies that a slice has on the running nodes."""
        masks = [node.log.get_mask(update_id) for node in self.nodes.values()]
        return min(sum(mask >> index & 1 for mask in masks) for index in range(4))

    def is_on_replica(self, update_id):
        return any(replica.blobs.directory.payloads.find_location(update_id) for replica in self.replicas.values())

    async def wait_for_outcomes(self, update_ids):
        client = await self.get_client(AGGREGATOR_ID)

        async def read_final_outcomes():
            outcomes = [await client.get_outcome(update_id) for update_id in update_ids]
            return all(outcome.version for outcome in outcomes) and outcomes

        return await wait_until(read_final_outcomes, timeout=180)

    async def check_merged(self, update_ids):
        """Each update is merged, into a version that one process recomputes from whole payloads."""
        outcomes, client = await self.wait_for_outcomes(update_ids), await self.get_client(AGGREGATOR_ID)
        assert [outcome.state for outcome in outcomes] == ["merged"] * len(update_ids)
        for version in {outcome.version for outcome in outcomes}:
            assert await find_mismatch(client, await fetch_encoded_manifest(client, version), 1) is None
