"""The dashboard in headless Chromium."""

import contextlib
import re
import time
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from tests.support.browser import open_page, run_chromium
from tests.support.cluster import Cluster, wait_until
from tests.support.proxy import Proxy
from volary.client.store_client import StoreClient
from volary.operations.viewer import serve_viewer
from volary.protocol.attribution import AttributionScope
from volary.protocol.chain import Manifest, MergedUpdate, RejectedUpdate, Seal, VersionRecord
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.evaluation import Alarm, AlarmKind, EvaluationStatus, VersionQuality
from volary.protocol.health import assess_health
from volary.protocol.messages import ReplicaHealth, Status
from volary.protocol.monitoring import LastOutcome, TrainerList, TrainerState, TrainerSummary
from volary.protocol.rejections import describe_rejection
from volary.protocol.roster import Parameters
from volary.store.dashboard.routes import create_document
from volary.store.dashboard.summary import summarize_versions

pytestmark = pytest.mark.integration

MARKUP = "<img src=x onerror=alert(1)>"
HEALTH_LINE = "#severity, #summary"


@pytest.fixture(scope="module")
def open_dashboard(tmp_path_factory):
    @contextlib.asynccontextmanager
    async def open_viewer(client):
        async with serve_viewer(client, 0) as url, open_page(browser_url, url) as page:
            yield page

    with run_chromium(tmp_path_factory.mktemp("chromium")) as browser_url:
        yield open_viewer


def create_fixed_client(records=(), trainers=(), **status_fields):
    """Return a client whose document has one version for each of `records`, 4 s apart."""
    seals = [Seal(version, 0, b"", 0, "", 2, 0, 8, "default", 1, 4.0 * version) for version in range(1, 9)]
    versions = list(zip([Manifest(seal.version, None, "", "", seal) for seal in seals], records, strict=False))
    status = replace(Status("a/store", None, 1.0, 0, None, len(trainers), (), (), {}, "updates", ""), **status_fields)
    status, chain = replace(status, health=assess_health(status)), summarize_versions(versions, AttributionScope())

    async def get_dashboard():
        return msgspec.json.encode(create_document(status, None, chain, TrainerList(10.0, 1, list(trainers))))

    async def get_state():
        return SimpleNamespace(evaluation=status.evaluation, pins=status.pinned_versions)

    async def get_verification_reports():
        raise UnavailableError("no quorum certifies the reports")

    methods = {item.__name__: item for item in (get_dashboard, get_state, get_verification_reports)}
    return SimpleNamespace(replicas=SimpleNamespace(urls=()), verifier=None, **methods)


async def test_stall_names_the_silent_trainers_and_rates_fall(tmp_path, open_dashboard, monkeypatch):
    trainer_ids = [f"bank{index // 3}/trainer{index % 3}" for index in range(30)]
    parameters = Parameters(buffer_size=12, max_byzantine_count=0, rule="mean")
    async with Cluster(tmp_path, trainer_ids=trainer_ids, parameters=parameters) as cluster:
        clients = [await cluster.connect(trainer) for trainer in trainer_ids]
        await cluster.commit_versions(3)
        for client in clients:
            await client.poll_head(is_starving=False)
        async with open_dashboard(await cluster.connect(cluster.admin_id)) as page:
            await page.wait_for_text(HEALTH_LINE, r"Healthy \| 1 of 1 replicas ready; 30 of 30 trainers active")
            assert await page.read_text("#head-version, #buffer-fill") == "3 | 0 / 12"
            assert float(await page.read_text("#commit-rate")) > 0

            clock = SimpleNamespace(monotonic=lambda: time.monotonic() + 70)
            monkeypatch.setattr("volary.store.monitoring.contacts.time", clock)
            monkeypatch.setattr(cluster.replicas[0].pacing, "_get_time", clock.monotonic)
            for trainer, client in zip(trainer_ids[:8], clients, strict=False):
                await client.submit_update(*cluster.create_update(trainer, 4, 3))
            await page.wait_for_text(
                HEALTH_LINE, r"Critical \| no update merged for .*; 8 of 30 trainers active, 12 needed"
            )
            assert await page.read_text("#commit-rate, #merge-rate, #trainer-count") == "0.0 | 0.0 | 8 of 30"
            assert ", ".join(trainer_ids[8:]) in await page.read_text("#problems")
            rows = await page.read_rows("#trainers")
            assert [row[:2] for row in rows[:22]] == [[trainer, "silent"] for trainer in trainer_ids[8:]]
            assert ["bank9", "0 of 3", "0", "0", "-", "0.0%"] in await page.read_rows("#banks")

        async with open_dashboard(clients[8]) as page:
            await page.wait_for_text("#problems", "silent: bank2/trainer2; 21 inactive at other banks")
            rows = await page.read_rows("#trainers")
            assert len(rows) == 3 and all(re.match("Merged into version 3, .* weight 1$", row[6]) for row in rows)
            assert set(re.findall(r"bank\d", await page.read_text("body"))) == {"bank2"}


