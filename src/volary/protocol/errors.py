"""Reason codes and exception types. Reason codes are part of the wire format and never change meaning."""

from enum import StrEnum


class Reason(StrEnum):
    """Why the store refused a request."""

    CERTIFICATE_REQUIRED = "certificate_required"
    NOT_A_MEMBER = "not_a_member"
    ROLE_FORBIDDEN = "role_forbidden"
    BAD_REQUEST = "bad_request"
    NOT_FOUND = "not_found"
    NOT_RETAINED = "not_retained"
    ID_MISMATCH = "id_mismatch"
    PAYLOAD_MALFORMED = "payload_malformed"
    PAYLOAD_TOO_LARGE = "payload_too_large"
    PAYLOAD_NOT_FINITE = "payload_not_finite"
    LAYOUT_MISMATCH = "layout_mismatch"
    FUTURE_BASE = "future_base"
    TOO_STALE = "too_stale"
    SEQUENCE_MISMATCH = "sequence_mismatch"
    UPDATE_PENDING = "update_pending"
    OFFSET_MISMATCH = "offset_mismatch"
    UPLOAD_INTERRUPTED = "upload_interrupted"
    RATE_LIMITED = "rate_limited"
    ROSTER_CONFLICT = "roster_conflict"
    REPORT_CONFLICT = "report_conflict"
    ROSTER_INVALID = "roster_invalid"
    SIGNATURE_INVALID = "signature_invalid"
    DISK_FULL = "disk_full"
    UNAVAILABLE = "unavailable"
    HALTED = "halted"


TRANSIENT_REASONS = frozenset(
    {Reason.UPLOAD_INTERRUPTED, Reason.RATE_LIMITED, Reason.DISK_FULL, Reason.UNAVAILABLE, Reason.HALTED}
)
"""After these the result is unknown: the caller repeats the same request, at any replica."""


class VolaryError(Exception):
    """Base class of every error that the command line reports without a traceback."""


class InputError(VolaryError):
    """The caller's configuration, file or argument is invalid."""


class IntegrityError(VolaryError):
    """Bytes from a peer or from disk fail a hash, signature, format or chain check."""


class UnavailableError(VolaryError):
    """A remote call failed or timed out. A write may still take effect later."""


class RefusalError(VolaryError):
    """The store refused a request. `expected` is the sequence number (the last one) or upload offset that it holds."""

    def __init__(self, reason: Reason, message: str, expected: int | None = None) -> None:
        super().__init__(reason, message, expected)
        self.reason = reason
        self.message = message
        self.expected = expected

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"
