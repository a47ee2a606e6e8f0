"""Turns one running replica into one that lies. It holds only its own key."""

from msgspec.structs import replace

from volary.protocol.encoding import encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.roster import Signature
from volary.protocol.statements import StepStatement
from volary.store.ledger.view import HEAD_KEY, INBOX_PREFIX, SEAL_KEY, InboxValue, encode_versioned
from volary.store.metadata.interface import Transaction
from volary.store.quorum.verdicts import Answers


class FaultyReplica:
    """It signs every statement. If the honest replicas refuse one, it fills the certificate with its own signatures.

    It signs no step alone, unless `forges_commits`: its own turn to commit would otherwise stop the store whenever an
    honest signer is late.

    `refusals` holds each statement that they refused. Tests add the lie itself with `replace_method`.
    """

    def __init__(self, replica, monkeypatch, forges_commits=False):
        self.replica = replica
        self.refusals = []
        self._monkeypatch = monkeypatch
        certify = replica.certifier.certify

        async def sign_everything(bodies):
            return Answers(replica.signer.certificate, list(map(replica.signer.sign_body, bodies)))

        async def certify_or_sign_alone(statement, timeout=None, quorum=None):
            if isinstance(statement, StepStatement) and not forges_commits:
                return await certify(statement, quorum=quorum)
            try:
                return await certify(statement, 1.0, quorum)
            except UnavailableError:
                self.refusals.append(statement)
                return self.sign_alone(statement)

        self.replace_method("confirmations.answer_statements", sign_everything)
        self.replace_method("certifier.certify", certify_or_sign_alone)

    def replace_method(self, path, function):
        part, name = path.split(".")
        self._monkeypatch.setattr(getattr(self.replica, part), name, function)

    def sign_alone(self, statement):
        signer = self.replica.signer
        signed = signer.sign(statement)
        signatures = tuple(Signature(signer.certificate, signer.sign_body(signed.body)) for _ in range(2))
        return replace(signed, cosignatures=signatures)

    async def write_ledger(self, *, head=None, seal=None, updates=()):
        """Write through its own etcd member, without any comparison. `updates` are pairs of an ID and a header."""
        puts = [(key, encode_versioned(value)) for key, value in ((HEAD_KEY, head), (SEAL_KEY, seal)) if value]
        for update_id, header in updates:
            value = InboxValue(update_id, header.sequence, header.base_version, header)
            puts.append((INBOX_PREFIX + header.trainer, encode_object(value)))
        await self.replica.supervisor.metadata.transact([Transaction([], puts)])
