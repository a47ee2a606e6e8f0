"""Earlier versions on the trainer's disk, so that a rollback needs no download.

A segment is a copy of the model, `<version>.model`, and the deltas that follow it, `<version>.delta`. Files are not
fsynced, since a restored model is compared with the hash in the rollback's manifest.
"""

import contextlib
import itertools
import logging
import shutil
from collections.abc import Collection
from pathlib import Path

from volary.client.download import LocalModel, Position
from volary.codec.sparse import apply_delta
from volary.protocol.chain import Rollback
from volary.protocol.errors import IntegrityError

DIRECTORY_NAME = "history-1"
"""The number is the format version."""
VERSIONS_PER_SEGMENT = 256
_RESERVED_MODEL_COUNT = 4
"""Free space, in model sizes, that is left for the checkpoint, the residual and the outbox."""

logger = logging.getLogger(__name__)


class ModelHistory:
    """Every call blocks, and comes from the task that changes `model`. None fails: the history only saves downloads."""

    def __init__(self, directory: Path, model: LocalModel, version_count: int) -> None:
        self._directory = directory
        self._model = model
        self._version_count = version_count
        self._segment_starts = set(self._list_versions("model"))
        self.needs_deletion = False

    def _get_path(self, version: int, kind: str) -> Path:
        return self._directory / f"{version}.{kind}"

    def _list_versions(self, kind: str) -> list[int]:
        return [int(path.stem) for path in self._directory.glob(f"*.{kind}") if path.stem.isdecimal()]

    def _find_segment(self, version: int) -> int | None:
        """Return the start of the segment that holds `version`."""
        start = max((start for start in self._segment_starts if start <= version), default=None)
        return start if start == version or self._get_path(version, "delta").exists() else None

    def record_version(self, version: int, delta: bytes | None) -> None:
        """The model has reached `version`, through `delta` or, with None, by other means."""
        try:
            self._directory.mkdir(exist_ok=True)
            start = self._find_segment(version - 1)
            if shutil.disk_usage(self._directory).free < _RESERVED_MODEL_COUNT * self._model.values.nbytes:
                self.needs_deletion |= version % VERSIONS_PER_SEGMENT == 0
            elif delta is not None and start is not None and version - start < VERSIONS_PER_SEGMENT:
                self._get_path(version, "delta").write_bytes(delta)
            else:
                self._get_path(version, "model").write_bytes(self._model.values.data)
                self._segment_starts.add(version)
                self.needs_deletion = True
        except OSError as error:
            logger.warning("cannot add version %d to the model history: %s", version, error)

    def restore_version(self, position: Position, rollback: Rollback) -> None:
        """Move the model to `position`, the version that `rollback` created, if the history holds its parameters."""
        if (start := self._find_segment(rollback.version)) is None:
            return
        model = self._model
        try:
            with model.lock, self._get_path(start, "model").open("rb") as file:
                model.position = model.recent_deltas = None
                file.readinto(model.values.data)
                for version in range(start + 1, rollback.version + 1):
                    apply_delta(model.layout, model.values, self._get_path(version, "delta").read_bytes())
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
