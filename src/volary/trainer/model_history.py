"""Earlier versions on the trainer's disk, so that a rollback needs no download and an evaluation no copy.

A segment is a copy of the model, `<version>.model`, and the deltas that follow it, `<version>.delta`. Files are not
fsynced, since a restored model is compared with the hash in the rollback's manifest. An evaluation detects missing and
truncated files, and fsyncs those of its references.
"""

import contextlib
import functools
import itertools
import logging
import os
import shutil
from collections.abc import Collection
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from volary.client.download import LocalModel, Position
from volary.client.undo_log import UndoLog
from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import apply_delta, create_payload
from volary.files import sync_directory
from volary.protocol.chain import Rollback
from volary.protocol.encoding import Buffer
from volary.protocol.errors import IntegrityError
from volary.trainer.model_files import ModelFile

DIRECTORY_NAME = "history-1"
"""The number is the format version."""
VERSIONS_PER_SEGMENT = 256
_RESERVED_MODEL_COUNT = 4
"""Free space, in model sizes, that is left for the checkpoint, the residual and the outbox."""

logger = logging.getLogger(__name__)


class HistoryReader:
    """Any thread may read the history while it is written. Without `directory` it holds no version."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def _get_path(self, version: int, kind: str) -> Path:
        return self._directory / f"{version}.{kind}"

    def _list_versions(self, kind: str) -> list[int]:
        return [int(path.stem) for path in self._directory.glob(f"*.{kind}") if path.stem.isdecimal()]

    def _list_segment_starts(self) -> Collection[int]:
        return self._list_versions("model")

    def _find_segment(self, version: int) -> int | None:
        """Return the start of the segment that holds `version`."""
        start = max((start for start in self._list_segment_starts() if start <= version), default=None)
        return start if start == version or self._get_path(version, "delta").exists() else None

    def has_version(self, version: int) -> bool:
        return self._find_segment(version) is not None

    def _read_version(self, layout: Layout, version: int, values: FloatArray, is_verified: bool = False) -> None:
        """Raise OSError or IntegrityError if a file is missing or truncated.

        Release 0.8.0 saved an empty delta as an empty file, which passes if the caller verifies the result's hash.
        """
        if (start := self._find_segment(version)) is None:
            raise IntegrityError(f"the model history has no version {version}")
        with self._get_path(start, "model").open("rb") as file:
            if (byte_count := file.readinto(values.data)) != values.nbytes:
                raise IntegrityError(f"read {byte_count} bytes of {file.name}, expected {values.nbytes}")
        for delta_version in range(start + 1, version + 1):
            if not (delta := self._get_path(delta_version, "delta").read_bytes()) and not is_verified:
                raise IntegrityError(f"the file of the delta of version {delta_version} is empty")
            apply_delta(layout, values, delta)

    def sync_version(self, version: int) -> None:
        """Make the files of `version` durable, or raise OSError or IntegrityError."""
        if (start := self._find_segment(version)) is None:
            raise IntegrityError(f"the model history has no version {version}")
        for number in range(start, version + 1):
            with self._get_path(number, "model" if number == start else "delta").open("rb") as file:
                os.fsync(file.fileno())
        sync_directory(self._directory)
        sync_directory(self._directory.parent)

    def rebuild_version(self, layout: Layout, version: int) -> ModelFile:
        """Return a temporary file, or raise IntegrityError."""
        try:
            self._read_version(layout, version, values := np.empty(layout.size, np.float32))
            return ModelFile.create_temporary(self._directory, values)
        except OSError as error:
            raise IntegrityError(f"cannot rebuild version {version} from the model history: {error}") from error


class ModelHistory(HistoryReader):
    """Every call blocks, and comes from the task that changes `model`. None fails: the history only saves downloads."""

    def __init__(self, directory: Path, model: LocalModel, version_count: int) -> None:
        super().__init__(directory)
        self._model = model
        self._version_count = version_count
        self._segment_starts = set(self._list_versions("model"))
        self.needs_deletion = False

    def _list_segment_starts(self) -> Collection[int]:
        return self._segment_starts

    def record_version(self, version: int, delta: bytes | None) -> None:
        """The model has reached `version`, through `delta` or, with None, by other means."""
        try:
            self._directory.mkdir(exist_ok=True)
            start = self._find_segment(version - 1)
            if shutil.disk_usage(self._directory).free < _RESERVED_MODEL_COUNT * self._model.values.nbytes:
                self.needs_deletion |= version % VERSIONS_PER_SEGMENT == 0
            elif delta is not None and start is not None and version - start < VERSIONS_PER_SEGMENT:
                _overwrite_file(self._get_path(version, "delta"), delta or create_payload(self._model.layout, (), 0))
            else:
                _overwrite_file(self._get_path(version, "model"), self._model.values.data)
                self._segment_starts.add(version)
                self.needs_deletion = True
        except OSError as error:
            logger.warning("cannot add version %d to the model history: %s", version, error)

    def restore_version(self, position: Position, rollback: Rollback) -> None:
        """Move the model to `position`, the version that `rollback` created, if the history holds its parameters."""
        if not self.has_version(rollback.version):
            return
        model = self._model
        try:
            with model.lock:
                model.prepare_change()
                model.position = model.recent_deltas = None
                self._read_version(model.layout, rollback.version, model.values, is_verified=True)
            model.apply_rollback(position, rollback)
        except (OSError, IntegrityError) as error:
            logger.warning("the history of version %d is damaged, so it is downloaded: %s", rollback.version, error)

    def delete_expired(self, head_version: int, pinned_versions: Collection[int]) -> None:
        """Keep the last `version_count` versions and `pinned_versions`."""
        self.needs_deletion, delta_versions = False, self._list_versions("delta")
        for start, end in itertools.pairwise(sorted(self._segment_starts)):
            versions = [version for version in delta_versions if start <= version < end]
            if max(versions, default=start) >= head_version - self._version_count:
                continue
            last_pin = max((pin for pin in pinned_versions if pin == start or pin in versions), default=-1)
            with contextlib.suppress(OSError):
                for version in versions:
                    if version > last_pin:
                        self._get_path(version, "delta").unlink()
                if last_pin < 0:
                    self._segment_starts.remove(start)
                    self._get_path(start, "model").unlink()


def _overwrite_file(path: Path, data: Buffer) -> None:
    """A restart records some versions again. A reference may need their files, so they are never empty meanwhile."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        file.write(data)
        file.truncate()


