"""The procedure that makes the next version's parameters those of an earlier version."""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from volary.codec.snapshot import describe_snapshot
from volary.evaluation.rollbacks import add_surviving_candidate
from volary.protocol.chain import Rollback
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import ReplicaHealth, RollbackRequest
from volary.store.chain.index import ChainIndex
from volary.store.commit.rule_adoption import require_rule_version
from volary.store.ledger.transactions import Ledger
from volary.store.retention.archive import Archive

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Rollbacks:
    ledger: Ledger
    chain: ChainIndex
    archive: Archive
    prepare_evaluation: Callable[[int], Awaitable[None]]
    """Commits `add_surviving_candidate` for the restored version."""
    list_health: Callable[[], Sequence[ReplicaHealth]]

    async def seal_rollback(self, request: RollbackRequest, admin_id: str) -> int:
        """Return the new version, which any replica then commits. A repeated request returns the same version."""
        await self.ledger.refresh()
        rollback, is_replicated, seed = None, False, secrets.token_bytes(32)
        while (version := self._find_result(request)) is None:
            self._check_request(request)
            rule_version = require_rule_version(self.ledger.view, self.list_health())
            plan, evaluation = self.archive.get_plan(), self.ledger.view.evaluation
            if rollback is None:
                rollback = await self._describe_rollback(request.version, admin_id)
            elif add_surviving_candidate(evaluation, request.version, plan.is_retained) != evaluation:
                await self.prepare_evaluation(request.version)
            elif not is_replicated:
                await self.archive.check_replicated(request.version)
                is_replicated = True
            elif await self.ledger.seal_rollback(rollback, seed, rule_version, time.time(), request.approval):
                logger.warning("sealed a rollback", extra={"restored_version": request.version, "admin": admin_id})
            else:
                is_replicated = False  # The check holds only for the view that the transaction compared.
        return version

    def _find_result(self, request: RollbackRequest) -> int | None:
        rollbacks = self.ledger.view.control.rollbacks.items()
        versions = [version for version, restored_version in rollbacks if restored_version == request.version]
        return min((version for version in versions if version > request.head_version), default=None)

    def _check_request(self, request: RollbackRequest) -> None:
        view = self.ledger.view
        view.check_writable()
        if request.head_version > view.head.version:
            message = f"head_version {request.head_version} is above the head, {view.head.version}"
            raise RefusalError(Reason.BAD_REQUEST, message)
        view.check_not_lost(request.version)
        self.archive.check_retained(request.version)
        if view.is_sealed and view.seal.version in view.control.rollbacks:
            raise UnavailableError("another rollback is in progress")

    async def _describe_rollback(self, version: int, admin_id: str) -> Rollback:
        await self.chain.catch_up()
        # The step needs the record, so a seal without it would block every later commit.
        manifest, _ = await self.chain.load_version(*self.chain.get_manifests(version, version))
        snapshot = await asyncio.to_thread(describe_snapshot, version, await self.archive.build_model(version))
        return Rollback(version, manifest.record_hash, snapshot.model_hash, admin_id)
