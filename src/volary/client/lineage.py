"""What a model inherits from the training of its predecessors.

A successor's `chain_id` has the part `.resplit` if its holdout may have records that they trained on, and then the
rule version under which their training began as the suffix `.ruleN`.
"""

from volary.client.download import REPLICA_LAG_SECONDS
from volary.client.heads import VerifiedHead
from volary.client.store_client import StoreClient
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Seal
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.roster import Roster, decode_roster

UNKNOWN_RULE_VERSION = 0
"""Of weights that were trained elsewhere. It is below every rule version, since any release can have trained them."""

RESPLIT_MARKER = ".resplit"

_RULE_VERSION_SEPARATOR = ".rule"


def append_rule_version(chain_id: str, first_rule_version: int | None) -> str:
    return f"{chain_id}{_RULE_VERSION_SEPARATOR}{first_rule_version}" if first_rule_version else chain_id


async def fetch_first_rule_version(client: StoreClient, head: VerifiedHead, is_genesis_untrained: bool) -> int | None:
    """Return the rule version in `chain_id`, else that of version 1, or None if version 1 is not committed.

    If `chain_id` has none and `is_genesis_untrained` is false, return UNKNOWN_RULE_VERSION.
    """
    _, _, suffix = head.response.head.chain_id.partition(_RULE_VERSION_SEPARATOR)
    if suffix:
        return int(suffix)
    if not is_genesis_untrained:
        return UNKNOWN_RULE_VERSION
    seal = await _fetch_first_seal(client, head)
    return None if seal is None else seal.rule_version


async def fetch_first_roster(client: StoreClient, head: VerifiedHead) -> Roster:
    """Return the roster with which the chain was created."""
    seal = await _fetch_first_seal(client, head)
    roster = (await client.get_roster())[0] if seal is None else await _fetch_roster(client, seal.roster_hash)
    while roster.parent is not None:
        roster = await _fetch_roster(client, roster.parent)
    return roster


async def _fetch_roster(client: StoreClient, roster_hash: str) -> Roster:
    return decode_roster(await client.get_blob(BlobKind.CHAIN, roster_hash))


async def _fetch_first_seal(client: StoreClient, head: VerifiedHead) -> Seal | None:
    if head.manifest.version == 0:
        return None
    (encoded,) = await anext(client.iterate_manifests(1, head.manifest.version, page_size=1))
    return decode_object(encoded, Manifest).seal


async def is_version_in_chain(client: StoreClient, head: VerifiedHead, version: int, manifest_hash: str) -> bool:
    if version > head.manifest.version:
        head = await client.poll_head(version - 1, REPLICA_LAG_SECONDS)
    if version > head.manifest.version:
        return False
    return manifest_hash in map(compute_hash, await client.get_manifests(version, version))
