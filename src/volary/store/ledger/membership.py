"""The newest roster that this replica knows. It is saved, since peers must be found before the ledger can be read."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from volary.files import list_files, write_file_atomically
from volary.identity.roster import parse_url
from volary.identity.signatures import Verifier
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import InputError, IntegrityError, VolaryError
from volary.protocol.placement import remove_fingerprints
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Member, Role, Signed, decode_roster
from volary.store.ledger.roster_files import load_roster, save_roster

ROSTER_NAME = "roster"
LATER_ROSTER_NAME = "later-roster"
"""Its existence means that the data directory belongs to an epoch that has ended."""
CANCELLED_NONCE_PREFIX = "cancelled-"


class EpochEndedError(VolaryError):
    """A restore has started a later epoch. The replica must start again, and then joins that one."""


class Membership:
    def __init__(self, path: Path, initial_roster: Signed, verifier: Verifier) -> None:
        self._path = path
        self.listeners: list[Callable[[], None]] = []
        self.denied_fingerprints = frozenset[str]()
        self._set_roster(load_roster(path, verifier) or encode_object(initial_roster))
        self._saved_data = self.data
        self._chain_id = initial_roster.chain_id
        self.announced_urls: dict[str, str] = {}
        """By member ID: unlisted replicas that called while this one did not serve, or was the only listed one."""
        self.earlier_callers: dict[str, tuple[str, int]] = {}
        """By member ID: the URL and the epoch of each unlisted replica of an earlier epoch that has called."""

    def record_earlier_caller(self, member_id: str, url: str, chain_id: str, epoch: int) -> None:
        if chain_id == self._chain_id and epoch < self.roster.epoch_number:
            with contextlib.suppress(InputError):
                parse_url(url)
                self.earlier_callers[member_id] = url, epoch

    def record_announcement(self, member_id: str, url: str, chain_id: str) -> None:
        if chain_id == self._chain_id:
            with contextlib.suppress(InputError):
                parse_url(url)
                self.announced_urls[member_id] = url

    def adopt_roster(self, data: bytes) -> None:
        if data != self.data:
            self._set_roster(data)
            for member_id in self.replicas:
                self.announced_urls.pop(member_id, None)
                self.earlier_callers.pop(member_id, None)
            for listener in self.listeners:
                listener()
        if data != self._saved_data:
            save_roster(self._path, data)
            self._saved_data = data

    def deny_certificates(self, fingerprints: frozenset[str]) -> None:
        """Treat these as unlisted, whatever the roster says."""
        if fingerprints != self.denied_fingerprints:
            self.denied_fingerprints = fingerprints
            self._select_storage_nodes()
            for listener in self.listeners:
                listener()

    def leave_epoch(self, later_data: bytes) -> NoReturn:
        """`later_data` is a roster of a later epoch, which the caller has verified.

        Raise IntegrityError if this replica has cancelled its part in that epoch, which therefore cannot start.
        """
        epoch = decode_roster(later_data).epoch
        cancelled_names = {path.name for path in list_files(self._path.parent, f"{CANCELLED_NONCE_PREFIX}*")}
        if epoch and any(CANCELLED_NONCE_PREFIX + nonce in cancelled_names for nonce in epoch.nonces.values()):
            raise IntegrityError(f"epoch {epoch.number} was cancelled at this replica")
        write_file_atomically(self._path.with_name(LATER_ROSTER_NAME), later_data)
        raise EpochEndedError(
            f"epoch {self.roster.epoch_number} has ended; run the replica again to join the current one"
        )

    def _set_roster(self, data: bytes) -> None:
        self.data: bytes = data
        self.hash = compute_hash(data)
        self.roster = decode_roster(data)
        self.replicas: dict[str, Member] = self.roster.select_members(Role.REPLICA)
        self.quorum = Quorum.from_roster(self.roster)
        self._select_storage_nodes()

    def _select_storage_nodes(self) -> None:
        nodes = self.roster.select_members(Role.STORAGE)
        self.storage_nodes: dict[str, Member] = remove_fingerprints(nodes, self.denied_fingerprints)
        self.denied_node_ids = frozenset(nodes.keys() - self.storage_nodes.keys())
        self.denied_storage_fingerprints = tuple(
            item for node in nodes.values() for item in node.fingerprints if item in self.denied_fingerprints
        )

    @property
    def majority_size(self) -> int:
        return self.quorum.threshold

    def has_certificate(self, member_id: str, role: Role, fingerprint: str) -> bool:
        member = self.roster.members.get(member_id)
        is_listed = member is not None and member.role is role and fingerprint in member.fingerprints
        return is_listed and fingerprint not in self.denied_fingerprints
