"""A version that commits while a run ends."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from tests.support.cluster import AGGREGATOR_ID, Cluster, wait_until
from volary.concurrency import cancel_tasks
from volary.fraud.input.schema import FeatureSchema
from volary.protocol.errors import UnavailableError
from volary.testbed.checking.history import HistoryWriter, read_history
from volary.testbed.cluster.monitor import ChainMonitor
from volary.testbed.models import ModelSettings, create_model

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("is_served", [True, False])
async def test_cancelled_monitor_completes_the_chain_to_its_last_read(tmp_path, monkeypatch, is_served):
    async def fail_request(*_):
        raise UnavailableError("injected")

    schema = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))
    settings, history_path = (
        ModelSettings(name="reference", schema=schema, parameter_count=10_000),
        tmp_path / "history",
    )
    model = create_model(settings)
    async with Cluster(tmp_path, tensors=model.layout.split(model.read_values())) as cluster:
        client = await cluster.connect(AGGREGATOR_ID)
        history = cluster.enter_context(contextlib.closing(HistoryWriter(history_path)))
        monitor = ChainMonitor(client, history, SimpleNamespace(model_settings=settings))
        task = asyncio.create_task(monitor.follow_chain())
        await wait_until(lambda: monitor.chain)
        with monkeypatch.context() as patch:
            patch.setattr(client, "get_manifests", fail_request)
            await cluster.commit_versions()
            await wait_until(lambda: read_history(history_path)[-1].version == 1)
            await cancel_tasks([task])
            await cluster.commit_versions()
            if is_served:
                patch.undo()
            await monitor.complete_chain(timeout=60 if is_served else 0.1)
    hashes = {event.version: event.hash for event in read_history(history_path)}
    assert list(hashes) == [0, 1]
    assert [entry.hash for entry in monitor.chain] == ([hashes[0], hashes[1]] if is_served else [hashes[0]])
