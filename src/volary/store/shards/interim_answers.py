"""Answers that precede the final one in a response body, so that one request can report several events. No I/O.

Each is a zero byte, its size and a stored object. The final answer is a plain stored object, whose first byte is not 0.
"""

import struct
from collections.abc import Callable
from typing import Generic, TypeVar

from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError

T = TypeVar("T")

MAX_INTERIM_COUNT = 128
"""Per response."""

_HEADER = struct.Struct("<xI")


def encode_interim_answer(answer: object) -> bytes:
    data = encode_object(answer)
    return _HEADER.pack(len(data)) + data


class InterimReader(Generic[T]):
    def __init__(self, answer_type: type[T], on_answer: Callable[[T], None]) -> None:
        self._answer_type = answer_type
        self._on_answer = on_answer
        self._count = 0
        self.offset = 0
        """Of the first answer that `on_answer` has not received."""

    def read_answers(self, body: bytearray) -> None:
        """`body` is all that has arrived. Raise IntegrityError if an answer is invalid or exceeds MAX_INTERIM_COUNT."""
        while (start := self.offset + _HEADER.size) <= len(body) and body[self.offset] == 0:
            if (end := start + _HEADER.unpack_from(body, self.offset)[0]) > len(body):
                return
            if self._count == MAX_INTERIM_COUNT:
                raise IntegrityError(f"the response has over {MAX_INTERIM_COUNT} interim answers")
            self.offset, self._count = end, self._count + 1
            self._on_answer(decode_object(body[start:end], self._answer_type))
