"""`volary consortium`: creation and membership."""

import datetime
import functools
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from msgspec.structs import replace

from volary.aggregation.registry import RULE_NAMES
from volary.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    AdminConfigArgument,
    JsonOption,
    NodeConfigArgument,
    TimeoutOption,
    load_admin_config,
    print_json,
    print_table,
    report_system_errors,
    run_as_member,
    run_with_client,
)
from volary.cli.read_options import (
    DecimalCategoriesOption,
    DecimalMarkOption,
    EncodingOption,
    EscapeOption,
    EscapeScopeOption,
    MultilineOption,
    QuoteOption,
    TimestampFormatOption,
    parse_read_options,
)
from volary.cli.samples import SampleOption, report_unstandardized_columns
from volary.cli.successor import create_successor_model
from volary.client.store_client import StoreClient
from volary.files import lock_directories
from volary.fraud.model.files import create_initial_model
from volary.fraud.model.network import DEFAULT_PARAMETER_COUNT, decode_specification
from volary.identity.certificates import DEFAULT_VALIDITY_DAYS
from volary.identity.expiry import ExpiryMonitor
from volary.identity.roster import (
    derive_parameters,
    revoke_members,
    revoke_old_certificates,
    set_record_counts,
)
from volary.identity.signatures import Signer
from volary.limits import raise_descriptor_limit
from volary.operations.admin_log import open_admin_log
from volary.operations.administration import change_roster, extend_certificate_file
from volary.operations.creation import ReplicaRequest, create_consortium
from volary.operations.issuance import Grant, Issuance, list_request_paths
from volary.operations.model_files import InitialModel, load_initial_model
from volary.operations.node_files import get_request_path, has_listed_ports, write_signing_request
from volary.protocol.errors import InputError
from volary.protocol.participation import BUFFER_SIZE_PER_BYZANTINE_TRAINER
from volary.protocol.privacy import PrivacyPolicy
from volary.protocol.roster import Role, Roster, get_bank

EMBEDDED_URL = "https://127.0.0.1:7443"

RequestsArgument = Annotated[
    list[Path], typer.Argument(metavar="REQUEST.csr...", help="Signing requests, or directories.")
]
BankOption = Annotated[
    str | None,
    typer.Option(help="A request of another bank is refused. Default: the name of each request's directory."),
]
RoleOption = Annotated[Role, typer.Option(help="The role of every requested member.")]
ValidityOption = Annotated[int, typer.Option(min=1, max=3650, help="Days until the certificates expire.")]

commands = typer.Typer(no_args_is_help=True, help="Create a consortium and manage its members.")
commands.command("create-successor")(create_successor_model)


def register_commands(app: typer.Typer) -> None:
    app.add_typer(commands, name="consortium")


@commands.command("request")
def request_membership(
    member_ids: Annotated[list[str], typer.Argument(metavar="BANK/NAME...", help="The IDs of the new members.")],
    output_directory: Annotated[Path | None, typer.Option(help="Default: ./BANK")] = None,
) -> None:
    """At a bank: generate a private key, NAME.key, and a signing request for an admin, NAME.csr."""
    paths = {get_request_path(output_directory or Path(get_bank(member)), member): member for member in member_ids}
    if len(paths) < len(member_ids):
        raise InputError("two member IDs have the same NAME, so their files would overwrite each other")
    with report_system_errors():
        for path, member_id in paths.items():
            write_signing_request(path, member_id)
            typer.echo(f"Wrote {path} for the admin, and {path.with_suffix('.key')}, which stays here.")


