"""No update carries work that began over S versions ago. The work is dense, so most of it stays in the residual."""

import contextlib

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import RecordedTrainer, poll_until, read_merged_values
from volary.client.store_client import StoreClient
from volary.codec.layout import Layout
from volary.codec.sparse import apply_delta, encode_delta
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.messages import UpdateState
from volary.protocol.roster import Parameters
from volary.trainer import accumulator
from volary.trainer.events import OutcomeEvent, RefusalEvent
from volary.trainer.parameters import ArrayParameters

pytestmark = pytest.mark.integration

MAX_STALENESS = 4
PARAMETERS = Parameters(buffer_size=1, max_byzantine_count=0, max_staleness=MAX_STALENESS, rule="mean")
TENSORS = {name: np.zeros(200_000, np.float32) for name in ("first", "second")}
NOISE = 1e-4


@pytest.fixture(params=[0, 10**6], ids=["by_deltas", "by_base_copy"])
def cluster(tmp_path, monkeypatch, request):
    monkeypatch.setattr(accumulator, "MAX_BASE_COPY_SIZE", request.param)
    with run_cluster(tmp_path, parameters=PARAMETERS, tensors=TENSORS) as cluster:
        yield cluster


def add_work(trainer, cluster, name, scale):
    trainer.synchronize()
    cluster.layout.split(trainer.flat)[name] += scale * np.random.default_rng(0).uniform(1, 2, 200_000)


def submit_and_count(trainer, cluster):
    """Return the number of entries that the merged update has in each tensor."""
    assert trainer.submit() is not None
    outcome = trainer.flush()
    assert outcome.state is UpdateState.MERGED
    tensors = cluster.layout.split(read_merged_values(cluster, outcome.update_id)[1])
    return {name: np.count_nonzero(np.abs(tensor) > NOISE) for name, tensor in tensors.items()}


def advance_head(trainer, cluster, version_count):
    for _ in range(version_count):
        version = cluster.call(cluster.commit_versions()).head.version
        poll_until(lambda: trainer.synchronize() == version)  # noqa: B023


@pytest.mark.parametrize("is_restarted", [False, True])
def test_residual_of_an_idle_trainer_expires(cluster, is_restarted):
    with RecordedTrainer(cluster, 1) as trainer:
        add_work(trainer, cluster, "first", 1)
        submit_and_count(trainer, cluster)
        if is_restarted:
            trainer.__exit__(None)
            trainer.__enter__()
        advance_head(trainer, cluster, MAX_STALENESS)
        add_work(trainer, cluster, "second", 0.1)
        counts = submit_and_count(trainer, cluster)
    assert counts["first"] == 0 and counts["second"] > 1000


@pytest.mark.parametrize("is_restarted", [False, True])
def test_residual_of_an_active_trainer_is_sent_until_it_expires(cluster, is_restarted):
    with RecordedTrainer(cluster, 1) as trainer:
        add_work(trainer, cluster, "first", 1)
        counts = [submit_and_count(trainer, cluster)]
        for _ in range(MAX_STALENESS + 1):
            if is_restarted:
                trainer.__exit__(None)
                trainer.__enter__()
            add_work(trainer, cluster, "second", 0.01)
            counts.append(submit_and_count(trainer, cluster))
    assert counts[1]["first"] > 1000
    assert counts[-1]["first"] == 0 and counts[-1]["second"] > 1000


@pytest.mark.parametrize("is_restarted", [False, True])
def test_expired_residual_does_not_age_work_whose_deltas_are_gone(cluster, is_restarted):
    with RecordedTrainer(cluster, 1) as trainer:
        add_work(trainer, cluster, "first", 1)
        submit_and_count(trainer, cluster)
        if is_restarted:
            trainer.__exit__(None)
            cluster.call(cluster.commit_versions(MAX_STALENESS))
            trainer.__enter__()
        advance_head(trainer, cluster, 1 if is_restarted else MAX_STALENESS)
        add_work(trainer, cluster, "second", 0.1)
        trainer._model.recent_deltas = None
        advance_head(trainer, cluster, 1)
        counts = submit_and_count(trainer, cluster)
    assert counts["first"] == 0 and counts["second"] > 1000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/expired-residual-aged-new-work.md")
