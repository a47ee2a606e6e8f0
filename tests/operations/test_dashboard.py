"""The dashboard in headless Chromium."""

import asyncio
import os
import re
import shutil
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest

from tests.support.cluster import Cluster
from volary.operations.viewer import serve_viewer
from volary.protocol.attribution import AttributionScope
from volary.protocol.chain import Manifest, MergedUpdate, RejectedUpdate, Seal, VersionRecord
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import ReplicaHealth, Status
from volary.store.dashboard.routes import DashboardDocument
from volary.store.dashboard.summary import summarize_versions

MARKUP = "<img src=x onerror=alert(1)>"


def create_version(version, time, merged=(), rejected=()):
    seal = Seal(version, version, b"", 0, "", 2, 0, 8, "default", 1, time)
    return Manifest(version, None, "", "", seal), VersionRecord(merged, rejected)


VERSIONS = [
    (Manifest(0, None, "", ""), VersionRecord()),
    create_version(1, 100.0, (MergedUpdate("a", "north/a", 0, 1.0), MergedUpdate("b", "south/a", 0, 0.5))),
    create_version(
        2,
        104.0,
        (MergedUpdate("c", "north/a", 0, 1.0), MergedUpdate("d", "north/b", 1, 1.0)),
        (RejectedUpdate("e", "south/a", 1, MARKUP),),
    ),
]


async def render_page(url, directory):
    """Return the DOM after the page's first request, and leave a screenshot in `directory`."""
    binary = shutil.which("chromium") or shutil.which(Path(__file__).parents[2] / ".tools/bin/chromium")
    assert binary, "chromium is missing: run scripts/install-chromium.sh"
    process = await asyncio.create_subprocess_exec(
        binary,
        *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"),
        *("--disable-component-update", "--disable-sync", "--no-proxy-server", "--enable-logging=stderr"),
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        *("--virtual-time-budget=1000", "--window-size=1280,1000", f"--user-data-dir={directory}/profile"),
        *(f"--screenshot={directory}/dashboard.png", "--dump-dom", url),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    try:
        page, log = await asyncio.wait_for(process.communicate(), 120)
    finally:
        if process.returncode is None:
            process.kill()
    assert process.returncode == 0, log.decode()
    assert b":CONSOLE" not in log, log.decode()
    return page.decode()


def read_text(page, element_id):
    return re.search(f'id="{element_id}"[^>]*>([^<]*)<', page)[1]


def read_rows(page, table_id):
    rows = re.findall("<tr>(.*?)</tr>", re.search(f'<tbody id="{table_id}">(.*?)</tbody>', page)[1])
    return [[re.sub("<.*?>", "", cell) for cell in re.findall("<td>(.*?)</td>", row)] for row in rows]


async def test_page_shows_a_running_store(tmp_path):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(3)
        async with serve_viewer(await cluster.connect(cluster.admin_id), 0) as url, aiohttp.ClientSession() as session:
            page = await render_page(url, tmp_path)
            async with session.get(url) as response:
                assert "default-src 'none'" in response.headers["Content-Security-Policy"]
            async with session.get(url.rsplit("/", 2)[0] + "/v1/dashboard") as response:
                assert response.status == 404
    assert (read_text(page, "head-version"), read_text(page, "buffer-fill")) == ("3", "0 / 3")
    assert [row[1:3] for row in read_rows(page, "replicas")] == [["ready", "3"]]
    assert {row[0]: int(row[1]) + int(row[2]) for row in read_rows(page, "banks")} == {f"bank{i}": 3 for i in range(3)}


async def test_figures_are_exact_and_text_stays_text(tmp_path):
    async def get_dashboard():
        replicas = (ReplicaHealth(MARKUP, "", "unreachable"),)
        status = Status(
            MARKUP, None, None, 0, None, 3, replicas, (), {}, "quorum", MARKUP, mismatched_versions={MARKUP: ((2, 4),)}
        )
        return msgspec.json.encode(DashboardDocument(status, summarize_versions(VERSIONS, AttributionScope())))

    async with serve_viewer(SimpleNamespace(get_dashboard=get_dashboard), 0) as url:
        page = await render_page(url, tmp_path)
    escaped = MARKUP.replace("<", "&lt;").replace(">", "&gt;")
    assert "<img" not in page and page.count(escaped) == 5
    assert read_text(page, "alarms").endswith("2 to 4.")
    assert (read_text(page, "commit-rate"), read_text(page, "merge-rate")) == ("15.0", "0.5")
    assert re.findall(r'title="(staleness.*?)"', page) == ["staleness 0: 3", "staleness 1: 1"]
    assert read_rows(page, "rejections") == [[escaped, "1", "100.0%"]]
    assert read_rows(page, "banks") == [["south", "1", "1", "0.25", "14.3%"], ["north", "3", "0", "1.00", "85.7%"]]


async def test_page_reports_an_unreachable_store(tmp_path):
    async def get_dashboard():
        raise UnavailableError("no replica answered")

    async with serve_viewer(SimpleNamespace(get_dashboard=get_dashboard), 0) as url:
        assert "no replica answered" in read_text(await render_page(url, tmp_path), "error")


@pytest.mark.parametrize("count", [0, 1, 2])
def test_rates_need_two_sealed_versions(count):
    summary = summarize_versions(VERSIONS[:count], AttributionScope())
    assert (summary.commits_per_minute, summary.merged_updates_per_second) == (None, None)
