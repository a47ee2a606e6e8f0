"""A trainer's privacy policy, and the durable ledger of its budget. `privacy.budget` states the invariant."""

import contextlib
import fcntl
import logging
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec

from volary.files import read_file_if_readable, write_file_atomically
from volary.privacy.budget import Claim, Ledger
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.privacy import PrivacyPolicy
from volary.trainer.config import TrainerConfig
from volary.trainer.shared import SharedState

logger = logging.getLogger(__name__)

LEDGER_FILE_NAME = "privacy.json"
STANDBY_SECONDS = 120.0
"""A process claims nothing for this long after another's update. It exceeds the submit interval, so one of two live
copies stays idle, instead of both sending an update for the same time."""


class PrivacyRequiredError(InputError):
    """A privacy policy applies, and the work was not computed with `claim_budget`."""


def has_local_policy(config: TrainerConfig) -> bool:
    """Return whether a policy applies, whatever the roster says."""
    return config.privacy is not None or any(path.exists() for path in get_ledger_paths(config))


def get_ledger_paths(config: TrainerConfig) -> tuple[Path, ...]:
    """Return the ledger, and the paths of its copy for a successor model, which has another state directory.

    The copy is beside the key, or beside the state directory if the key's directory is read-only.
    """
    key_path = config.credentials.private_key
    copy_name = f"{key_path.stem}.{LEDGER_FILE_NAME}"
    return (
        config.state_directory / LEDGER_FILE_NAME,
        key_path.with_name(copy_name),
        config.state_directory.absolute().parent / f"{key_path.parent.resolve().name}@{copy_name}",
    )


