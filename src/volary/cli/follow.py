"""`volary follow`: keep a deployable model current."""

import contextlib
import functools
import logging
import time
from pathlib import Path
from typing import Annotated, Any

import typer
from threadpoolctl import threadpool_limits

from volary.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    NodeConfigArgument,
    TimeoutOption,
    interrupt_on_sigterm,
    report_system_errors,
    run_as_member,
)
from volary.cli.data_options import add_data_options, check_outside_data, create_data_config
from volary.cli.scoring import OutputArgument, guard_output
from volary.cli.trainer_split import TrainerData, read_trainer_data
from volary.files import create_directory
from volary.logs import configure_logging
from volary.operations.following import ModelFollower, get_history_directory, lock_history
from volary.operations.node_files import read_state_directory
from volary.protocol.errors import InputError, VolaryError

logger = logging.getLogger(__name__)


@add_data_options
@interrupt_on_sigterm()
def follow_consortium(
    data_options: dict[str, Any],
    config_path: NodeConfigArgument,
    output_path: OutputArgument,
    data_path: Annotated[Path | None, typer.Option("--data", help="Default: the `data` of a trainer's CONFIG.")] = None,
    interval: Annotated[float, typer.Option(min=1, max=1e7, help="Seconds between two checks.")] = 120,
    # Off, since it never deploys a version that adds only another bank's pattern. It makes promotions rare, for a bank
    # that reviews each one (journal/adaptation.md).
    needs_gain: Annotated[bool, typer.Option("--gains-only", help="Promote no tie with the deployed model.")] = False,
    keep: Annotated[int | None, typer.Option(min=1, help="Delete all but this many promoted models.")] = None,
    once: Annotated[bool, typer.Option("--once", help="Check once, print the outcome, and exit.")] = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Adapt each new version, and replace OUTPUT if the result gains or ties on this bank's records.

    A tie can lose the margin plus one point of AUPRC. After a rollback of OUTPUT's version, any result replaces it.
    """
    if not interval >= 0:
        raise InputError("--interval is nan, expected a number")
    data_config = _read_bank_data(config_path, data_path, data_options).config
    check_outside_data(output_path, data_config.path)
    with guard_output(output_path, config_path, data_config.path):
        output_path.parent.stat()
        create_directory(get_history_directory(output_path))
    call_store: Any = functools.partial(run_as_member, config_path, timeout)

    def find_trainer_directory() -> Path | None:
        return _read_bank_data(config_path, data_path, data_options).state_directory

    follower = ModelFollower(call_store, data_config, find_trainer_directory, output_path, needs_gain, keep)
    configure_logging()
    with report_system_errors(), lock_history(output_path), threadpool_limits(1, "blas"):
        if once:
            typer.echo(follower.update_deployment())
            return
        with contextlib.suppress(KeyboardInterrupt):
            while True:
                try:
                    follower.update_deployment()
                except (VolaryError, OSError) as error:
                    logger.error("the deployed model is unchanged", extra={"error": str(error)})
                time.sleep(interval)


def _read_bank_data(config_path: Path, data_path: Path | None, data_options: dict[str, Any]) -> TrainerData:
    if read_state_directory(config_path) is not None:
        return read_trainer_data(config_path, data_path, data_options)
    if data_path is None:
        raise InputError(f"{config_path} is not the file of a trainer, so give the bank's records as --data")
    return TrainerData(create_data_config(data_path, data_options), None)


def register_commands(app: typer.Typer) -> None:
    app.command("follow")(follow_consortium)
