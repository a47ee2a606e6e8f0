import tracemalloc
import zlib

import pytest

from volary.client import manifest_pages
from volary.client.heads import ForkError
from volary.client.manifest_pages import AncestorReader
from volary.client.responses import MAX_MESSAGE_SIZE, decode_manifest_page
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError

HASH = "0" * 64


def create_chain(versions):
    chain = {}
    for version in versions:
        parent = compute_hash(chain[max(chain)]) if chain else None
        chain[version] = encode_object(Manifest(version, parent, HASH, HASH))
    return chain


@pytest.mark.parametrize("max_size", [0, 600, 2**20])
@pytest.mark.parametrize("child_version", [7, 1000])
async def test_pages_beyond_the_size_limit_are_read_again(monkeypatch, max_size, child_version):
    monkeypatch.setattr(manifest_pages, "MAX_UNVERIFIED_SIZE", max_size)
    chain = create_chain([*range(7), child_version])

    async def read_page(first, last, parent_hash):
        return [next(encoded for version, encoded in chain.items() if version >= first)]

    reader = AncestorReader(1, child_version - 1, decode_object(chain[child_version], Manifest))
    assert await reader.read_manifests(read_page) == [chain[version] for version in range(1, 7)]


async def test_page_that_changes_before_its_second_read_is_refused(monkeypatch):
    monkeypatch.setattr(manifest_pages, "MAX_UNVERIFIED_SIZE", 0)
    chain = create_chain(range(2))
    pages = [[chain[0]], [encode_object(Manifest(0, None, HASH, "1" * 64))]]

    async def read_page(*_):
        return pages.pop(0)

    with pytest.raises(UnavailableError, match="has changed"):
        await AncestorReader(0, 0, decode_object(chain[1], Manifest)).read_manifests(read_page)


async def test_unverified_pages_occupy_bounded_memory(monkeypatch):
    monkeypatch.setattr(manifest_pages, "MAX_UNVERIFIED_SIZE", 2**20)

    async def read_page(first, last, parent_hash):
        fields = decode_object(encode_object(Manifest(first, parent_hash, HASH, HASH)), dict)
        return [encode_object(fields | {"padding": bytes(2**20)})]

    tracemalloc.start()
    try:
        with pytest.raises(ForkError):
            await AncestorReader(1, 100, Manifest(101, HASH, HASH, HASH)).read_manifests(read_page)
        assert tracemalloc.get_traced_memory()[1] < 20 * 2**20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("max_count", [1, 1024])
def test_oversized_manifest_is_refused(max_count):
    with pytest.raises(IntegrityError):
        decode_manifest_page(zlib.compress(encode_object([bytes(MAX_MESSAGE_SIZE + 1)])), max_count)