@commands.command("create")
def create_consortium_directory(
    context: typer.Context,
    directory: Annotated[Path, typer.Argument(help="A new directory for the authority, the admin and version 0.")],
    model: Annotated[Path | None, typer.Option(help="Your own initial model, as safetensors.")] = None,
    schema: Annotated[Path | None, typer.Option(help="A feature schema (TOML) for the reference model.")] = None,
    sample: SampleOption = None,
    parameter_count: Annotated[int, typer.Option(help="Size of the reference model.")] = DEFAULT_PARAMETER_COUNT,
    seed: Annotated[int, typer.Option(help="Seed of the reference model's initial weights.")] = 0,
    replica: Annotated[
        list[str] | None,
        typer.Option(metavar="REQUEST.csr,URL,PEER_URL", help="A replica on etcd. Repeat it for each of 3 or 5."),
    ] = None,
    embedded_url: Annotated[
        str | None,
        typer.Option(help=f"Without --replica: URL of the embedded replica. Default: {EMBEDDED_URL}"),
    ] = None,
    encoding: EncodingOption = "utf-8",
    decimal_mark: DecimalMarkOption = None,
    decimal_categories: DecimalCategoriesOption = None,
    quote_character: QuoteOption = '"',
    escape_character: EscapeOption = "",
    escape_scope: EscapeScopeOption = None,
    allow_multiline_fields: MultilineOption = False,
    timestamp_format: TimestampFormatOption = None,
) -> None:
    """Create a consortium, and the files of its admin and replicas."""
    if replica and embedded_url:
        raise InputError("--replica and --embedded-url exclude each other")
    if model is not None and schema is None:
        if sample or (parameter_count, seed) != (DEFAULT_PARAMETER_COUNT, 0):
            raise InputError(
                "--sample, --parameter-count and --seed apply only with --schema; --model fixes the size and weights"
            )
        initial_model = load_initial_model(model)
    elif schema is not None and model is None:
        options = parse_read_options(context) if sample else None
        initial_model = InitialModel(*create_initial_model(schema, seed, parameter_count, sample or (), options))
        report_unstandardized_columns(decode_specification(initial_model.application).schema)
    else:
        raise InputError("pass exactly one of --model and --schema")
    replicas = [_parse_replica(text) for text in replica or ()] or [ReplicaRequest(None, embedded_url or EMBEDDED_URL)]
    with report_system_errors():
        admin_path, *replica_paths = create_consortium(directory, initial_model, replicas, derive_parameters(0))
    if initial_model.skipped_names:
        typer.echo(f"Integer tensors stay local to each trainer: {', '.join(map(repr, initial_model.skipped_names))}")
    if variance_names := [name for name in initial_model.tensors if name.rpartition(".")[2] == "running_var"]:
        typer.echo(
            f"warning: TorchTrainer cannot join this consortium, because {model} holds {variance_names[0]!r}. "
            "For PyTorch, write the file with volary.trainer.pytorch.save_initial_model and create it again.",
            err=True,
        )
    typer.echo(f"Created {directory}. The admin's configuration is {admin_path}. Start each replica with:")
    for path in replica_paths:
        typer.echo(f"  volary store init {path} && volary store run {path}")


