"""Keeps the versions that an evaluation needs out of memory. A file is the raw flat model."""

import os
import tempfile
import weakref
from io import BufferedRandom, BufferedReader
from pathlib import Path
from typing import Self

from volary.codec.layout import FloatArray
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

    def replace_file(self, path: Path) -> None:
        """Read `path` from now on, which has the same content. Another thread may be reading."""
        with path.open("rb") as file:
            os.dup2(file.fileno(), self._file.fileno(), inheritable=False)

    def read_into(self, target: FloatArray, offset: int) -> None:
        """Raise IntegrityError if the file is unreadable or too short."""
        try:
            byte_count = os.preadv(self._file.fileno(), [target.reshape(-1).data], offset * target.itemsize)
        except OSError as error:
            raise IntegrityError(f"cannot read model file {self._file.name}: {error}") from error
        if byte_count != target.nbytes:
            raise IntegrityError(f"read {byte_count} bytes of model file {self._file.name}, expected {target.nbytes}")
