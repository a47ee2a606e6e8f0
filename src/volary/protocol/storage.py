"""The messages between storage nodes and replicas. Each request is a POST, and each body a stored object."""

from typing import Annotated, TypeAlias

import msgspec

from volary.protocol.encoding import Count, Hash, PositiveCount
from volary.protocol.messages import Refusal, SealedBuffer
from volary.protocol.roster import Signature, Signed
from volary.protocol.update import UpdateHeader

Mask: TypeAlias = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]

SLICE_PROTOCOL = "volary-slices"
"""A caller of a node's paths below offers this ALPN name, which selects the node's main process."""

BUNDLES_PATH = "/v1/storage/bundles"
"""`list[Bundle]`. The node answers once it has fsynced them."""
READS_PATH = "/v1/storage/reads"
"""`list[tuple[update ID, Mask]]` to `list[Bundle | None]`, with those of the slices that the node holds."""
COPIES_PATH = "/v1/storage/copies"
"""`CopyOrder` to whether the node holds all of them afterwards."""
INVENTORY_PATH = "/v1/storage/inventory"
"""`InventoryQuery` to `InventoryChanges`."""
STEPS_PATH = "/v1/storage/steps"
"""`StepCall` to `StepProgress`."""
OUTPUTS_PATH = "/v1/storage/outputs"
"""`list[Hash]` to `list[bytes | None]`: outputs of the steps that the caller drives."""
SLICES_PATH = "/v1/slices"
"""READS_PATH for an aggregator. It needs no ALPN name, and is paced like any download."""
REGISTRATIONS_PATH = "/v1/registrations"
"""At a replica: `list[Registration]` to `list[RegistrationResult]`."""

MAX_BATCH_SIZE = 128
"""Of reads, copy orders and registrations."""
MAX_SLICE_READ_COUNT = 32
"""Of the updates in a request to SLICES_PATH."""
MAX_STEP_BYTES = 256 * 2**20
"""Of the inputs in a `StepCall`, and of the outputs in one answer."""
COPY_TIMEOUT_SECONDS = 15.0
"""How long a node waits for the source of a `CopyOrder`."""
ADMISSION_HOLD_SECONDS = 2.5
"""How long a node queues a trainer that asks to upload, before it answers `rate_limited`."""
HOLD_SECONDS = 0.3
"""How long a node holds an inventory query or a step call for which it has no news."""
STREAM_SECONDS = 1.0
"""A longer inventory response would delay the replica's releases, and its proof that an update is absent."""


class Bundle(msgspec.Struct, frozen=True, array_like=True):
    """Some slices of an update, with everything that verifies them."""

    header: UpdateHeader
    signature: Signature
    piece_hashes: Annotated[list[Annotated[bytes, msgspec.Meta(max_length=40)]], msgspec.Meta(max_length=32)]
    """Of every slice. Empty if the header has no `slice_root`: piece 0 is then the whole payload."""
    pieces: list[tuple[int, memoryview]]
    """Each with its slice index."""


class CopyOrder(msgspec.Struct, frozen=True):
    source_id: str
    """A storage node that holds these slices."""
    masks: Annotated[dict[Hash, Mask], msgspec.Meta(max_length=MAX_BATCH_SIZE)]
    """By update ID."""


class InventoryQuery(msgspec.Struct, frozen=True):
    log_id: str
    cursor: Count
    releases: list[tuple[Hash, Count]]
    """Updates that the replica no longer needs, each with the cursor at which it decided that."""
    denied_fingerprints: frozenset[Hash] = frozenset()
    """Certificates in the roster that a lost roster has revoked."""
    max_count: PositiveCount | None = None
    """Of the answer's `masks`."""
    recalled_ids: frozenset[Hash] = frozenset()
    """Updates that the replica needs and may have released. The node reports them again, which cancels each release."""
    accepts_interim_answers: bool = False
    """The node then reports changes as they occur, for up to STREAM_SECONDS (store/shards/interim_answers.py)."""
    padding: bytes = b""
    """The node returns it in its only answer, which shows that the route passes large packets both ways."""


class InventoryChanges(msgspec.Struct, frozen=True):
    log_id: str
    """Changes with each start of the node. If it differs from the query's, `masks` starts the inventory anew."""
    cursor: Count
    masks: dict[Hash, Mask]
    """By update ID: the slices that the node has fsynced."""
    free_disk_bytes: Count
    is_disk_full: bool
    """The node accepts no slices. `is_disk_failing` names another cause than free space."""
    is_gateway_stalled: bool
    """The node serves no member. It still holds and computes its slices."""
    is_disk_failing: bool = False
    """The node may have lost any slice that its inventory lists."""
    has_unreadable_records: bool = False
    """The node may hold any slice that its inventory omits."""
    is_partial: bool = False
    """Further changes follow `cursor`."""
    padding: bytes = b""


class StepContext(msgspec.Struct, frozen=True):
    """Input 1 of a step. Input 0 lists the update IDs, and each later one is the combination of a round's outputs."""

    buffer: SealedBuffer
    blobs: dict[str, bytes]
    """By name: the chain objects and the delta that the step reads."""


class StepCall(msgspec.Struct, frozen=True):
    """Asks for the outputs of the slices in `mask` that follow the inputs with `input_hashes`."""

    mask: Mask
    input_hashes: Annotated[list[Hash], msgspec.Meta(min_length=1, max_length=256)]
    inputs: list[bytes]
    """The last of those inputs, as far as the node may lack them."""
    max_small_output_size: Count | None = None
    """Lowers the node's limit on the mean size of `small_outputs`."""


class StepProgress(msgspec.Struct, frozen=True):
    input_count: Count
    """The inputs that the node has."""
    output_hashes: list[Hash]
    """In ascending order of slice. Empty until the node has computed them."""
    small_outputs: list[bytes]
    """They save the round trip to OUTPUTS_PATH."""


class Registration(msgspec.Struct, frozen=True, array_like=True):
    header: UpdateHeader
    signature: Signature
    payload_size: Count
    is_stored: bool
    """False: the node has not received the payload, and asks whether it should."""


class RegistrationResult(msgspec.Struct, frozen=True, array_like=True):
    """With neither field, the update is admitted and the store needs its payload."""

    acknowledgement: Signed | None = None
    refusal: Refusal | None = None
    reported_masks: dict[str, Mask] | None = None
    """If the refusal is for lack of copies: the slices of the update that each node has reported to this replica."""
