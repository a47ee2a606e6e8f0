"""`volary verify`: the origin of a model file, without the store."""

from pathlib import Path
from typing import Annotated

import typer

from volary.cli.common import JsonOption, print_json
from volary.client.saved_roster import read_newest_roster
from volary.identity.signatures import Verifier
from volary.operations.certified_exports import verify_model_file
from volary.protocol.errors import InputError


def verify_origin(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="An exported, calibrated or adapted model.")],
    authority: Annotated[Path, typer.Option(help="Your own copy of the authority's certificate.")] = Path(
        "authority.crt"
    ),
    ignores_saved_roster: Annotated[
        bool,
        typer.Option(
            "--ignore-saved-roster", help="Accept any admin-signed roster, not only the NAME.roster beside --authority."
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Prove that a majority of the replicas committed the file's parameters."""
    if not authority.is_file():
        raise InputError(f"{authority} is not a file; pass the consortium's authority.crt as --authority")
    origin = verify_model_file(
        path,
        Verifier(authority),
        None if ignores_saved_roster else lambda chain_id: read_newest_roster(authority.parent, chain_id),
    )
    if as_json:
        print_json(origin)
        return
    relation = "is adapted from" if origin.is_adapted else "has the parameters of"
    typer.echo(
        f"{path} {relation} version {origin.version} of {origin.consortium} (hash {origin.hash}), which a majority of"
        f" the replicas of roster {origin.roster_number} signed."
    )
    if origin.saved_roster_number is None:
        typer.echo("No saved roster was checked, so the signers may have been revoked or outnumbered since.")
    if origin.is_adapted or origin.is_calibrated:
        typer.echo(f"No signature covers its {'adaptation' if origin.is_adapted else 'calibration'}.")
    if origin.parent_file_hash:
        typer.echo(f"Its parent file has the hash {origin.parent_file_hash}.")


def register_commands(app: typer.Typer) -> None:
    app.command("verify")(verify_origin)