async def test_figures_of_hung_and_dead_replicas_look_stale(tmp_path, open_dashboard):
    async with Cluster(tmp_path, trainer_ids=["a/1", "b/1", "c/1"]) as cluster, Proxy(cluster.urls[0]) as proxy:
        await cluster.commit_versions()
        config = replace(cluster.get_client_config(cluster.admin_id), replica_urls=(proxy.url,))
        # With this timeout the viewer hangs too, so only the page's own timer can notice.
        async with StoreClient(config, 300) as client, open_dashboard(client) as page:
            await page.wait_for_text(HEALTH_LINE, "Healthy")
            proxy.is_paused = True
            await page.evaluate_script(
                "const getTime = Date.now; Date.now = () => getTime() + 70000; scrollTo(0, 9999)"
            )
            await page.wait_for_text(HEALTH_LINE, r"No answer \| no replica has answered for \d\d s")
            assert int((await page.wait_for_text("#age", r"Stale figures, (\d+) s old"))[1]) >= 70
            assert await page.read_text("#commit-age, #commit-rate, #trainer-count") == "unknown | unknown | unknown"
            assert [row[1] for row in await page.read_rows("#replicas")] == ["unknown (was ready)"]
            assert int((await page.wait_for_text("#trainers", r"was active\s+(\d+) s ago"))[1]) >= 70
            assert set(await page.map_elements("main > *", "getComputedStyle(element).filter")) == {"grayscale(1)"}
            assert await page.map_elements("#health", "[scrollY > 0, element.getBoundingClientRect().top]") == [
                [True, 0]
            ]

            proxy.is_paused, client.timeout = False, 0
            await page.wait_for_text("#age", "From store0/replica")
            assert await page.read_text(".stale") == ""
            await proxy.kill()
            await page.wait_for_text("#problems", "no store replica served the request")
            assert await page.read_text("#severity, #commit-age") == "No answer | unknown"


def isolate_replica(cluster, index, monkeypatch):
    """Fail every call between the replica and its peers, and its reads of the ledger. Clients still reach it."""

    async def fail_call(*arguments, **options):
        raise UnavailableError("the network is partitioned")

    def block_url(send_request):
        return lambda url, *rest: (fail_call if url.startswith(cluster.urls[index]) else send_request)(url, *rest)

    for replica in cluster.replicas.values():
        monkeypatch.setattr(replica.peers, "_request", block_url(replica.peers._request))
    monkeypatch.setattr(cluster.replicas[index].peers, "_request", fail_call)
    monkeypatch.setattr(cluster.replicas[index].ledger, "refresh", fail_call)


async def test_page_fails_over_from_a_partitioned_or_hung_replica(tmp_path, open_dashboard, monkeypatch):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        proxies = [await cluster.enter_async_context(Proxy(url)) for url in cluster.urls]
        config = replace(cluster.get_client_config(cluster.admin_id), replica_urls=[proxy.url for proxy in proxies])
        client = await cluster.enter_async_context(StoreClient(config, 0))
        isolated, second, third = (config.replica_urls.index(item.url) for item in client.replicas.rank_endpoints())
        isolate_replica(cluster, isolated, monkeypatch)
        await wait_until(lambda: not cluster.replicas[isolated].publisher.is_ready)
        await cluster.commit_versions()
        proxies[second].is_paused = True
        async with open_dashboard(client) as page:
            await page.wait_for_text(HEALTH_LINE, rf"Warning \| .*store{isolated}/replica is unreachable")
            await page.wait_for_text("#age, #head-version, #trainer-count", rf"From store{third}.* \| 1 \| 3 of 4")
            assert (await client.get_status()).replica == cluster.replica_ids[third]

            proxies[third].is_paused = True
            await page.wait_for_text(HEALTH_LINE, rf"Critical \| store{isolated}/replica has no quorum")
            assert int((await page.wait_for_text("#age", r"Stale figures, (\d+) s old"))[1]) >= 4
            assert await page.read_text(".stale #head-version, #commit-age") == "0 | unknown"
            assert "it cannot tell whether other replicas commit" in await page.read_text("#problems")
            assert "silent" not in await page.read_text("#trainers")


