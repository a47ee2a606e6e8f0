"""Keeps the versions that an evaluation needs out of memory. A file is the raw flat model."""

import os
import tempfile
import weakref
from collections.abc import Sequence
from io import BufferedRandom, BufferedReader
from pathlib import Path
from typing import Self

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.evaluation.versions import ModelVersion
from volary.files import create_directory, list_files, write_file_atomically
from volary.protocol.errors import IntegrityError


class ModelFile:
    """Owns `file`, which is closed with the last reference to this object."""

    def __init__(self, file: BufferedRandom | BufferedReader) -> None:
        self._file = file
        weakref.finalize(self, file.close)

    @classmethod
    def create_temporary(cls, directory: Path, values: FloatArray) -> Self:
        """The file has no name, so a crash leaves nothing in `directory`."""
        model_file = cls(file := tempfile.TemporaryFile(dir=directory))  # noqa: SIM115
        file.write(values.data)
        file.flush()
        return model_file

    def read_into(self, target: FloatArray, offset: int) -> None:
        """Raise IntegrityError if the file is unreadable or too short."""
        try:
            byte_count = os.preadv(self._file.fileno(), [target.reshape(-1).data], offset * target.itemsize)
        except OSError as error:
            raise IntegrityError(f"cannot read model file {self._file.name}: {error}") from error
        if byte_count != target.nbytes:
            raise IntegrityError(f"read {byte_count} bytes of model file {self._file.name}, expected {target.nbytes}")


class ReferenceFiles:
    """Versions that outlast a restart: by default, the trigger probe's references."""

    def __init__(self, state_directory: Path, layout: Layout, name: str = "references.1") -> None:
        self._directory = state_directory / name
        self._value_count = layout.size

    def open_references(self) -> list[ModelVersion]:
        paths = [path for path in list_files(self._directory, "*") if path.name.isdecimal()]
        versions = sorted(int(path.name) for path in paths if path.stat().st_size == 4 * self._value_count)
        return [ModelVersion(version, ModelFile((self._directory / str(version)).open("rb"))) for version in versions]

    def save_references(self, references: Sequence[ModelVersion]) -> None:
        create_directory(self._directory)
        references_by_path = {self._directory / str(reference.version): reference for reference in references}
        existing_paths = set(self._directory.iterdir())
        for path in existing_paths - references_by_path.keys():
            path.unlink()
        values = np.empty(self._value_count, np.float32)
        for path in references_by_path.keys() - existing_paths:
            references_by_path[path].read_into(values, 0)
            write_file_atomically(path, values.data.cast("B"))
