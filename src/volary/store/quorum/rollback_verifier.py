"""Checks the `model_hash` in a rollback's seal, which the admin's approval does not cover."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from volary.codec.snapshot import describe_snapshot
from volary.protocol.chain import Seal, Snapshot
from volary.protocol.statements import ModelStatement
from volary.store.ledger.transactions import Ledger
from volary.store.quorum.certifier import MODEL_TIMEOUT_SECONDS, Certifier
from volary.store.retention.archive import Archive

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RollbackVerifier:
    ledger: Ledger
    archive: Archive
    certifier: Certifier
    describe_model: Callable[[Snapshot], ModelStatement]

    async def correct_model_hash(self, seal: Seal) -> bool:
        """Return whether `seal` had a false one. Raise unless this replica can rebuild the restored version.

        A quorum confirms the correction, since this replica's own snapshot may be the wrong one.
        """
        if not (rollback := seal.rollback):
            return False
        model = await self.archive.build_model(rollback.version)
        snapshot = await asyncio.to_thread(describe_snapshot, rollback.version, model)
        if snapshot.model_hash == rollback.model_hash:
            return False
        await self.certifier.certify(self.describe_model(snapshot), MODEL_TIMEOUT_SECONDS)
        logger.error("the ledger's rollback in version %d has a false model_hash", seal.version)
        await self.ledger.replace_rollback(seal, replace(rollback, model_hash=snapshot.model_hash))
        return True