async def test_filter_finds_one_of_1200_trainers(open_dashboard):
    trainers = [
        TrainerSummary(f"bank{index // 4}/t{index % 4}", TrainerState.ACTIVE, 1, False, LastOutcome(2, 8, 0.5, None))
        for index in range(1200)
    ]
    trainers[1001] = replace(trainers[1001], last_outcome=LastOutcome(1, 4, 0.0, "stale"))
    trainers[1199] = replace(trainers[1199], state=TrainerState.SILENT, seconds_since_contact=600)
    async with open_dashboard(create_fixed_client(trainers=trainers)) as page:
        await page.wait_for_text("#page-range", "1 to 30 of 1,200")
        assert (await page.read_rows("#trainers"))[0][:3] == ["bank299/t3", "silent", "10 min ago"]
        await page.map_elements("#next-page", "element.click()")
        assert (await page.read_rows("#trainers"))[0][0] == "bank7/t1"
        await page.set_value("#filter", "BANK250/")
        assert [row[0] for row in await page.read_rows("#trainers")] == [f"bank250/t{index}" for index in range(4)]
        assert [row[:2] for row in await page.read_rows("#banks")] == [["bank250", "4 of 4"]]
        expected = ["bank250/t1", f"Rejected in version 1, 6 s ago: {describe_rejection('stale')}"]
        for text, category in [("stale", "all"), ("", "rejected")]:
            await page.set_value("#filter", text)
            await page.set_value("#category", category)
            assert [row[::6] for row in await page.read_rows("#trainers")] == [expected]


async def test_figures_are_exact_and_text_stays_text(open_dashboard):
    records = [
        VersionRecord((MergedUpdate("a", "north/a", 0, 1.0), MergedUpdate("b", "south/a", 0, 0.5))),
        VersionRecord(
            (MergedUpdate("c", "north/a", 0, 1.0), MergedUpdate("d", f"north/{MARKUP}", 1, 1.0)),
            (RejectedUpdate("e", "south/a", 1, MARKUP),),
        ),
    ]
    qualities = (VersionQuality(1, 4.0, 0.625, 3), VersionQuality(2, 8.0, 0.25, 3))
    client = create_fixed_client(
        records,
        [
            TrainerSummary(name, TrainerState.ACTIVE, 0, False, None)
            for name in ("north/a", f"north/{MARKUP}", "south/a")
        ],
        replicas=(ReplicaHealth(MARKUP, "", "unreachable"),),
        mismatched_versions={MARKUP: ((2, 4),)},
        evaluation=EvaluationStatus(qualities, qualities[0], (Alarm(AlarmKind.REGRESSION, 2, 8.0),)),
    )
    async with open_dashboard(client) as page:
        await page.wait_for_text(HEALTH_LINE, "Critical.*versions 2 to 4; quality alarm: regression since version 2")
        assert await page.map_elements("img", "1") == []
        for selector in ("#summary", "#problems", "#replicas", "#trainers"):
            assert MARKUP in await page.read_text(selector)
        assert await page.map_elements("#staleness [title]", "element.title") == ["staleness 0: 3", "staleness 1: 1"]
        titles = await page.map_elements("#quality [title]", "element.title")
        assert titles == ["version 1: 0.625", "version 2: 0.250, alarm"]
        assert await page.read_rows("#rejections") == [[MARKUP, "1", describe_rejection(MARKUP)]]
        assert await page.read_rows("#banks") == [
            ["south", "1 of 1", "1", "1", "0.25", "14.3%"],
            ["north", "2 of 2", "3", "0", "1.00", "85.7%"],
        ]


