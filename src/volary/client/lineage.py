"""The rule version under which a model's training began, in its own chain or in a predecessor.

A successor stores the inherited rule version in its `chain_id`. Release 0.6.0 preserves that value, but would drop
a new field of `Genesis` and reject a new field of `ModelSpecification`.
"""

from volary.client.store_client import StoreClient, VerifiedHead
from volary.protocol.chain import Manifest
from volary.protocol.encoding import decode_object

_RULE_VERSION_SEPARATOR = ".rule"


def append_rule_version(chain_id: str, first_rule_version: int | None) -> str:
    return chain_id if first_rule_version is None else f"{chain_id}{_RULE_VERSION_SEPARATOR}{first_rule_version}"


async def fetch_first_rule_version(client: StoreClient, head: VerifiedHead) -> int | None:
    """Return the rule version in `chain_id`, else that of version 1, or None if version 1 is not committed."""
    _, _, suffix = head.response.head.chain_id.partition(_RULE_VERSION_SEPARATOR)
    if suffix:
        return int(suffix)
    if head.manifest.version == 0:
        return None
    (encoded,) = await client.get_manifests(1, 1)
    seal = decode_object(encoded, Manifest).seal
    assert seal is not None
    return seal.rule_version
