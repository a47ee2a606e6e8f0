"""A trainer's privacy policy, and the durable ledger of its budget. `privacy.budget` states the invariant."""

import logging

import msgspec

from volary.files import read_file_if_readable, write_file_atomically
from volary.privacy.budget import Claim, Ledger
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.privacy import PrivacyPolicy
from volary.trainer.shared import SharedState

logger = logging.getLogger(__name__)

LEDGER_FILE_NAME = "privacy.json"


class PrivacyRequiredError(InputError):
    """A privacy policy applies, and the work was not computed with `claim_budget`."""


class PrivacyBudget:
    """For the user's thread, while the trainer is open. No time before `now` can be claimed."""

    def __init__(self, configured_policy: PrivacyPolicy | None, shared: SharedState, now: float) -> None:
        self._configured_policy, self._shared, self._start_time = configured_policy, shared, now
        self._path = shared.directory.path / LEDGER_FILE_NAME
        self._ledger = self._load_ledger()
        self._known_sequence = self._ledger.last_sequence if self._ledger else 0
        self._is_started = False
        self.get_policy()

    @property
    def is_started(self) -> bool:
        """Whether this process trains with claims."""
        return self._is_started

    def get_policy(self) -> PrivacyPolicy | None:
        """Return the configuration's policy, else the roster's, else that of earlier claims."""
        roster = self._shared.client.roster
        required, spent = (roster and roster.privacy) or None, self._ledger.policy if self._ledger else None
        policy = self._configured_policy or required or spent
        if policy and required and not policy.is_as_strict_as(required):
            raise InputError(
                f"`privacy` has epsilon {policy.epsilon:g} and delta {policy.delta:g}, but the roster requires at most"
                f" {required.epsilon:g} and {required.delta:g}"
            )
        if policy and spent and not policy.can_replace(spent):
            raise InputError(
                f"the privacy policy would spend the budget of {self._path} again: set `privacy` to the policy in that"
                " file, or to one that differs only by a lower epsilon or delta"
            )
        return policy

    def skip_foreign_work(self, now: float) -> bool:
        """Return whether unsent work must be discarded: it is not private, or another process may have spent its time.

        An update that neither the ledger nor this process knows proves a restored or copied directory. Its clock may
        be as old, so the time of the head counts too.
        """
        shared, policy = self._shared, self.get_policy()
        if policy is None:
            raise InputError("no privacy policy applies: set `privacy` in the trainer's configuration")
        head, was_started, self._is_started = shared.head, self._is_started, True
        own_sequence = self._get_own_sequence() if was_started else 0
        is_foreign = head.response.last_sequence > max(self._known_sequence, own_sequence)
        self._known_sequence = head.response.last_sequence if is_foreign or not was_started else self._known_sequence
        ledger = msgspec.structs.replace(self._ledger or Ledger(policy), policy=policy).skip_time(self._start_time)
        if is_foreign:
            ledger = ledger.skip_time(max(now, head.manifest.seal.time if head.manifest.seal else now))
            if was_started:
                logger.warning("another process submits with this certificate, so this one forfeits its unsent steps")
        self._ledger = ledger
        return is_foreign or not was_started

    def claim_time(self, now: float, seconds: float | None) -> Claim | None:
        """Call it after `skip_foreign_work`. The claim is durable when it is returned."""
        assert self._ledger is not None
        ledger, claim = self._ledger.claim_time(now, seconds)
        if claim is not None:
            self._ledger = msgspec.structs.replace(ledger, last_sequence=self._get_own_sequence() + 1)
            try:
                write_file_atomically(self._path, msgspec.json.encode(self._ledger))
            except OSError as error:
                raise VolaryError(f"cannot save the privacy budget to {self._path}: {error}") from error
        return claim

    def _get_own_sequence(self) -> int:
        outbox = self._shared.outbox
        return max(outbox.header.sequence if outbox else 0, self._shared.last_sequence)

    def _load_ledger(self) -> Ledger | None:
        data = read_file_if_readable(self._path)
        try:
            return None if data is None else msgspec.json.decode(data, type=Ledger)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            logger.warning("ignoring the damaged file %s, which gives no budget back: %s", self._path, error)
            return None
