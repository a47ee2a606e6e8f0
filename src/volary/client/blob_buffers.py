"""The partial copies of one blob, from which a download resumes.

Invariant: each server writes only to its own buffer, so its false bytes cannot make another server's download fail.
"""


class BlobBuffers:
    def __init__(self, received: bytearray) -> None:
        """`received` holds an earlier call's bytes. It becomes the first server's buffer."""
        self._received = received
        self._buffers: dict[str, bytearray] = {}
        self._may_copy = True

    def get_size(self) -> int:
        return len(self._get_longest())

    def get_buffer(self, url: str) -> bytearray:
        """A new one starts with the longest copy, until some download has failed its hash."""
        if not self._buffers:
            self._buffers[url] = self._received
        buffer = self._buffers.setdefault(url, bytearray())
        if self._may_copy and len(longest := self._get_longest()) > len(buffer):
            buffer[:] = longest
        return buffer

    def discard_buffer(self, url: str) -> None:
        self._buffers[url].clear()
        self._may_copy = False

    def save_longest(self) -> None:
        """Leave the longest copy in `received`, for a later call."""
        if (longest := self._get_longest()) is not self._received:
            self._received[:] = longest

    def _get_longest(self) -> bytearray:
        return max((self._received, *self._buffers.values()), key=len)
