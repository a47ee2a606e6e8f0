"""Reads the ancestors of a verified manifest from one replica. They are verified only when the last page arrives."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeAlias

from volary.client.heads import ForkError
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import MAX_MANIFESTS_PER_REQUEST

ReadPage: TypeAlias = Callable[[int, int, str | None], Awaitable[list[bytes]]]
"""Returns linked manifests for the versions `first` to `last`, the first of which has the given parent."""

MAX_UNVERIFIED_SIZE = 64 * 2**20
"""Of later pages only a hash is kept, and they are read again once that is verified."""


@dataclass
class _Page:
    first_version: int
    last_version: int
    last_hash: str
    manifests: list[bytes]


class AncestorReader:
    """A call of `read_manifests` resumes the previous one, which a rate limit may have ended."""

    def __init__(self, first: int, last: int, child: Manifest) -> None:
        self._first, self._last, self._child = first, last, child
        self._reset_pages()

    async def read_manifests(self, read_page: ReadPage) -> list[bytes]:
        """Raise ForkError unless the manifests lead to `child`."""
        while self._next_version <= self._last:
            await self._append_page(read_page)
        if not self._pages:
            return []
        ends_with_child = self._next_version > self._last + 1  # It follows skipped numbers.
        expected_hash = compute_hash(encode_object(self._child)) if ends_with_child else self._child.parent
        if self._pages[-1].last_hash != expected_hash:
            self._reset_pages()
            subject = "after the skipped number" if ends_with_child else "of version"
            raise ForkError(f"the manifest {subject} {self._last} is not an ancestor of the head")
        for page in self._pages:
            if not page.manifests:
                await self._reload_page(page, read_page)
        manifests = [encoded for page in self._pages for encoded in page.manifests]
        return manifests[:-1] if ends_with_child else manifests

    def _reset_pages(self) -> None:
        self._pages, self._next_version, self._received_size = list[_Page](), self._first, 0
        self.received_count = 0

    async def _append_page(self, read_page: ReadPage) -> None:
        first, last = self._next_version, min(self._last, self._next_version + MAX_MANIFESTS_PER_REQUEST - 1)
        manifests = await read_page(first, last, self._pages[-1].last_hash if self._pages else None)
        self.received_count += len(manifests)
        self._received_size += sum(map(len, manifests))
        self._next_version = decode_object(manifests[-1], Manifest).version + 1
        is_kept = self._received_size <= MAX_UNVERIFIED_SIZE
        self._pages.append(_Page(first, last, compute_hash(manifests[-1]), manifests if is_kept else []))

    async def _reload_page(self, page: _Page, read_page: ReadPage) -> None:
        manifests = await read_page(page.first_version, page.last_version, None)
        if compute_hash(manifests[-1]) != page.last_hash:
            self._reset_pages()
            raise UnavailableError(f"the page of manifests from version {page.first_version} has changed")
        self.received_count += len(manifests)
        page.manifests = manifests