@pytest.mark.parametrize("cluster", [0], indirect=True)
def test_recent_residual_does_not_age_work_whose_deltas_are_gone(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        add_work(trainer, cluster, "first", 1)
        submit_and_count(trainer, cluster)
        add_work(trainer, cluster, "second", 0.1)
        trainer._model.recent_deltas = None
        advance_head(trainer, cluster, MAX_STALENESS)
        assert trainer.submit() is not None and trainer.discard_count == 0


def test_work_that_was_moved_to_the_residual_expires_with_it(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        add_work(trainer, cluster, "first", 1)
        submit_and_count(trainer, cluster)
        add_work(trainer, cluster, "second", 0.1)
        trainer.flush()
        add_work(trainer, cluster, "second", 0.1)
        advance_head(trainer, cluster, MAX_STALENESS + 1)
        assert trainer.submit() is None
        add_work(trainer, cluster, "second", 0.1)
        assert submit_and_count(trainer, cluster)["first"] == 0


@pytest.mark.parametrize("is_restarted", [False, True])
def test_recent_work_outlasts_the_older_residual_that_it_would_join(cluster, is_restarted):
    with RecordedTrainer(cluster, 1) as trainer:
        add_work(trainer, cluster, "first", 1)
        submit_and_count(trainer, cluster)
        add_work(trainer, cluster, "second", 0.1)
        if is_restarted:
            trainer.__exit__(None)
            trainer.__enter__()
        else:
            trainer.flush()
        advance_head(trainer, cluster, MAX_STALENESS)
        counts = submit_and_count(trainer, cluster)
    assert counts["first"] == 0 and counts["second"] > 1000


@pytest.mark.parametrize("is_outage_known", [True, False])
def test_residual_expires_while_its_update_is_delayed(tmp_path, monkeypatch, is_outage_known):
    def make_unavailable(name):
        async def call_store(client, *arguments, **options):
            if is_unavailable and client is trainer._session.shared.client:
                raise UnavailableError("injected")
            return await function(client, *arguments, **options)

        function = getattr(StoreClient, name)
        monkeypatch.setattr(StoreClient, name, call_store)

    is_unavailable = False
    with (
        run_cluster(tmp_path, parameters=PARAMETERS, tensors=TENSORS) as cluster,
        RecordedTrainer(cluster, 1) as trainer,
    ):
        add_work(trainer, cluster, "first", 1)
        submit_and_count(trainer, cluster)
        advance_head(trainer, cluster, 1)
        add_work(trainer, cluster, "second", 0.1)
        is_unavailable = True
        make_unavailable("submit_update")
        if is_outage_known:
            make_unavailable("poll_head")
            poll_until(lambda: "poll" in trainer._session.shared.outages)
        update_id = trainer.submit()
        cluster.call(cluster.commit_versions(MAX_STALENESS - 1))
        is_unavailable = False
        if not is_outage_known:
            [refusal] = trainer.wait_for_events(RefusalEvent)
            assert (refusal.update_id, refusal.reason) == (update_id, "too_stale")
            return
        outcome = trainer.wait_for_events(OutcomeEvent, 2)[-1]
        tensors = cluster.layout.split(read_merged_values(cluster, update_id)[1])
    assert (outcome.state, outcome.version) == (UpdateState.MERGED, MAX_STALENESS + 2)
    assert np.abs(tensors["first"]).max() < NOISE


@pytest.mark.parametrize("max_base_copy_size", [0, 10**6])
@pytest.mark.parametrize("dtype", ["f2", "f4"])
def test_discarding_the_residual_keeps_exactly_the_newer_work(monkeypatch, max_base_copy_size, dtype):
    monkeypatch.setattr(accumulator, "MAX_BASE_COPY_SIZE", max_base_copy_size)
    layout, rng = Layout([("weight", (30, 20))]), np.random.default_rng(0)
    flat, model = np.zeros(layout.size, dtype), rng.standard_normal(layout.size, np.float32)
    work = accumulator.WorkAccumulator(layout, ArrayParameters(layout.split(flat)), np.ones(layout.size, np.float32))
    lookahead, delta = (encode_delta(layout, rng.standard_normal(layout.size), 400) for _ in range(2))
    work.load_model(model, accumulator.ScaledDelta(lookahead, 2))
    before = flat.astype(np.float32)
    flat[:100] += 0.25
    apply_delta(layout, model, delta)
    assert work.discard_residual(model, [delta])
    np.testing.assert_allclose(work.extract_residual(), flat - before, rtol=0, atol=1e-5)


@pytest.mark.parametrize("loop", ["never_submits", "submits_once", "does_not_train"])
def test_loop_that_trains_and_never_submits_is_refused(cluster, monkeypatch, loop):
    monkeypatch.setattr("volary.trainer.trainer.MIN_UNSUBMITTED_LOAD_COUNT", 1)
    with RecordedTrainer(cluster, 1) as trainer:
        if loop == "submits_once":
            add_work(trainer, cluster, "first", 1)
            submit_and_count(trainer, cluster)
        add_work(trainer, cluster, "second", loop != "does_not_train")
        advance_head(trainer, cluster, 4 * MAX_STALENESS)
        with pytest.raises(InputError, match="never called") if loop == "never_submits" else contextlib.nullcontext():
            advance_head(trainer, cluster, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `record` shows whose work the residual is")
@pytest.mark.parametrize("cluster", [0], indirect=True)
def test_saved_work_survives_the_loss_of_the_record(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        add_work(trainer, cluster, "first", 1)
    (trainer.config.state_directory / "record").unlink()
    with trainer:
        add_work(trainer, cluster, "second", 0.1)
        assert submit_and_count(trainer, cluster)["first"] > 1000
