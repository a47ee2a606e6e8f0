"""SDK trainers against a `Cluster`."""

import time

import msgspec
import numpy as np

import volary
from volary.client.download import download_version
from volary.client.store_client import StoreClient
from volary.codec.sparse import apply_delta
from volary.identity.roster import compute_roster_hash, revoke_members
from volary.identity.signatures import Signer
from volary.protocol.blobs import BlobKind
from volary.protocol.messages import RollbackRequest
from volary.protocol.roster import Parameters
from volary.protocol.update import decode_envelope

SINGLE_UPDATE = Parameters(buffer_size=1, max_byzantine_count=0, rule="mean")


def create_trainer_config(cluster, index=0, **fields):
    member_id = cluster.trainer_ids[index]
    defaults = {"replica_urls": cluster.urls, "state_directory": cluster.directory / "state" / member_id}
    return volary.TrainerConfig(**{"credentials": cluster.consortium.credentials[member_id]} | defaults | fields)


class RecordedTrainer(volary.Trainer):
    """Keeps its events, and trains `flat`, whose views are the parameters."""

    def __init__(self, cluster, index=0, encoder=None, **fields):
        self.flat = np.full(cluster.layout.size, 7.0, np.float32)
        self.events = []
        config = create_trainer_config(cluster, index, **fields)
        super().__init__(config, cluster.layout.split(self.flat), self.events.append, encoder)

    def select_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    def wait_for_events(self, event_type, count=1):
        poll_until(lambda: len(self.select_events(event_type)) >= count)
        return self.select_events(event_type)


def poll_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {timeout} s"
        time.sleep(0.01)


async def change_roster(cluster, edit_roster):
    admin = await cluster.connect(cluster.admin_id)
    roster, signed = await admin.get_roster()
    changed = msgspec.structs.replace(edit_roster(roster), number=roster.number + 1, parent=compute_roster_hash(signed))
    await admin.put_roster(Signer(cluster.consortium.credentials[cluster.admin_id]).sign(changed))


async def revoke_member(cluster, member_id):
    await change_roster(cluster, lambda roster: revoke_members(roster, [member_id]))


async def download_model(cluster, version=None):
    async with StoreClient(cluster.get_client_config(cluster.admin_id)) as client:
        return (await download_version(client, version))[2]


def read_merged_values(cluster, update_id):
    """Return the header of a stored update, and its payload as a flat vector."""
    header, payload = decode_envelope(cluster.call(cluster.replicas[0].blobs.read_blob(BlobKind.UPDATE, update_id)))
    apply_delta(cluster.layout, values := np.zeros(cluster.layout.size, np.float32), payload)
    return header, values


async def roll_back(cluster, version):
    """Return the version that restores `version`, once it is committed. The request itself only seals it."""
    admin = await cluster.connect(cluster.admin_id)
    head_version = (await admin.poll_head()).head.version
    rollback_version = await admin.request_rollback(RollbackRequest(version, head_version))
    while head_version < rollback_version:
        head_version = (await admin.poll_head(head_version, 10)).head.version
    return rollback_version


def sign_as_admin(cluster, value):
    return Signer(cluster.consortium.credentials[cluster.admin_id]).sign(value)
