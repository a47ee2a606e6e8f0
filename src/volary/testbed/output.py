"""The files of a run's output directory."""

import contextlib
import fcntl
import shutil
from collections.abc import Iterator
from pathlib import Path

from volary.protocol.errors import InputError


class RunPaths:
    def __init__(self, directory: Path, node_data: Path | None = None) -> None:
        self.directory = directory = directory.absolute()
        self.history = directory / "history.jsonl"
        self.chain = directory / "chain.jsonl"
        self.report = directory / "report.json"
        self.model = directory / "model.safetensors"
        self.plot = directory / "auprc.png"
        self.logs = directory / "logs"
        self.state = directory / "state"
        self.node_data = node_data.absolute() if node_data else self.state / "nodes"
        self.lock = directory / ".volary-run"
        self.admin_config = self.state / "admin.toml"
        self.start_marker = self.state / "started"
        self.datasets = self.state / "datasets"
        self.model_settings = self.state / "model-settings.json"
        self.baselines = self.state / "baselines.json"
        self.test_data = self.state / "test-data"
        self.frauds = self.state / "frauds"
        self.test_banks = self.state / "test-banks.npy"
        self.pattern_frauds = self.state / "pattern-frauds"
        self.late_rows = self.state / "late-rows"
        self.coalitions = self.state / "coalitions"

    @property
    def outputs(self) -> tuple[Path, ...]:
        return self.history, self.chain, self.report, self.model, self.plot, self.logs, self.state

    def get_config_path(self, member_id: str) -> Path:
        return self.state / "nodes" / member_id / "config.toml"

    def get_data_directory(self, member_id: str) -> Path:
        return self.node_data / member_id / "data"

    def get_dataset_directory(self, trainer_id: str) -> Path:
        return self.datasets / trainer_id

    def get_log_path(self, member_id: str) -> Path:
        return self.logs / f"{member_id.replace('/', '.')}.log"


@contextlib.contextmanager
def lock_directory(paths: RunPaths) -> Iterator[None]:
    try:
        paths.directory.mkdir(parents=True, exist_ok=True)
        lock_file = paths.lock.open("a")
    except OSError as error:
        raise InputError(f"cannot use output directory {paths.directory}: {error}") from error
    with lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"another run is using output directory {paths.directory}") from error
        yield


@contextlib.contextmanager
def claim_output_directory(paths: RunPaths, keep_state: bool) -> Iterator[None]:
    """Replace the outputs of an earlier run, but never files that the test bed did not write."""
    if not paths.lock.exists() and (existing := [path for path in paths.outputs if path.exists()]):
        raise InputError(f"{existing[0]} exists and is not from a test bed run: choose another output directory")
    with lock_directory(paths):
        for path in paths.outputs:
            if path.is_dir():
                shutil.rmtree(path)
            path.unlink(missing_ok=True)
        paths.logs.mkdir()
        paths.state.mkdir(mode=0o700)
        try:
            yield
        finally:
            if not keep_state:
                shutil.rmtree(paths.state, ignore_errors=True)
