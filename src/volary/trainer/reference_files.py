"""The versions that an evaluation needs after a restart.

The file `VERSION` is the raw flat model. An empty `VERSION.history` keeps that version in the model history instead.
"""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from volary.codec.layout import Layout
from volary.evaluation.versions import ModelVersion
from volary.files import create_directory, list_files, open_file_atomically, write_file_atomically
from volary.trainer import model_history
from volary.trainer.model_files import ModelFile
from volary.trainer.model_history import HistoryReader, HistoryValues

_HISTORY_SUFFIX = ".history"
_CHUNK_LENGTH = 2**20


class ReferenceFiles:
    """By default, the trigger probe's references."""

    def __init__(self, state_directory: Path, layout: Layout, name: str = "references.1") -> None:
        self._directory = state_directory / name
        self._history = HistoryReader(state_directory / model_history.DIRECTORY_NAME)
        self._layout = layout

    def list_history_versions(self) -> list[int]:
        return [int(path.stem) for path in list_files(self._directory, "*" + _HISTORY_SUFFIX) if path.stem.isdecimal()]

    def open_references(self) -> list[ModelVersion]:
        references = {
            version: ModelVersion(version, HistoryValues(self._history, self._layout, version))
            for version in filter(self._history.has_version, self.list_history_versions())
        }
        for path in list_files(self._directory, "*"):
            if path.name.isdecimal() and path.stat().st_size == 4 * self._layout.size:
                references[int(path.name)] = ModelVersion(int(path.name), ModelFile(path.open("rb")))
        return [references[version] for version in sorted(references)]

    def save_references(self, references: Sequence[ModelVersion]) -> None:
        create_directory(self._directory)
        references_by_path = {self._get_path(reference): reference for reference in references}
        existing_paths = set(self._directory.iterdir())
        for path in existing_paths - references_by_path.keys():
            path.unlink()
        for path in references_by_path.keys() - existing_paths:
            if isinstance((reference := references_by_path[path]).values, HistoryValues):
                self._history.sync_version(reference.version)
                write_file_atomically(path, b"")
            else:
                self._write_values(reference, path)
                if isinstance(reference.values, ModelFile):
                    reference.values.replace_file(path)

    def _write_values(self, reference: ModelVersion, path: Path) -> None:
        with open_file_atomically(path) as file:
            for start in range(0, self._layout.size, _CHUNK_LENGTH):
                reference.read_into(chunk := np.empty(min(_CHUNK_LENGTH, self._layout.size - start), np.float32), start)
                file.write(chunk.data)

    def _get_path(self, reference: ModelVersion) -> Path:
        suffix = _HISTORY_SUFFIX if isinstance(reference.values, HistoryValues) else ""
        return self._directory / f"{reference.version}{suffix}"
