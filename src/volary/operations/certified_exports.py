"""Exports that carry a quorum's certificate, and their offline verification."""

from collections.abc import Callable
from pathlib import Path

import msgspec

from volary.client.download import LocalModel, Position, download_version
from volary.client.store_client import StoreClient
from volary.codec.layout import Layout
from volary.codec.snapshot import describe_snapshot
from volary.fraud.scoring.calibration import CALIBRATION_KEY
from volary.identity.quorum import verify_model_certificate
from volary.identity.roster_descent import TrustedRoster
from volary.identity.signatures import MissingQuorumError, Verifier
from volary.model_origin import ADAPTATION_KEY, CONSORTIUM_KEY, HASH_KEY, PARENT_FILE_HASH_KEY, read_model_file
from volary.operations.model_files import write_version
from volary.protocol.chain import Genesis
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.statements import ModelStatement
from volary.tensor_files import VERSION_KEY

_UNKNOWN_EPOCH = -1


class VerifiedOrigin(msgspec.Struct, frozen=True):
    consortium: str
    version: int
    hash: str
    roster_number: int
    saved_roster_number: int | None
    is_adapted: bool
    is_calibrated: bool
    parent_file_hash: str | None


async def export_certified_version(
    client: StoreClient,
    version: int | None,
    path: Path,
    on_progress: Callable[[int, int], None] | None = None,
    earlier: LocalModel | None = None,
) -> int:
    """Write `version`, or the head if that is None, and return its number."""
    manifest, genesis, model = await download_version(client, version, on_progress, earlier)
    certificate = await client.certify_model(manifest, describe_snapshot(0, model).model_hash)
    write_version(path, manifest, genesis, model, certificate=certificate)
    return manifest.version


def load_earlier_export(path: Path) -> LocalModel | None:
    """Return a start for the next download, or None if `path` is no intact export."""
    try:
        file = read_model_file(path)
    except InputError:
        return None
    if file.origin is None:
        return None
    genesis, version = decode_object(file.origin.genesis, Genesis), int(file.metadata[VERSION_KEY])
    values = Layout(genesis.tensor_shapes).flatten(file.tensors)
    return LocalModel(genesis, values, Position(_UNKNOWN_EPOCH, version, file.metadata[HASH_KEY]))


def verify_model_file(
    path: Path, verifier: Verifier, load_roster: Callable[[str], TrustedRoster | None] | None = None
) -> VerifiedOrigin:
    """`load_roster(chain_id)` returns the saved roster, whose quorum must have signed. None accepts any admin's roster.

    A file cannot prove that a later roster was committed, so the one that it names is never trusted instead.
    """
    file = read_model_file(path)
    if file.origin is None or file.origin.certificate is None:
        raise InputError(f"{path} has no certificate of its origin; `volary export` from a running store writes one")
    try:
        statement, roster = verify_model_certificate(verifier, file.origin.certificate)
    except IntegrityError as error:
        raise IntegrityError(f"{path}: {error}") from error
    if (statement.hash, statement.model_hash) != (compute_hash(file.origin.manifest), file.origin.model_hash):
        raise IntegrityError(f"{path}: the replicas certified other parameters, those of version {statement.version}")
    chain_id, trusted = file.origin.certificate.roster.chain_id, None
    if load_roster is not None:
        if (trusted := load_roster(chain_id)) is None:
            raise InputError(
                f"{path} names the chain_id {chain_id!r}, for which no NAME.roster is saved beside the authority's"
                " certificate; copy a member's NAME.crt and its roster file there, or pass --ignore-saved-roster"
            )
        try:
            verifier.verify_quorum(file.origin.certificate.statement, ModelStatement, trusted.quorum)
        except MissingQuorumError as error:
            raise IntegrityError(
                f"{path} names roster {roster.number}, but in the saved roster {trusted.number}, {error}. If the"
                " replicas have changed, update NAME.roster with `volary consortium show` and export the file again,"
                " or pass --ignore-saved-roster"
            ) from error
    return VerifiedOrigin(
        consortium=file.metadata[CONSORTIUM_KEY],
        version=statement.version,
        hash=statement.hash,
        roster_number=roster.number,
        saved_roster_number=None if trusted is None else trusted.number,
        is_adapted=ADAPTATION_KEY in file.metadata,
        is_calibrated=CALIBRATION_KEY in file.metadata,
        parent_file_hash=file.metadata.get(PARENT_FILE_HASH_KEY),
    )
