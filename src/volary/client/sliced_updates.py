"""Assembles updates from the storage nodes' slices, in batches. A replica needs several requests for each.

Invariant: a returned envelope has its ID and its trainer's signature. That one is missing proves nothing.
"""

import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence

from volary.client.failover import Endpoint
from volary.concurrency import map_concurrently
from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, VolaryError
from volary.protocol.placement import create_mask
from volary.protocol.storage import MAX_SLICE_READ_COUNT, Bundle
from volary.protocol.update import encode_envelope

ReadSlices = Callable[[str, bytes], Awaitable[bytes]]
"""Posts a body to SLICES_PATH at a URL, and returns the response."""

_ALL_SLICES = 2**32 - 1
_CONCURRENCY = 4


async def assemble_updates(
    endpoints: Sequence[Endpoint], read_slices: ReadSlices, verifier: Verifier, update_ids: Sequence[str]
) -> dict[str, bytes]:
    """Return envelopes by update ID. A node that fails is not asked again until its penalty ends."""
    envelopes: dict[str, bytes] = {}

    async def read_batch(start: int) -> None:
        masks = dict.fromkeys(update_ids[start : start + MAX_SLICE_READ_COUNT], _ALL_SLICES)
        pieces: dict[str, dict[int, memoryview]] = {update_id: {} for update_id in masks}
        offset = start // MAX_SLICE_READ_COUNT % len(endpoints)
        for endpoint in (*endpoints[offset:], *endpoints[:offset]):
            for update_id, bundle in await _read_bundles(endpoint, read_slices, masks):
                pieces[update_id].update(bundle.pieces)
                masks[update_id] &= ~create_mask(index for index, _ in bundle.pieces if 0 <= index < 32)
                if len(pieces[update_id]) >= len(bundle.piece_hashes):
                    del masks[update_id]
                    with contextlib.suppress(IntegrityError):
                        envelopes[update_id] = _create_envelope(verifier, update_id, bundle, pieces.pop(update_id))

    await map_concurrently(read_batch, range(0, len(update_ids), MAX_SLICE_READ_COUNT), _CONCURRENCY)
    return envelopes


async def _read_bundles(endpoint: Endpoint, read_slices: ReadSlices, masks: dict[str, int]) -> list[tuple[str, Bundle]]:
    """The bundles are not verified."""
    if not masks or time.monotonic() < max(endpoint.penalty_end, endpoint.slowness_end):
        return []
    try:
        body = await read_slices(endpoint.url, encode_object(list(masks.items())))
        bundles = decode_object(body, list[Bundle | None])
    except (VolaryError, TimeoutError):
        endpoint.record_failure()
        return []
    return [(update_id, bundle) for update_id, bundle in zip(masks, bundles, strict=False) if bundle]


def _create_envelope(verifier: Verifier, update_id: str, bundle: Bundle, pieces: dict[int, memoryview]) -> bytes:
    """Raise IntegrityError unless the parts are those of `update_id`. An update without `slice_root` is refused."""
    verifier.verify_update(update_id, bundle.header.trainer, bundle.signature)
    body = encode_object([pieces[index] for index in sorted(pieces)])
    verify_blob(BlobKind.UPDATE, update_id, envelope := encode_envelope(bundle.header, body, bundle.signature))
    return envelope
