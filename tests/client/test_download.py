import asyncio
import contextlib
import io

import numpy as np
import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.trainers import SINGLE_UPDATE
from volary.client import progress
from volary.client.download import (
    CONCURRENT_FETCH_COUNT,
    MIN_SEARCH_CHUNK_COUNT,
    PREFETCH_COUNT,
    LocalModel,
    Position,
    _prefetch_blobs,
    download_version,
    fetch_genesis,
    follow_route,
    plan_route,
)
from volary.client.heads import ForkError
from volary.codec.sparse import apply_delta
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import CHUNK_VALUE_COUNT, Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import Reason, RefusalError
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration

LARGE_TENSORS = {"weight": np.random.default_rng(0).standard_normal(3 * CHUNK_VALUE_COUNT + 5, np.float32)}


@contextlib.asynccontextmanager
async def create_chain(directory, tensors):
    """Yield a client, the head at version 9 with a snapshot at version 8, and every version by replay."""
    retention = RetentionConfig(snapshot_interval=8)
    async with Cluster(directory, parameters=SINGLE_UPDATE, tensors=tensors, retention=retention) as cluster:
        await cluster.commit_versions(9)
        await wait_until(lambda: 8 in cluster.replicas[0].snapshots.by_version)
        client = await cluster.connect(cluster.admin_id)
        models = [cluster.layout.flatten(cluster.tensors)]
        for encoded in await client.get_manifests(1, 9):
            models.append(models[-1].copy())
            delta = await client.get_blob(BlobKind.DELTA, decode_object(encoded, Manifest).delta_hash)
            apply_delta(cluster.layout, models[-1], delta)
        yield client, await client.poll_head(), models


async def advance_model(client, model, head, max_change_count=None):
    """Return the route that was followed."""
    route = await plan_route(client, model, head, head.head.version)
    async with contextlib.aclosing(
        follow_route(model, route, lambda kind, name, _: client.get_blob(kind, name))
    ) as sizes:
        change_count = 0
        async for _ in sizes:
            if (change_count := change_count + 1) == max_change_count:
                break
    return route


async def test_later_blobs_are_fetched_while_the_first_one_stalls():
    names, active_names, window_fetched = list(map(str, range(2 * PREFETCH_COUNT))), set(), asyncio.Event()

    async def fetch_blob(kind, name, size):
        active_names.add(name)
        assert len(active_names) <= CONCURRENT_FETCH_COUNT
        await (window_fetched.wait() if name == names[0] else asyncio.sleep(0))
        if name == names[CONCURRENT_FETCH_COUNT + 2]:
            window_fetched.set()
        active_names.remove(name)
        return name.encode()

    async with asyncio.timeout(30):
        blobs = _prefetch_blobs([(BlobKind.DELTA, name, 1) for name in names], fetch_blob)
        assert [blob.decode() async for blob in blobs] == names


async def test_large_model_downloads_only_what_it_lacks(tmp_path):
    async with create_chain(tmp_path, LARGE_TENSORS) as (client, head, models):
        for version in (0, 3, 8, 9):
            reports = []
            manifest, _, values = await download_version(client, version, lambda *sizes: reports.append(sizes))  # noqa: B023
            assert manifest.version == version
            assert values.tobytes() == models[version].tobytes()
            assert reports[-1][0] == reports[-1][1] >= values.nbytes
        with pytest.raises(RefusalError) as error:
            await download_version(client, 10)
        assert error.value.reason is Reason.NOT_FOUND

        genesis = await fetch_genesis(client)
        seeded = LocalModel(genesis, models[0].copy())
        route = await advance_model(client, seeded, head)
        assert (len(route.chunks), len(route.steps)) == (0, 9)

        interrupted = LocalModel(genesis)
        await advance_model(client, interrupted, head, max_change_count=2)
        assert interrupted.position is None
        route = await advance_model(client, interrupted, head)
        assert ([index for index, _, _ in route.chunks], len(route.steps)) == ([2, 3], 1)
        for model in (seeded, interrupted):
            assert model.values.tobytes() == models[9].tobytes()
            assert model.position == Position(0, 9, head.head.hash)


