"""Keeps the versions that an evaluation needs out of memory. A file is the raw flat model."""

import os
import tempfile
import weakref
from io import BufferedRandom, BufferedReader
from pathlib import Path
from typing import Self

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.protocol.errors import IntegrityError

MIN_RANGE_READ_FILE_SIZE = 2**25
"""A smaller file is read faster as a whole than by rows."""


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

    def read_ranges(self, starts: NDArray[np.intp], output: FloatArray) -> bool:
        """As in `RowReader`. Raise IntegrityError if the file is unreadable or too short."""
        descriptor, size = self._file.fileno(), output.nbytes // len(starts)
        try:
            if os.fstat(descriptor).st_size < MIN_RANGE_READ_FILE_SIZE:
                return False
            offsets, indices = np.unique(starts * output.itemsize, return_inverse=True)
            data = b"".join([os.pread(descriptor, size, offset) for offset in offsets.tolist()])
        except OSError as error:
            raise IntegrityError(f"cannot read model file {self._file.name}: {error}") from error
        if len(data) != size * len(offsets):
            raise IntegrityError(f"model file {self._file.name} ends before byte {offsets[-1] + size}")
        np.frombuffer(data, np.float32).reshape(len(offsets), -1).take(indices, 0, output.reshape(len(starts), -1))
        return True
