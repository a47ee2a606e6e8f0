"""`volary audit`."""

from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from volary.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    BackupOption,
    JsonOption,
    NodeConfigArgument,
    TimeoutOption,
    create_verifier,
    print_json,
    report_system_errors,
    run_as_member,
)
from volary.identity.signatures import Signer
from volary.operations.audit import AuditReport, AuditScope, audit_store
from volary.operations.audit_position import POSITION_SUFFIX
from volary.operations.backup_audit import audit_backup
from volary.operations.node_files import load_client_config, read_state_directory
from volary.protocol.attribution import OPERATOR_ROLES
from volary.protocol.errors import InputError
from volary.protocol.roster import Role
from volary.protocol.verification import VERIFIER_ROLES
from volary.protocol.version_ranges import format_ranges, merge_ranges

INCOMPLETE_EXIT_STATUS = 3
"""Status 2 is that of a usage error."""


def register_commands(app: typer.Typer) -> None:
    app.command("audit")(run_audit)


def run_audit(
    config: NodeConfigArgument,
    recompute: Annotated[
        list[int] | None,
        typer.Option(min=1, metavar="VERSION", help="Recompute this version; repeatable. Default: all retained ones."),
    ] = None,
    state_directory: Annotated[
        list[Path] | None,
        typer.Option(help="Check this trainer's acknowledgements; repeatable. Default: CONFIG's, for a trainer."),
    ] = None,
    require_verified_from: Annotated[
        int | None,
        typer.Option(min=1, metavar="VERSION", help="Fail unless this version and all later ones are verified."),
    ] = None,
    is_full: Annotated[
        bool, typer.Option("--full", help="Check the chain from version 0, not from where the last audit ended.")
    ] = False,
    backup: BackupOption = None,
    json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Verify the chain, recompute versions, and check acknowledgements. Exits with 1 on a finding, 3 if incomplete."""
    if backup is not None:
        if recompute or require_verified_from:
            raise InputError("a backup holds no updates, so --recompute and --require-verified-from need a store")
        with report_system_errors():
            report = audit_backup(backup, create_verifier(config), state_directory or ())
        print_json(report) if json else _print_report(report, " (a backup holds no updates)")
        raise typer.Exit(int(bool(report.findings)))
    client_config = load_client_config(config)
    signer = Signer(client_config.credentials)
    role = signer.identity.role
    can_read_updates = role in VERIFIER_ROLES
    if recompute and not can_read_updates:
        raise InputError(f"--recompute reads updates, which needs role replica or aggregator; {config} has role {role}")
    if not state_directory and role is Role.TRAINER:
        state_directory = [path for path in [read_state_directory(config)] if path is not None and path.exists()]
    scope = AuditScope(
        recomputed_versions=recompute or (None if can_read_updates else ()),
        state_directories=state_directory or (),
        can_read_records=role in OPERATOR_ROLES,
        signer=signer,
        required_from_version=require_verified_from,
        position_path=config.with_suffix(POSITION_SUFFIX),
        is_full=is_full,
    )
    with Console(stderr=True).status("Auditing") as spinner:

        def report_progress(completed_count: int, total_count: int) -> None:
            spinner.update(f"Auditing: {completed_count} of {total_count} versions")

        report = run_as_member(config, timeout, lambda client: audit_store(client, scope, report_progress))
    if json:
        print_json(report)
    else:
        _print_report(report, "" if can_read_updates else " (recomputation needs role replica or aggregator)")
    if report.verdict == "incomplete" and require_verified_from is None:
        raise typer.Exit(INCOMPLETE_EXIT_STATUS)
    raise typer.Exit(int(bool(report.findings)))


def _print_report(report: AuditReport, recomputation_remark: str) -> None:
    typer.echo(f"Chain             versions 0 to {report.head_version}, head {report.head_hash}")
    if report.first_version:
        typer.echo(f"Audited before    versions 0 to {report.first_version - 1}; `--full` reads them again")
    typer.echo(f"Rosters           {report.roster_count}")
    typer.echo(f"Outcomes          {report.merged_count} merged, {report.rejected_count} rejected")
    typer.echo(f"Recomputed        {len(report.recomputed_versions)} versions{recomputation_remark}")
    for member_id, versions in report.verified_by.items():
        typer.echo(f"Verified          {format_ranges(versions)}, as signed by {member_id}")
    for item in report.unverified_ranges:
        typer.echo(f"Not verified      {format_ranges(((item.first, item.last),))}: {item.reason}")
    if not report.are_records_checked:
        typer.echo("Not checked       the outcomes against the records' hashes: this role cannot read records")
    typer.echo(f"Acknowledgements  {report.acknowledgement_count} checked, {report.pending_count} pending")
    for warning in report.warnings:
        typer.echo(f"Warning           {warning}")
    for finding in report.findings:
        location = "" if finding.version is None else f" in version {finding.version}"
        typer.echo(f"{finding.code}{location}: {finding.message}")
    unverified = merge_ranges((item.first, item.last) for item in report.unverified_ranges)
    details = {
        "passed": "" if report.are_records_checked else " the checks that this role can run",
        "incomplete": f": no finding, but nobody has verified {format_ranges(unverified)}",
        "failed": f": {len(report.findings)} findings",
    }
    typer.echo(f"Audit {report.verdict}{details[report.verdict]}.")
