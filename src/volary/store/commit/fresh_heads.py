"""Proves to clients that a head is current. Concurrent polls share one certificate.

Invariant: a certificate covers only nonces that had arrived before its signatures were requested.
"""

from typing import NamedTuple

import msgspec

from volary.concurrency import REQUEST_STAGGER_SECONDS, Batcher
from volary.protocol.messages import HeadQuery, combine_nonces
from volary.protocol.roster import Signed
from volary.store.commit.publisher import Publication, Publisher
from volary.store.quorum.certifier import Certifier, retry_if_refuted

_MAX_NONCE_COUNT = 16
"""Each response lists them all."""
_BATCH_CONCURRENCY = 16


class CertifiedHead(NamedTuple):
    publication: Publication
    certificate: Signed
    nonces: tuple[str, ...] = ()


class FreshHeads:
    def __init__(self, publisher: Publisher, certifier: Certifier) -> None:
        self._publisher = publisher
        self._certifier = certifier
        self._polls = Batcher(
            self._certify_batch,
            concurrency=_BATCH_CONCURRENCY,
            max_batch_size=_MAX_NONCE_COUNT,
            stagger_seconds=REQUEST_STAGGER_SECONDS,
        )

    async def close(self) -> None:
        await self._polls.close()

    async def certify_head(self, publication: Publication, nonce: str) -> CertifiedHead:
        """The result is a later publication if a version commits meanwhile."""
        return await self._polls.enqueue((publication, nonce))

    async def _certify_batch(self, polls: list[tuple[Publication, str]]) -> list[CertifiedHead]:
        publications = [max((publication for publication, _ in polls), key=lambda item: item.head.version)]
        nonces = tuple(nonce for _, nonce in polls)

        async def certify_newest_head() -> CertifiedHead:
            newest = publications.pop() if publications else await self._publisher.wait_for_head(HeadQuery())
            statement = msgspec.structs.replace(newest.statement, nonce=combine_nonces(nonces))
            return CertifiedHead(newest, await self._certifier.certify(statement), nonces)

        return [await retry_if_refuted(certify_newest_head)] * len(nonces)
