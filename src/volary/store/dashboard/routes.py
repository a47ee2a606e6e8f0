"""HTTP routes of the dashboard. The application that they are added to authenticates the caller."""

import asyncio
from collections.abc import Awaitable, Callable
from importlib import resources

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.attribution import AttributionScope, get_attribution_scope
from volary.protocol.messages import Head, Status
from volary.protocol.monitoring import TrainerList
from volary.protocol.rejections import DATA_PROBLEM_DESCRIPTIONS, describe_rejection
from volary.store.dashboard.summary import ChainSummary, summarize_versions
from volary.store.monitoring.status import StatusReporter

SUMMARY_VERSION_COUNT = 64
DOCUMENT_PATH = "/v1/dashboard"

_ASSETS = {
    "/": ("index.html", "text/html"),
    "/dashboard/page.js": ("page.js", "text/javascript"),
    "/dashboard/elements.js": ("elements.js", "text/javascript"),
    "/dashboard/trainers.js": ("trainers.js", "text/javascript"),
    "/dashboard/page.css": ("page.css", "text/css"),
}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


class DashboardDocument(msgspec.Struct, frozen=True):
    status: Status
    is_current: bool
    bank: str | None
    """The only bank that `chain` and `trainers` cover. None: every bank."""
    chain: ChainSummary
    trainers: TrainerList
    reasons: dict[str, str]
    """The description of each rejection reason in this document, and of each data problem."""


def create_document(status: Status, bank: str | None, chain: ChainSummary, trainers: TrainerList) -> DashboardDocument:
    reasons = {trainer.last_outcome.reason for trainer in trainers.trainers if trainer.last_outcome}
    reasons.update(reason for reason, _ in chain.rejection_counts)
    descriptions = {reason: describe_rejection(reason) for reason in reasons if reason is not None}
    descriptions |= DATA_PROBLEM_DESCRIPTIONS
    return DashboardDocument(status, status.is_current, bank, chain, trainers, descriptions)


def add_dashboard_routes(
    app: web.Application, reporter: StatusReporter, get_identity: Callable[[web.Request], Identity]
) -> None:
    """Serve a replica's page. The summary is computed once per head and scope, however many browsers poll."""
    summaries: dict[AttributionScope, tuple[Head | None, ChainSummary]] = {}
    lock = asyncio.Lock()

    async def get_document(request: web.Request) -> bytes:
        caller = get_identity(request)
        scope = get_attribution_scope(caller.member_id, caller.role)
        status = await reporter.read_status(scope)
        trainers = reporter.list_trainers(scope, status)
        async with lock:
            if scope not in summaries or summaries[scope][0] != status.head:
                versions = reporter.publisher.commit_times.get_recent_versions(SUMMARY_VERSION_COUNT)
                summaries[scope] = status.head, await asyncio.to_thread(summarize_versions, versions, scope)
            return msgspec.json.encode(create_document(status, scope.bank, summaries[scope][1], trainers))

    add_page_routes(app, get_document)


def add_page_routes(
    app: web.Application, get_document: Callable[[web.Request], Awaitable[bytes]], prefix: str = ""
) -> None:
    """Serve the page's assets, and the result of `get_document` as its data, under `prefix`."""

    async def handle_asset(request: web.Request) -> web.Response:
        name, content_type = _ASSETS[request.path.removeprefix(prefix)]
        text = resources.files("volary.store.dashboard").joinpath(name).read_text("utf-8")
        return web.Response(text=text, content_type=content_type, headers=_HEADERS)

    async def handle_document(request: web.Request) -> web.Response:
        return web.Response(body=await get_document(request), content_type="application/json", headers=_HEADERS)

    for path in _ASSETS:
        app.router.add_get(prefix + path, handle_asset)
    app.router.add_get(prefix + DOCUMENT_PATH, handle_document)