async def test_older_snapshot_is_continued_if_this_trainer_or_its_bank_began_it(tmp_path):
    tensors = {"weight": np.random.default_rng(0).standard_normal(MIN_SEARCH_CHUNK_COUNT * CHUNK_VALUE_COUNT, "f4")}
    retention = RetentionConfig(snapshot_interval=2)
    async with Cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=tensors, retention=retention) as cluster:
        await cluster.commit_versions(4)
        await wait_until(lambda: {2, 4} <= cluster.replicas[0].snapshots.by_version.keys())
        client = await cluster.connect(cluster.admin_id)
        head, genesis = await client.poll_head(), await fetch_genesis(client)

        async def get_start_version(cached_versions):
            names = {name for version in cached_versions for name in (await client.get_snapshot(version)).chunk_hashes}

            async def fetch_cached_chunk(name, _):
                return await client.get_blob(BlobKind.CHUNK, name) if name in names else None

            return (await plan_route(client, LocalModel(genesis), head, 4, fetch_cached_chunk)).start[0].version

        assert [await get_start_version(versions) for versions in ([], [2], [2, 4])] == [4, 2, 4]

        _, _, values = await download_version(client, 2)
        values[-CHUNK_VALUE_COUNT:] = 0
        interrupted = LocalModel(genesis, values)
        route = await advance_model(client, interrupted, head)
        assert (len(route.chunks), len(route.steps)) == (1, 2)
        assert interrupted.values.tobytes() == (await download_version(client, 4))[2].tobytes()


async def test_snapshot_replaces_larger_deltas_and_abandoned_epochs(tmp_path):
    async with create_chain(tmp_path, None) as (client, head, models):
        genesis = await fetch_genesis(client)
        [encoded] = await client.get_manifests(1, 1)
        for position in (Position(0, 1, compute_hash(encoded)), Position(-1, 8, "0" * 64)):
            model = LocalModel(genesis, models[1].copy(), position)
            route = await advance_model(client, model, head)
            assert (len(route.chunks), len(route.steps)) == (1, 1)
            assert model.values.tobytes() == models[9].tobytes()
        with pytest.raises(ForkError):
            await advance_model(client, LocalModel(genesis, models[1].copy(), Position(0, 1, "0" * 64)), head)


@pytest.mark.parametrize("is_terminal", [False, True])
def test_progress_bar_appears_only_on_a_terminal(monkeypatch, is_terminal):
    stream = io.StringIO()
    stream.isatty = lambda: is_terminal
    monkeypatch.setenv("TERM", "xterm")
    monkeypatch.setattr(progress, "_DELAY_SECONDS", 0)
    with contextlib.redirect_stderr(stream), progress.show_progress("Downloading") as report_progress:
        report_progress(1, 2)
    assert ("Downloading" in stream.getvalue()) == is_terminal


async def test_download_is_repeated_once_from_a_snapshot_whose_holder_was_unreachable(tmp_path, monkeypatch):
    async with create_chain(tmp_path, {"weight": np.ones(64, np.float32)}) as (client, _, models):
        get_blob = client.get_blob

        async def refuse_chunks(kind, name):
            if kind is BlobKind.CHUNK and refusals:
                raise refusals.pop()
            return await get_blob(kind, name)

        monkeypatch.setattr(client, "get_blob", refuse_chunks)
        refusal = RefusalError(Reason.NOT_FOUND, "no reachable replica holds the chunk")
        refusals = [refusal]
        np.testing.assert_array_equal((await download_version(client, 8))[2], models[8])
        refusals = [refusal] * 2
        with pytest.raises(RefusalError, match="no reachable replica"):
            await download_version(client, 8)