@commands.command("add")
def add_applicants(
    config: AdminConfigArgument,
    requests: RequestsArgument,
    bank: BankOption = None,
    role: RoleOption = Role.TRAINER,
    url: Annotated[str | None, typer.Option(help="A replica's or storage node's https://HOST:PORT.")] = None,
    peer_url: Annotated[str | None, typer.Option(help="A replica's etcd peer port, https://HOST:PORT.")] = None,
    record_count: Annotated[int | None, typer.Option(min=1, help="Training records of each requested trainer.")] = None,
    validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Add members. Writes NAME.crt, NAME.toml and authority.crt beside each request."""

    def add_with_record_counts(issuance: Issuance, roster: Roster, chain_id: str) -> Roster:
        counts = dict.fromkeys(issuance.applicants if record_count else (), record_count)
        return set_record_counts(issuance.add_applicants(roster, chain_id), counts)

    _enroll_applicants(
        config, timeout, requests, Grant(bank, role, url, peer_url, validity_days), add_with_record_counts
    )


@commands.command("renew")
def renew_certificates(
    config: AdminConfigArgument,
    requests: RequestsArgument,
    bank: BankOption = None,
    role: RoleOption = Role.TRAINER,
    validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Issue new certificates to members. The previous one is accepted until `revoke --old-certificates`."""
    admin_certificate = (credentials := load_admin_config(config).credentials).certificate
    if ExpiryMonitor(credentials).is_expired:
        extend_certificates(config, [admin_certificate])
    grant = Grant(bank, role, validity_days=validity_days)
    _enroll_applicants(config, timeout, requests, grant, Issuance.renew_applicants)


@commands.command("extend")
def extend_certificates(
    config: AdminConfigArgument,
    certificates: Annotated[list[Path], typer.Argument(metavar="NAME.crt...", help="Replaced in place.")],
    validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
) -> None:
    """Give certificates a new expiry date, also after they expired. Keeps their keys, and needs no running store."""
    authority_directory = load_admin_config(config).credentials.authority_certificate.parent
    with report_system_errors():
        for path in certificates:
            expiry_time = extend_certificate_file(authority_directory, path, validity_days).not_valid_after_utc
            typer.echo(f"Extended {path} until {expiry_time:%Y-%m-%d}.")


@commands.command("revoke")
def revoke_access(
    config: AdminConfigArgument,
    targets: Annotated[list[str], typer.Argument(metavar="BANK[/NAME]...", help="Members, or whole banks.")],
    old_certificates: Annotated[
        bool, typer.Option("--old-certificates", help="Keep the members; revoke only certificates that were renewed.")
    ] = False,
    allows_update_loss: Annotated[
        bool,
        typer.Option("--allow-update-loss", help="Revoke storage nodes even if only they may hold pending updates."),
    ] = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Remove members and close their connections. Their pending updates are rejected as `revoked`, unless sealed."""
    revoke = revoke_old_certificates if old_certificates else revoke_members
    _apply_edit(
        config, timeout, lambda roster, _: revoke(roster, _resolve_targets(roster, targets)), allows_update_loss
    )


@commands.command("set")
def set_parameters(
    config: AdminConfigArgument,
    buffer_size: Annotated[int | None, typer.Option("--buffer-size", "-K", help="Updates per version.")] = None,
    max_byzantine_count: Annotated[
        int | None,
        typer.Option("--max-byzantine-count", "-f", help="Poisoned updates to withstand. Without -K, K becomes 4f."),
    ] = None,
    max_staleness: Annotated[
        int | None, typer.Option("--max-staleness", "-S", help="Versions by which an update's base may lag.")
    ] = None,
    rule: Annotated[str | None, typer.Option(help=f"One of: {', '.join(RULE_NAMES)}.")] = None,
    downlink_bytes_per_second: Annotated[int | None, typer.Option(help="The byte rate of deltas.")] = None,
    max_trainers_per_bank: Annotated[int | None, typer.Option(help="Limits one bank's share of a buffer.")] = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Change parameters. They apply from the next seal, K and f also if enrolled trainers have not started."""
    if rule is not None and rule not in RULE_NAMES:
        raise InputError(f"--rule is {rule!r}, expected one of {', '.join(RULE_NAMES)}")
    if buffer_size is None and max_byzantine_count:
        buffer_size = BUFFER_SIZE_PER_BYZANTINE_TRAINER * max_byzantine_count
    options = {
        "buffer_size": buffer_size,
        "max_byzantine_count": max_byzantine_count,
        "max_staleness": max_staleness,
        "rule": rule,
        "downlink_bytes_per_second": downlink_bytes_per_second,
        "max_trainers_per_bank": max_trainers_per_bank,
    }
    changes: dict[str, object] = {name: value for name, value in options.items() if value is not None}
    if not changes:
        raise InputError("pass at least one parameter to change")
    if buffer_size is not None or max_byzantine_count is not None:
        changes["minimum"] = msgspec.UNSET
    _apply_edit(config, timeout, lambda roster, _: replace(roster, parameters=replace(roster.parameters, **changes)))


@commands.command("require-certificates")
def require_certificates(config: AdminConfigArgument, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS) -> None:
    """End an upgrade from 0.7.0: refuse unsigned updates and uncertified commits. It cannot be undone."""
    _apply_edit(config, timeout, lambda roster, _: replace(roster, requires_certificates=True))


@commands.command("require-privacy")
def require_privacy(
    config: AdminConfigArgument,
    epsilon: Annotated[float | None, typer.Option(help="For each record. Default: 3.")] = None,
    delta: Annotated[float | None, typer.Option(help="Default: 1e-8.")] = None,
    start_time: Annotated[
        str | None, typer.Option(help="Of the first lifetime, such as 2027-03-01T09:00:00Z. Default: now.")
    ] = None,
    lifetime_hours: Annotated[float | None, typer.Option(help="How long a record trains. Default: 1.")] = None,
    partition_days: Annotated[int | None, typer.Option(help="How often new records train. Default: 90.")] = None,
    label_delay_days: Annotated[
        float | None, typer.Option(help="The age at which a label is final. Default: 120.")
    ] = None,
    close: Annotated[
        bool, typer.Option("--close", help="End this model's training for good, and leave the budget to a successor.")
    ] = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Make every trainer use differential privacy from now on. Later, only epsilon and delta can be lowered."""
    options = {"epsilon": epsilon, "delta": delta, "start_time": start_time, "lifetime_hours": lifetime_hours}
    options |= {"partition_days": partition_days, "label_delay_days": label_delay_days}
    state = run_with_client(load_admin_config(config), timeout, lambda client: client.get_state())

    def set_policy(roster: Roster, _: str) -> Roster:
        if not (roster.requires_certificates or roster.privacy):
            raise InputError(
                "this store still accepts the updates of release 0.7.0, whose trainers ignore a privacy policy: upgrade"
                " all members, and run `volary consortium require-certificates` first"
            )
        if not roster.privacy and (alarms := state.evaluation.active_alarms):
            raise InputError(
                f"a {alarms[0].kind} alarm is active, and no report could end it under a privacy policy: first run"
                " `volary rollback --best`, or `volary reset-evaluation` if the alarm is false"
            )
        now = datetime.datetime.now(datetime.UTC)
        fields = msgspec.structs.asdict(roster.privacy or PrivacyPolicy(start_time=now))
        fields |= {name: value for name, value in options.items() if value is not None}
        fields["is_closed"] |= close
        try:
            policy = msgspec.convert(fields, PrivacyPolicy)
        except msgspec.ValidationError as error:
            raise InputError(f"privacy policy: {error}") from error
        if not roster.privacy and (now - policy.start_time).total_seconds() >= policy.lifetime_seconds:
            raise InputError(
                f"--start-time is {start_time}, so the first lifetime has ended and its records would never train:"
                " pass a later time, or omit the option"
            )
        return replace(roster, privacy=policy)

    _apply_edit(config, timeout, set_policy)


@commands.command("set-record-counts")
def change_record_counts(
    context: typer.Context,
    config: AdminConfigArgument,
    path: Annotated[Path, typer.Argument(metavar="COUNTS.csv", help="With the columns trainer and record_count.")],
    encoding: EncodingOption = "utf-8",
    decimal_mark: DecimalMarkOption = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Declare how many training records the listed trainers have. Every member can read the counts."""
    from volary.operations.record_counts import read_record_counts  # It loads pyarrow.

    counts = read_record_counts(path, parse_read_options(context))
    _apply_edit(config, timeout, lambda roster, _: set_record_counts(roster, counts))


@commands.command("show")
def show_roster(
    config: NodeConfigArgument, json: JsonOption = False, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """List the members and parameters."""
    roster, _ = run_as_member(config, timeout, lambda client: client.get_roster())
    if json:
        print_json(roster)
        return
    print_table(["Parameter", "Value"], [list(item) for item in msgspec.to_builtins(roster.parameters).items()])
    typer.echo()
    print_table(
        ["Member", "Role", "Certificates", "Records", "URL"],
        [
            [key, member.role, len(member.fingerprints), member.record_count, member.url]
            for key, member in sorted(roster.members.items())
        ],
    )
    typer.echo()
    _print_summary(roster)


def _parse_replica(text: str) -> ReplicaRequest:
    parts = text.rsplit(",", 2)
    if len(parts) != 3:
        raise InputError(f"--replica is {text!r}, expected REQUEST.csr,https://HOST:PORT,https://HOST:PEER_PORT")
    return ReplicaRequest(Path(parts[0]), parts[1], parts[2])


def _resolve_targets(roster: Roster, targets: list[str]) -> set[str]:
    member_ids = set()
    for target in targets:
        matches = {member_id for member_id in roster.members if target in (member_id, get_bank(member_id))}
        if not matches:
            raise InputError(f"{target!r} is neither a member nor a bank of the roster")
        member_ids |= matches
    return member_ids


def _enroll_applicants(
    config: Path, timeout: float, requests: list[Path], grant: Grant, edit: Callable[[Issuance, Roster, str], Roster]
) -> None:
    credentials, requests = load_admin_config(config).credentials, list_request_paths(requests)
    raise_descriptor_limit()  # Each bank's directory is locked.
    with report_system_errors(), lock_directories(path.parent for path in requests):
        issuance = Issuance(credentials, requests, grant)
        roster, chain_id, roster_hash = _apply_edit(config, timeout, functools.partial(edit, issuance))
        config_paths = issuance.write_files(roster, chain_id, roster_hash)
    for member_id, applicant in issuance.applicants.items():
        paths = f"{applicant.get_path('.crt')}, {config_paths[member_id]}"
        typer.echo(f"{member_id} ({roster.members[member_id].role}): {paths}")
        if grant.url is not None and not has_listed_ports(config_paths[member_id], roster.members[member_id]):
            typer.echo(f"warning: {config_paths[member_id]} was kept, and has other ports than the URLs.", err=True)


def _apply_edit(
    config: Path, timeout: float, edit: Callable[[Roster, str], Roster], allows_update_loss: bool = False
) -> tuple[Roster, str, str]:
    """`edit` receives the current roster and the ID of its chain. Return the new roster, that ID and its hash."""
    admin_config = load_admin_config(config)

    async def apply_edit(client: StoreClient) -> tuple[Roster, str, str]:
        client.allows_update_loss = allows_update_loss
        log = await open_admin_log(client, admin_config.credentials)
        signer, chain_id = Signer(admin_config.credentials), client.verifier.chain_id or ""
        roster = await change_roster(client, signer, lambda roster: edit(roster, chain_id), log)
        trusted = client.replica_list.trusted_roster
        return roster, chain_id, trusted.hash if trusted and trusted.number == roster.number else ""

    roster, chain_id, roster_hash = run_with_client(admin_config, timeout, apply_edit)
    _print_summary(roster)
    return roster, chain_id, roster_hash


def _print_summary(roster: Roster) -> None:
    parameters, trainer_count = roster.parameters, len(roster.select_members(Role.TRAINER))
    typer.echo(
        f"Roster {roster.number}: {trainer_count} trainers, K = {parameters.buffer_size}, "
        f"f = {parameters.max_byzantine_count}, S = {parameters.max_staleness}."
    )
    if policy := roster.privacy:
        typer.echo(f"Differential privacy is required: {msgspec.json.encode(policy).decode()}")
    if minimum := parameters.minimum:
        typer.echo(
            f"K and f rise to these values from K = {minimum.buffer_size}, f = {minimum.max_byzantine_count} "
            "as the trainers start. `volary status` shows the current ones."
        )
        if roster.enrolments:
            typer.echo("Banks that are added together can be rejected until about half of their trainers have started.")
    if trainer_count < (minimum or parameters).buffer_size:
        typer.echo("No version can commit until there are K trainers: add trainers, or lower K and f.")