async def test_trainer_that_loses_its_work_or_its_data_is_not_green(open_dashboard):
    trainers = [
        TrainerSummary("a/1", TrainerState.ACTIVE, 0, False, None),
        TrainerSummary("b/1", TrainerState.FAILING, 0, False, None, {"stale": 7}, {"opposed": 2}),
        TrainerSummary("c/1", TrainerState.ACTIVE, 0, False, None, data_problem="refresh_failed"),
    ]
    async with open_dashboard(create_fixed_client(trainers=trainers)) as page:
        await page.wait_for_text("#trainers", "Discarded: 7 stale. Rejected: 2 opposed")
        assert await page.map_elements(
            "#trainers td:nth-child(2) span", "[element.className, element.textContent]"
        ) == [
            ["critical", "failing"],
            ["warning", "active, its last data refresh failed"],
            ["healthy", "active"],
        ]


async def test_viewer_serves_only_its_random_path():
    async with serve_viewer(create_fixed_client(), 0) as url, aiohttp.ClientSession() as session:
        async with session.get(url) as response:
            assert "default-src 'none'" in response.headers["Content-Security-Policy"]
        async with session.get(url.rsplit("/", 2)[0] + "/v1/dashboard") as response:
            assert response.status == 404


async def test_health_line_does_not_blame_the_replicas_for_a_refusal_or_a_stopped_viewer(open_dashboard):
    async def refuse_member():
        raise RefusalError(Reason.NOT_A_MEMBER, "the roster does not list this certificate")

    async with open_dashboard(SimpleNamespace(get_dashboard=refuse_member)) as page:
        await page.wait_for_text("#summary", "^the store refuses this member's certificate")
        await page.evaluate_script("fetch = () => Promise.reject(new TypeError('Failed to fetch')); 0")
        await page.wait_for_text("#summary", "^the server of this page is unreachable")


async def test_replica_that_has_not_read_the_ledger_shows_unknown_figures(open_dashboard):
    trainers = [TrainerSummary("north/a", TrainerState.UNKNOWN, None, False, None)]
    async with open_dashboard(create_fixed_client(trainers=trainers, waiting_for="quorum")) as page:
        await page.wait_for_text("#quality", "^Unknown until")
        assert (await page.read_rows("#banks"))[0][:2] == ["north", "unknown of 1"]
        assert (await page.read_rows("#trainers"))[0][2] == "none since the replicas started"


async def test_tile_counts_mergeable_updates_and_a_lower_best_version_is_explained(open_dashboard):
    qualities = (VersionQuality(1, 4.0, 0.5, 3), VersionQuality(2, 8.0, 0.625, 3))
    fields = {"pending_count": 3, "mergeable_count": 2, "parameters": Parameters(4, 1), "age_seconds": 0.0}
    client = create_fixed_client(evaluation=EvaluationStatus(qualities, qualities[0]), **fields)
    async with open_dashboard(client) as page:
        await page.wait_for_text("#buffer-fill", "^2 / 4$")
        assert "without its f most favourable reports" in await page.read_text("#quality")


async def test_figures_stay_apart_across_the_gap_of_a_restore(open_dashboard):
    qualities = tuple(VersionQuality(version, 4.0, 0.5, 3) for version in (16, 32, 48, 10**12, 10**12 + 16))
    client = create_fixed_client(evaluation=EvaluationStatus(qualities, qualities[0]), age_seconds=0.0)
    async with open_dashboard(client) as page:
        await page.wait_for_text("#quality", "version 1000000000016")
        assert await page.map_elements("#quality [title]", "element.style.left") == ["0%", "25%", "50%", "75%", "100%"]


async def test_auprc_from_few_frauds_is_not_shown(open_dashboard):
    quality = VersionQuality(7, 4.0, 0.987, 3)
    client = create_fixed_client(evaluation=EvaluationStatus((quality,), quality, has_few_frauds=True), age_seconds=0.0)
    async with open_dashboard(client) as page:
        await page.wait_for_text("#quality", "too few held-out frauds")
        text = await page.read_text("#quality")
        assert "Best: version 7" in text and "0.987" not in text
