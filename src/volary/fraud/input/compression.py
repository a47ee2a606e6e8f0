"""Compressed files as byte streams. A file may hold several concatenated streams, and none is left out."""

import bz2
import io
import lzma
import os
from pathlib import Path
from typing import Any, BinaryIO, cast

import pyarrow as pa

CODECS = {".gz": "gzip", ".gzip": "gzip", ".bz2": "bz2", ".zst": "zstd", ".zstd": "zstd", ".lz4": "lz4", ".xz": "xz"}
_READ_SIZE = 64 << 10


def open_native_file(path: Path) -> pa.OSFile:
    """pyarrow accepts a name that is not UTF-8 only as bytes."""
    return pa.OSFile(os.fsencode(path))


def open_decompressed(path: Path) -> BinaryIO:
    """The suffix selects the codec. pyarrow lacks xz, and fails on an empty bz2 stream."""
    codec = CODECS.get(path.suffix.lower())
    if codec == "xz":
        return io.BufferedReader(_StreamReader(path, lzma.LZMADecompressor, padding=b"\0"))
    if codec == "bz2":
        return io.BufferedReader(_StreamReader(path, bz2.BZ2Decompressor, padding=b""))
    return cast(BinaryIO, pa.input_stream(open_native_file(path), codec))


class _StreamReader(io.RawIOBase):
    """`lzma.open` and `bz2.open` end without an error at a later stream that they cannot decode."""

    def __init__(
        self, path: Path, decompressor_type: type[lzma.LZMADecompressor | bz2.BZ2Decompressor], padding: bytes
    ) -> None:
        self._file = path.open("rb")
        self._decompressor = decompressor_type()
        self._padding = padding

    def readable(self) -> bool:
        return True

    def close(self) -> None:
        self._file.close()
        super().close()

    def readinto(self, buffer: Any) -> int:
        while True:
            data = b""
            if self._decompressor.eof:
                data = self._decompressor.unused_data
                while not (data := data.lstrip(self._padding)):
                    if not (data := self._file.read(_READ_SIZE)):
                        return 0
                self._decompressor = type(self._decompressor)()
            elif self._decompressor.needs_input and not (data := self._file.read(_READ_SIZE)):
                raise EOFError("the file ends within a compressed stream")
            if output := self._decompressor.decompress(data, len(buffer)):
                buffer[: len(output)] = output
                return len(output)
