"""One contract for both metadata back ends. The tests share a store, so each uses keys under its own prefix."""

import asyncio
import functools
import random
import sqlite3

import pytest
import pytest_asyncio

from tests.support.etcd import EtcdCluster
from volary.protocol.errors import InputError, UnavailableError
from volary.store.metadata.interface import MAX_BATCH_SIZE, Entry, RevisionEquals, Transaction, ValueCompare
from volary.store.metadata.sqlite import SqliteMetadataStore

pytestmark = [pytest.mark.integration, pytest.mark.asyncio(loop_scope="module")]


@pytest_asyncio.fixture(params=["sqlite", "etcd"], scope="module", loop_scope="module")
async def store(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    if request.param == "sqlite":
        sqlite_store = SqliteMetadataStore(directory / "metadata.sqlite")
        yield sqlite_store
        await sqlite_store.close()
    else:
        async with EtcdCluster(directory, 1) as cluster:
            (replica,) = await cluster.start()
            yield replica.supervisor.metadata


@pytest.fixture
def prefix(request):
    return f"{request.node.name}/"


async def put_value(store, key, value=b"value", comparisons=()):
    (revision,) = await store.transact([Transaction(comparisons, [(key, value)])])
    return revision


async def test_puts_share_one_revision_and_keep_their_bytes(store, prefix):
    puts = [(prefix + "a", b""), (prefix + "b", bytes(range(256))), (prefix + "\U0010ffff", b"\0" * 100_000)]
    (revision,) = await store.transact([Transaction([], puts)])
    result = await store.read([prefix])
    assert result.revision == revision
    assert list(result.entries) == [Entry(key, value, revision) for key, value in puts]


async def test_revision_comparison(store, prefix):
    assert await put_value(store, prefix, comparisons=[RevisionEquals(prefix, 5)]) is None
    first = await put_value(store, prefix, b"first", [RevisionEquals(prefix, 0)])
    assert await put_value(store, prefix, comparisons=[RevisionEquals(prefix, 0)]) is None
    second = await put_value(store, prefix, b"second", [RevisionEquals(prefix, first)])
    assert await put_value(store, prefix, comparisons=[RevisionEquals(prefix, first)]) is None
    assert second > first
    assert list((await store.read([prefix])).entries) == [Entry(prefix, b"second", second)]


async def test_value_comparison_is_bytewise_strict_and_false_for_an_absent_key(store, prefix):
    values = [b"", b"\0", b"\x7f", b"\x7f\0", b"\x80", b"\xff"]
    for stored in [None, *values]:
        if stored is not None:
            await put_value(store, prefix, stored)
        for value in values:
            comparisons = [ValueCompare(prefix, "<", value), ValueCompare(prefix, ">", value)]
            revisions = await store.transact([Transaction([comparison], []) for comparison in comparisons])
            expected = [False, False] if stored is None else [stored < value, stored > value]
            assert [revision is not None for revision in revisions] == expected


async def test_one_failed_comparison_prevents_every_put(store, prefix):
    revision = await put_value(store, prefix + "a")
    comparisons = [RevisionEquals(prefix + "a", revision), RevisionEquals(prefix + "b", revision)]
    assert await store.transact([Transaction(comparisons, [(prefix + "a", b""), (prefix + "c", b"")])]) == [None]
    result = await store.read([prefix], barrier=True)
    assert (result.revision, list(result.entries)) == (revision, [Entry(prefix + "a", b"value", revision)])


async def test_full_batch_has_independent_results(store, prefix):
    head = RevisionEquals(prefix + "head", await put_value(store, prefix + "head"))
    keys = [f"{prefix}key/{index:02}" for index in range(MAX_BATCH_SIZE)]
    batch = [Transaction([head, RevisionEquals(key, index % 3)], [(key, b"")]) for index, key in enumerate(keys)]
    revisions = await store.transact(batch)
    assert [revision is not None for revision in revisions] == [index % 3 == 0 for index in range(MAX_BATCH_SIZE)]
    expected = [Entry(key, b"", revision) for key, revision in zip(keys, revisions, strict=True) if revision]
    assert list((await store.read([prefix + "key/"])).entries) == expected
    assert await store.transact([]) == []


@pytest.mark.parametrize(
    "batch",
    [
        [Transaction([], [(str(index), b"")]) for index in range(MAX_BATCH_SIZE + 1)],
        [Transaction([], [("a", b"")]), Transaction([], [("a", b"")])],
        [Transaction([RevisionEquals("a", 0)], [("b", b"")]), Transaction([], [("a", b"")])],
    ],
    ids=["size", "write-write", "compare-write"],
)
async def test_invalid_batch_is_refused(store, batch):
    revision = (await store.read([])).revision
    with pytest.raises(ValueError, match=r"batch|different transactions"):
        await store.transact(batch)
    assert (await store.read([], barrier=True)).revision == revision


@pytest.mark.parametrize("consistency", ["local", "quorum", "barrier"])
async def test_reads_match_a_model(store, prefix, consistency):
    barrier = consistency == "barrier"
    read = store.read_locally if consistency == "local" else functools.partial(store.read, barrier=barrier)
    rng = random.Random(1)
    names = ["a", "a/", "a/1", "a/é", "a0", "b", "b/1"]
    model = {}
    revisions = [0]
    for index in range(60):
        key = prefix + rng.choice(names)
        revisions.append(await put_value(store, key, bytes([index])))
        model[key] = Entry(key, bytes([index]), revisions[-1])
        prefixes = tuple(prefix + name for name in rng.choices(names, k=rng.randrange(4)))
        after_revision = rng.choice([0, *revisions[-4:]])
        result = await read(prefixes, after_revision=after_revision)
        expected = [model[key] for key in sorted(model) if key.startswith(prefixes)]
        assert list(result.entries) == [entry for entry in expected if entry.revision > after_revision]
        assert result.revision == revisions[-1]


async def test_concurrent_increments_are_not_lost(store, prefix):
    async def increment_counter():
        while True:
            (entry,) = (await store.read([prefix])).entries
            if await put_value(store, prefix, b"%d" % (int(entry.value) + 1), [RevisionEquals(prefix, entry.revision)]):
                return

    await put_value(store, prefix, b"0")
    await asyncio.gather(*(increment_counter() for _ in range(16)))
    assert (await store.read([prefix])).entries[0].value == b"16"


async def test_read_of_10_000_keys_above_the_default_grpc_message_size(store, prefix):
    for start in range(0, 10_000, 500):
        indices = range(start, start + 500, 50)
        puts = [[(f"{prefix}{index + offset}", bytes(450)) for offset in range(50)] for index in indices]
        await store.transact([Transaction([], item) for item in puts])
    assert len((await store.read([prefix])).entries) == 10_000


async def test_sqlite_keeps_entries_and_revision_after_reopening(tmp_path):
    store = SqliteMetadataStore(tmp_path / "metadata.sqlite")
    revision = await put_value(store, "key")
    await store.close()
    with pytest.raises(UnavailableError):
        await store.read([""])
    store = SqliteMetadataStore(tmp_path / "metadata.sqlite")
    assert list((await store.read([""])).entries) == [Entry("key", b"value", revision)]
    assert await put_value(store, "other") == revision + 1
    await store.close()


async def test_full_sqlite_database_is_an_outage_and_changes_nothing(tmp_path):
    store = SqliteMetadataStore(tmp_path / "metadata.sqlite")
    store._connection.execute("PRAGMA max_page_count = 8")
    with pytest.raises(UnavailableError):
        await store.transact([Transaction([], [("small", b""), ("large", bytes(100_000))])])
    assert not (await store.read([""])).entries
    assert await put_value(store, "small") == 2
    await store.close()


async def test_sqlite_refuses_a_foreign_file_and_a_newer_schema(tmp_path):
    (tmp_path / "text").write_text("not a database" * 100)
    connection = sqlite3.connect(tmp_path / "newer")
    connection.execute("PRAGMA user_version = 2")
    connection.close()
    for name in ("text", "newer"):
        with pytest.raises(InputError, match=name):
            SqliteMetadataStore(tmp_path / name)


@pytest.mark.parametrize("old_bytes", [b"pinned-key", b"pinned-value"])
@pytest.mark.parametrize("has_checksums", [False, True])
async def test_sqlite_refuses_a_damaged_entry(tmp_path, old_bytes, has_checksums):
    path = tmp_path / "metadata.sqlite"
    store = SqliteMetadataStore(path)
    await store.transact([Transaction([], [("pinned-key", b"pinned-value")])])
    if not has_checksums:
        # That leaves the file as release 0.6.0 wrote it.
        store._connection.executescript("DROP TABLE checksums; VACUUM")
        await store.close()
        store = SqliteMetadataStore(path)
    assert [entry.value for entry in (await store.read([""])).entries] == [b"pinned-value"]
    await store.close()
    path.write_bytes(path.read_bytes().replace(old_bytes, old_bytes.capitalize(), 1))
    with pytest.raises(InputError, match="damaged"):
        SqliteMetadataStore(path)


async def test_sqlite_refuses_an_entry_whose_checksum_has_another_revision(tmp_path):
    store = SqliteMetadataStore(path := tmp_path / "metadata.sqlite")
    await store.transact([Transaction([], [("key", b"value")])])
    store._connection.execute("UPDATE entries SET revision = revision + 1")
    await store.close()
    with pytest.raises(InputError, match="damaged"):
        SqliteMetadataStore(path)
