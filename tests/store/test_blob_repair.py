"""The repair of many blobs, with a peer that answers from memory."""

from types import SimpleNamespace

import pytest

from tests.support.no_storage import NoStorageNodes
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.store.blobs.directory import BlobDirectory
from volary.store.peers.replication import BlobDestroyedError, ReplicatedBlobs

BLOBS = {compute_hash(data): data for data in (b"%d" % index for index in range(400))}


class Peer:
    """Fails its first `failure_count` requests."""

    def __init__(self, failure_count):
        self.failure_count, self.single_count = failure_count, 0

    def list_peers(self):
        return ["peer"]

    list_reachable_peers = list_peers

    async def fetch_resource(self, _, path, limits, body=None):
        if self.failure_count:
            self.failure_count -= 1
            raise UnavailableError("the peer is down")
        if body is not None:
            return encode_object([BLOBS.get(name) for name in decode_object(body, list[str])])
        self.single_count += 1
        return BLOBS.get(path.rpartition("/")[2])


async def fetch_missing(directory, peer, names):
    blobs = ReplicatedBlobs(
        "own", BlobDirectory(directory), SimpleNamespace(majority_size=2), peer, None, NoStorageNodes()
    )
    try:
        errors = await blobs.fetch_missing(BlobKind.DELTA, names)
        assert await blobs.select_missing(BlobKind.DELTA, names) == errors.keys()
        return errors
    finally:
        await blobs.close()


@pytest.mark.parametrize("failure_count", [1, 100])
async def test_repair_returns_to_batches_after_an_outage(tmp_path, failure_count):
    errors = await fetch_missing(tmp_path, peer := Peer(failure_count), BLOBS)
    assert len(errors) == failure_count - 1
    assert peer.single_count <= 32


async def test_each_destroyed_blob_gets_its_error(tmp_path):
    destroyed_names = {compute_hash(b"destroyed %d" % index) for index in range(100)}
    errors = await fetch_missing(tmp_path, Peer(0), destroyed_names | BLOBS.keys())
    assert {name: type(error) for name, error in errors.items()} == dict.fromkeys(destroyed_names, BlobDestroyedError)