class HistoryValues:
    """The parameters of a version in `history`. Without `undo_log`, or once that is closed, a read rebuilds them."""

    def __init__(self, history: HistoryReader, layout: Layout, version: int, undo_log: UndoLog | None = None) -> None:
        self.undo_log = undo_log
        self._layout = layout
        self._history = history
        self._version = version

    @functools.cached_property
    def _file(self) -> ModelFile:
        return self._history.rebuild_version(self._layout, self._version)

    @property
    def has_copy(self) -> bool:
        return self.undo_log is not None and self.undo_log.get_copy() is not None

    def move_copy_to_file(self, directory: Path) -> None:
        """Writing the copy is faster than rebuilding the version."""
        if self.undo_log is not None and (copy := self.undo_log.get_copy()) is not None:
            with contextlib.suppress(OSError):
                self._file = ModelFile.create_temporary(directory, copy)
            self.undo_log.close()

    def read_into(self, target: FloatArray, offset: int) -> None:
        if not self._read_undo_log(np.array([offset], np.intp), target):
            self._file.read_into(target, offset)

    def read_ranges(self, starts: NDArray[np.intp], output: FloatArray) -> bool:
        return self._read_undo_log(starts, output) or self._file.read_ranges(starts, output)

    def _read_undo_log(self, starts: NDArray[np.intp], output: FloatArray) -> bool:
        return self.undo_log is not None and self.undo_log.read_ranges(starts, output)
