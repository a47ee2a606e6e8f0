"""Names an expired certificate of the node or the authority. In TLS 1.3 the node would see only a closed connection."""

import logging
from datetime import UTC, datetime, timedelta

from volary.configuration import Credentials
from volary.identity.pem import load_certificate
from volary.protocol.errors import InputError

WARNING_PERIOD = timedelta(days=30)
_WARNING_INTERVAL = timedelta(days=1)
_REMEDY = "an admin runs `volary consortium extend` on it, and the node is restarted with the result"

logger = logging.getLogger(__name__)


class ExpiryMonitor:
    def __init__(self, credentials: Credentials, is_warning_due: bool = False) -> None:
        path = self._path = credentials.certificate
        self._authority_path = credentials.authority_certificate
        self._authority_expiry_time = load_certificate(self._authority_path).not_valid_after_utc
        self._expiry_time = load_certificate(path).not_valid_after_utc
        self._next_warning_time = datetime.now(UTC) + (timedelta(0) if is_warning_due else _WARNING_INTERVAL)

    @property
    def is_expired(self) -> bool:
        return datetime.now(UTC) >= self._expiry_time

    async def log_expiry(self) -> None:
        """Like `check_expiry`, for a replica, whose open connections outlast its certificate."""
        try:
            self.check_expiry()
        except InputError as error:
            logger.error("%s", error)

    def check_expiry(self) -> None:
        """Raise InputError once either certificate has expired. Warn once a day during the node's last 30 days."""
        if datetime.now(UTC) >= (authority_time := self._authority_expiry_time):
            raise InputError(
                f"{self._authority_path}: the authority's certificate expired on {authority_time:%Y-%m-%d}; "
                "create a new consortium from the output of `volary store backup` and `volary export --backup`"
            )
        if self.is_expired:
            raise InputError(f"{self._path}: the certificate expired on {self._expiry_time:%Y-%m-%d}; {_REMEDY}")
        if (now := datetime.now(UTC)) >= max(self._next_warning_time, self._expiry_time - WARNING_PERIOD):
            self._next_warning_time = now + _WARNING_INTERVAL
            logger.warning("%s: the certificate expires on %s; renew it", self._path, f"{self._expiry_time:%Y-%m-%d}")
