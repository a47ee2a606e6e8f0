"""`volary consortium create-successor`."""

from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from volary.aggregation.registry import RULE_VERSION
from volary.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    AdminConfigArgument,
    TimeoutOption,
    load_admin_config,
    report_system_errors,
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
from volary.client.download import fetch_genesis
from volary.client.lineage import RESPLIT_MARKER, UNKNOWN_RULE_VERSION, fetch_first_rule_version, is_version_in_chain
from volary.client.store_client import StoreClient
from volary.configuration import Credentials
from volary.fraud.input.schema import FeatureSchema, normalize_column_name
from volary.fraud.model.files import add_sample_statistics, load_model, load_new_schema
from volary.fraud.model.network import FraudModel, decode_specification, encode_specification
from volary.fraud.model.warm_start import change_schema, find_holdout_columns, is_untrained_reference_model
from volary.operations.admin_log import open_admin_log
from volary.operations.lost_rosters import check_no_change_is_lost
from volary.operations.model_files import InitialModel, load_initial_model, read_exported_version
from volary.operations.successor import SuccessorPlan, create_successor, raise_minimum, transfer_tensors
from volary.protocol.errors import InputError
from volary.protocol.roster import Role, Roster
from volary.trainer.constant_buffers import transfer_constants


def create_successor_model(
    context: typer.Context,
    config: AdminConfigArgument,
    name: Annotated[str, typer.Argument(help="A short name, which becomes part of the new files' names.")],
    export: Annotated[Path, typer.Argument(help="The file from `volary export` to start from.")],
    schema: Annotated[Path | None, typer.Option(help="The reference model's new feature schema (TOML).")] = None,
    model: Annotated[
        Path | None, typer.Option(help="Your own new model. It takes each exported tensor of equal name and shape.")
    ] = None,
    port_offset: Annotated[int, typer.Option(help="Added to the replicas' ports, so that both models can run.")] = 100,
    output_directory: Annotated[Path | None, typer.Option(help="For the banks' files. Default: ./NAME")] = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    sample: SampleOption = None,
    encoding: EncodingOption = "utf-8",
    decimal_mark: DecimalMarkOption = None,
    decimal_categories: DecimalCategoriesOption = None,
    quote_character: QuoteOption = '"',
    escape_character: EscapeOption = "",
    escape_scope: EscapeScopeOption = None,
    allow_multiline_fields: MultilineOption = False,
    timestamp_format: TimestampFormatOption = None,
) -> None:
    """Start a new model with the current members and certificates, from the weights of an export."""
    admin = load_admin_config(config)
    initial_model = _load_warm_start(context, export, schema, model, sample or [])
    exported_version = read_exported_version(export)
    roster, chain_id, first_rule_version = run_with_client(
        admin, timeout, lambda client: _fetch_predecessor(client, admin.credentials, exported_version)
    )
    if roster.privacy and schema is not None:
        _check_record_dates(export, schema)
    has_other_split = RESPLIT_MARKER in chain_id or _is_split_changed(export, initial_model)
    plan = SuccessorPlan(name, port_offset, output_directory or Path(name), first_rule_version, has_other_split)
    with report_system_errors():
        paths = create_successor(plan, admin.credentials, roster, chain_id, initial_model)
    typer.echo(f"Created model {name}. Each bank copies {plan.output_directory}/BANK/* to the directory of its keys.")
    for member_id in roster.select_members(Role.ADMIN):
        typer.echo(f"{member_id} (admin): {paths[member_id]}")
    for member_id in roster.select_members(Role.REPLICA):
        file_name = paths[member_id].name
        typer.echo(f"{member_id} (replica): volary store init {file_name} && volary store run {file_name}")
    for member_id in roster.select_members(Role.STORAGE):
        typer.echo(f"{member_id} (storage): volary storage run {paths[member_id].name}")


async def _fetch_predecessor(
    client: StoreClient, credentials: Credentials, exported_version: tuple[int, str] | None
) -> tuple[Roster, str, int]:
    """Return the roster and `chain_id` of the current model, and the first rule version of `exported_version`."""
    # A lost revocation is merged only into the predecessor. `poll_head` fails while the store is halted.
    await check_no_change_is_lost(client, await open_admin_log(client, credentials))
    head = await client.poll_head()
    roster, signed = await client.get_roster()
    roster = raise_minimum(roster, head.manifest.seal)
    if exported_version is None or not await is_version_in_chain(client, head, *exported_version):
        return roster, signed.chain_id, UNKNOWN_RULE_VERSION
    genesis = await fetch_genesis(client, head)
    first_rule_version = await fetch_first_rule_version(client, head, is_untrained_reference_model(genesis))
    return roster, signed.chain_id, RULE_VERSION if first_rule_version is None else first_rule_version


