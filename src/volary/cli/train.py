"""`volary train`: train the reference fraud model on a local file."""

import signal
import threading
from pathlib import Path
from typing import Annotated

import typer
from threadpoolctl import threadpool_limits

from volary.fraud.training.node import TrainConfig, run_node
from volary.identity.node_config import load_node_config
from volary.logs import configure_logging
from volary.protocol.roster import Role


def train_model(
    config_path: Annotated[Path, typer.Argument(metavar="CONFIG", help="TOML file of the trainer.")],
    thread_count: Annotated[int, typer.Option(min=1, help="Threads for matrix products.")] = 1,
) -> None:
    """Train the reference fraud model on a Parquet or CSV file, until SIGINT, SIGTERM or `final_version`."""
    config = load_node_config(config_path, TrainConfig, Role.TRAINER)
    configure_logging()
    stop = threading.Event()

    def install_signal_handlers() -> None:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda *_: stop.set())

    with threadpool_limits(thread_count):
        run_node(config, stop, install_signal_handlers)


def register_commands(app: typer.Typer) -> None:
    app.command("train")(train_model)