class PrivacyBudget:
    """For the user's thread, while the trainer is open. No time before `now` can be claimed."""

    def __init__(
        self, config: TrainerConfig, shared: SharedState, now: float, fetch_store_time: Callable[[], float]
    ) -> None:
        self._configured_policy, self._key_path, self._shared = config.privacy, config.credentials.private_key, shared
        self._fetch_store_time = fetch_store_time
        self._path, *self._copy_paths = get_ledger_paths(config)
        self._ledger, self._source_path = _load_ledger(self._path), self._path
        """The path is the one that errors name."""
        for path in self._copy_paths:
            if (copy := _load_ledger(path)) is not None:
                self._ledger = (self._ledger or Ledger(copy.policy, has_spent_budget=False)).merge_copy(copy)
                self._source_path = path
        has_private_past = self._ledger is not None or shared.directory.read_private_payload_hash() is not None
        self._is_first_use = shared.is_directory_current and not has_private_past
        """If so, the trainer's own earlier updates have spent no budget."""
        self._known_sequence = self._ledger.last_sequence if self._ledger else 0
        self._known_conflict_count = 0
        self._time_settings = dict(self._ledger.time_settings) if self._ledger else {}
        self._is_started = self._has_claimed = self._is_clock_behind = self._has_copy_failed = False
        self._resources = contextlib.ExitStack()
        self._lock_time: float | None = None
        if self.get_policy() is not None:
            self._lock_key(now)

    def close(self) -> None:
        self._resources.close()

    @property
    def is_started(self) -> bool:
        """Whether this process trains with claims."""
        return self._is_started

    def get_policy(self) -> PrivacyPolicy | None:
        """Return the configuration's policy, else the roster's, else that of earlier claims."""
        roster = self._shared.client.roster
        required, spent = (roster and roster.privacy) or None, self._ledger.policy if self._ledger else None
        policy = self._configured_policy or required or spent
        if any(item and item.is_closed for item in (required, policy)):
            raise InputError("this model's privacy policy is closed, so it trains no more: start its successor instead")
        if policy and required and not policy.is_as_strict_as(required):
            raise InputError(
                f"`privacy` has epsilon {policy.epsilon:g} and delta {policy.delta:g}, but the roster requires at most"
                f" {required.epsilon:g} and {required.delta:g}"
            )
        if policy and self._ledger and self._ledger.has_spent_budget and not policy.can_replace(self._ledger.policy):
            raise InputError(
                f"the privacy policy would spend the budget of {self._source_path} again: set `privacy` to the policy"
                " in that file, or to one that differs only by a lower epsilon or delta"
            )
        return policy

    def pin_time_settings(self, settings: Mapping[str, str]) -> None:
        """The next claim saves them."""
        for name, value in settings.items():
            if (pinned_value := self._time_settings.get(name, value)) != value:
                raise InputError(
                    f"`{name}` is {value!r}, but {self._source_path} has {pinned_value!r}: records with other dates"
                    " would spend their privacy budget again, so restore that value"
                )
        self._time_settings |= settings

    def skip_foreign_work(self, now: float) -> bool:
        """Return whether unsent work must be discarded: it is not private, or another process may have spent its time.

        An update that neither the ledger nor this process knows proves a restored or copied directory. Its clock may
        be as old, so the time of the head counts too, as far as a majority of the replicas confirms it.
        """
        shared, policy = self._shared, self.get_policy()
        if policy is None:
            raise InputError("no privacy policy applies: set `privacy` in the trainer's configuration")
        ledger = msgspec.structs.replace(
            self._ledger or Ledger(policy, has_spent_budget=False), policy=policy
        ).skip_time(self._lock_key(now))
        head, was_started = shared.head, self._is_started
        sequence, conflict_count = head.response.last_sequence, shared.conflict_count
        if was_started:
            is_foreign = sequence != self._known_sequence and sequence > self._get_own_sequence()
            is_foreign |= self._has_claimed and conflict_count > self._known_conflict_count
        else:
            is_foreign = sequence > (self._get_own_sequence() if self._is_first_use else self._known_sequence)
        if is_foreign:
            end_time = now + was_started * STANDBY_SECONDS
            if head.manifest.seal and head.manifest.seal.time > end_time:  # It is one replica's word.
                end_time = max(end_time, min(head.manifest.seal.time, self._fetch_store_time()))
            if was_started and ledger.spent_time <= now:
                logger.error("another process submits with this certificate, so this one pauses until that one stops")
            ledger = ledger.skip_time(end_time)
        self._known_sequence, self._known_conflict_count = sequence, conflict_count
        self._is_started = shared.is_work_private = True
        self._ledger = ledger
        return is_foreign or not was_started

    def claim_time(self, now: float, seconds: float | None) -> Claim | None:
        """Call it after `skip_foreign_work`. The claim is durable when it is returned."""
        assert self._ledger is not None
        was_clock_behind, lag_seconds = self._is_clock_behind, self._ledger.spent_time - now
        self._is_clock_behind = lag_seconds > 2 * STANDBY_SECONDS
        if self._is_clock_behind and not was_clock_behind:
            logger.error("training pauses: the clock is %.0f s before the spent time of %s", lag_seconds, self._path)
        ledger, claim = self._ledger.claim_time(now, seconds)
        if claim is not None:
            self._has_claimed = True
            self._ledger = msgspec.structs.replace(
                ledger, last_sequence=self._get_own_sequence() + 1, time_settings=dict(self._time_settings)
            )
            try:
                write_file_atomically(self._path, msgspec.json.encode(self._ledger))
            except OSError as error:
                raise VolaryError(f"cannot save the privacy budget to {self._path}: {error}") from error
            self._save_copy()
        return claim

    def _save_copy(self) -> None:
        """The key's directory may be read-only, as a mounted secret is."""
        for path in self._copy_paths:
            try:
                write_file_atomically(path, msgspec.json.encode(self._ledger))
                return
            except OSError as error:
                if not self._has_copy_failed:
                    message = "cannot write %s, so copy %s to the state directory of a successor model yourself: %s"
                    logger.warning(message, path, self._path, error)
                self._has_copy_failed = True

    def _lock_key(self, now: float) -> float:
        """Return since when this process has the lock. Copied state directories and other models share the key file."""
        if self._lock_time is None:
            with contextlib.ExitStack() as stack:
                try:
                    file = stack.enter_context(self._key_path.open("rb"))
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    stack.callback(fcntl.flock, file, fcntl.LOCK_UN)  # A forked child has the descriptor too.
                except BlockingIOError as error:
                    raise InputError(
                        f"another private trainer uses {self._key_path}, and two would spend the privacy budget twice:"
                        " stop it first"
                    ) from error
                except OSError as error:  # NFS locks only files that are open for writing.
                    logger.warning("cannot lock %s against a second private trainer: %s", self._key_path, error)
                self._resources, self._lock_time = stack.pop_all(), now
        return self._lock_time

    def _get_own_sequence(self) -> int:
        outbox = self._shared.outbox
        return max(outbox.header.sequence if outbox else 0, self._shared.last_sequence)


def _load_ledger(path: Path) -> Ledger | None:
    data = read_file_if_readable(path)
    try:
        return None if data is None else msgspec.json.decode(data, type=Ledger)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        logger.warning("ignoring the damaged file %s, which gives no budget back: %s", path, error)
        return None