def _check_record_dates(export: Path, schema_path: Path) -> None:
    """A record's date selects its lifetime. With several timestamp columns, each trainer has to name its own."""
    old_schema = load_model(export)[0].specification.schema
    schema = load_new_schema(schema_path, old_schema)
    old_columns, columns = old_schema.timestamp_columns, schema.timestamp_columns
    old_keys, keys = _get_timestamp_keys(old_schema), _get_timestamp_keys(schema)
    if len(old_keys) <= 1 and len(keys) <= 1 and keys != old_keys:
        raise InputError(
            f"`timestamp_columns` changes from {list(old_columns)} to {list(columns)}, which gives the records other"
            " dates by default, so they would spend their privacy budget again: keep that column as it is"
        )


def _is_split_changed(export: Path, initial_model: InitialModel) -> bool:
    """Return whether a new split for `initial_model` can hold out records that `export` has trained on."""
    try:
        schema = decode_specification(initial_model.application).schema
        predecessor, _ = load_model(export)
    except InputError:  # Only the reference model has a split.
        return False
    old_schema = predecessor.specification.schema
    if schema == old_schema or _describe_new_holdout(old_schema, schema) is None:
        return False
    # The version number cannot tell: a successor's version 0 is trained.
    return not np.array_equal(predecessor.flat, FraudModel(predecessor.specification).flat)


def _describe_new_holdout(old_schema: FeatureSchema, schema: FeatureSchema) -> str | None:
    """Return None if every record keeps its fingerprint and its default time."""
    if find_holdout_columns(old_schema, schema) != (schema.holdout_columns or schema.feature_columns):
        return (
            "The successor holds out other records than its predecessor. The present ones count as trained, so"
            " evaluation starts once new records have final labels."
        )
    if schema.categorical_columns and _get_key_settings(old_schema) != _get_key_settings(schema):
        return (
            "`category_format` or `boolean_letters` changes the keys of some spellings. Those categories are learned"
            " again. A trainer without its predecessor's holdout_split counts all present records as trained."
        )
    if _get_timestamp_keys(old_schema) != _get_timestamp_keys(schema):
        return (
            "`timestamp_columns` changes, and so can the column by which the holdout is split. A trainer without its"
            " predecessor's holdout_split counts all present records as trained."
        )
    return None


def _get_timestamp_keys(schema: FeatureSchema) -> set[str]:
    return {normalize_column_name(name) for name in schema.timestamp_columns}


def _get_key_settings(schema: FeatureSchema) -> tuple[int, bool | None]:
    return schema.category_format or 1, schema.boolean_letters


def _load_warm_start(
    context: typer.Context, export: Path, schema: Path | None, model: Path | None, samples: list[Path]
) -> InitialModel:
    if samples and schema is None:
        raise InputError("--sample applies only with --schema")
    if schema is not None and model is not None:
        raise InputError("--schema and --model exclude each other")
    if schema is not None:
        predecessor, _ = load_model(export)
        new_schema = load_new_schema(schema, predecessor.specification.schema)
        options = parse_read_options(context) if samples else None
        successor = change_schema(predecessor, add_sample_statistics(new_schema, samples, options))
        if successor.standardizer is not None:
            report_unstandardized_columns(successor.specification.schema)
        elif samples:
            raise InputError(
                f"--sample needs a model of format 4, and {export} has format {successor.specification.format_version}"
            )
        if message := _describe_new_holdout(predecessor.specification.schema, successor.specification.schema):
            typer.echo(message)
        return InitialModel(successor.tensors, encode_specification(successor.specification))
    exported = load_initial_model(export)
    if model is None:
        return exported
    initial_model = load_initial_model(model)
    application, constant_names = transfer_constants(exported.application, initial_model.application)
    if names := transfer_tensors(exported, initial_model) + constant_names:
        typer.echo(f"New or reshaped tensors keep their values from {model}: {', '.join(map(repr, names))}")
    return InitialModel(initial_model.tensors, application)
