"""Collects a quorum's signatures on a statement. Concurrent statements of one type share a request to each signer.

Invariant: every signature in a returned certificate is verified, so a faulty signer cannot make it invalid.
"""

import asyncio
import contextlib
import functools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import TypeVar

from volary.client.transport import StallError
from volary.concurrency import REQUEST_STAGGER_SECONDS, RETRYABLE_ERRORS, Batcher, cancel_tasks, retrieve_exception
from volary.identity.signatures import Signer, Verifier
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import Acknowledgement, HeadStatement
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Signature, Signed
from volary.protocol.statements import ModelStatement, OutcomeStatement
from volary.retry import Backoff, retry_operation
from volary.store.ledger.membership import Membership
from volary.store.ledger.transactions import Ledger
from volary.store.peers.calls import Peers
from volary.store.peers.limits import MESSAGE_LIMITS
from volary.store.quorum.confirmation import describe_state
from volary.store.quorum.signer_preference import PROBE_INTERVAL, SignerPreference
from volary.store.quorum.verdicts import MAX_BATCH_SIZE, STATEMENTS_PATH, Answers, Statement, Verdict

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 10.0
"""For how long a signer may answer `PENDING`."""
MODEL_TIMEOUT_SECONDS = 60.0
"""The same for a `ModelStatement`, for which a signer may have to rebuild the version."""

_REQUEST_CONCURRENCY = 2
"""Per signer and type of statement."""
_MAX_QUEUED_COUNT = 8 * MAX_BATCH_SIZE
"""Likewise. A statement stays queued for a slow signer after the others have completed its quorum."""
_MAX_RETRY_DELAY_SECONDS = 0.2
_REFUTATION_TIMEOUT_SECONDS = 1.5
_CACHED_CERTIFICATE_COUNT = 64


class _FreshHead:
    """Names the queue of the heads with a nonce. They wait for the ledger's quorum, which a new head need not."""


class RefutedError(UnavailableError):
    """No quorum signed, and a signer's state contradicts the statement, which may have become outdated."""


async def retry_if_refuted(certify_current_state: Callable[[], Awaitable[T]]) -> T:
    """Repeat an operation that reads the state and then certifies it, since a write may land in between."""
    with contextlib.suppress(RefutedError):  # Under load, the first attempt alone can outlast the timeout.
        return await certify_current_state()
    return await retry_operation(
        certify_current_state,
        _REFUTATION_TIMEOUT_SECONDS,
        is_retryable=lambda error: isinstance(error, RefutedError),
        max_delay=_MAX_RETRY_DELAY_SECONDS,
    )


class Certifier:
    def __init__(
        self,
        signer: Signer,
        verifier: Verifier,
        membership: Membership,
        peers: Peers,
        answer_locally: Callable[[Sequence[bytes]], Awaitable[Answers]],
    ) -> None:
        self._member_id = signer.identity.member_id
        self._chain_id = signer.chain_id
        self._verifier = verifier
        self._membership = membership
        self._peers = peers
        self._answer_locally = answer_locally
        self._queues: dict[tuple[str, type], Batcher[bytes, Signature | Verdict]] = {}
        self._preferences: defaultdict[type, SignerPreference] = defaultdict(lambda: SignerPreference(0.0))
        self._preferences |= {name: SignerPreference(PROBE_INTERVAL) for name in (Acknowledgement, OutcomeStatement)}
        self._cache: dict[tuple[str, bytes], asyncio.Task[Signed]] = {}
        self._running_tasks: set[asyncio.Task[Signed]] = set()

    async def close(self) -> None:
        await cancel_tasks(self._running_tasks)
        for queue in self._queues.values():
            await queue.close()

    async def certify(
        self, statement: Statement, timeout: float = DEFAULT_TIMEOUT_SECONDS, quorum: Quorum | None = None
    ) -> Signed:
        """Return `statement` with the signatures of `quorum`, by default the roster's, or raise UnavailableError."""
        return await self._collect_signatures(statement, quorum or self._membership.quorum, timeout)

    async def certify_state(self, ledger: Ledger, nonce: str) -> Signed:
        """Certify the ledger's current state. Each signer reads it through its own etcd member."""

        async def certify_current_state() -> Signed:
            return await self.certify(describe_state(await ledger.refresh(barrier=False), nonce))

        return await retry_if_refuted(certify_current_state)

    async def certify_once(self, statement: Statement, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> Signed:
        """Like `certify`, for a statement that stays true. Callers share the work, which outlives a cancelled one."""
        return await asyncio.shield(self.start_certification(statement, timeout))

    def start_certification(
        self, statement: Statement, timeout: float = DEFAULT_TIMEOUT_SECONDS
    ) -> asyncio.Task[Signed]:
        """Return the task that the calls of `certify_once` share."""
        key = (self._membership.hash, encode_object(statement))
        task = self._cache.pop(key, None)
        if task is None or (task.done() and (task.cancelled() or task.exception())):
            self._running_tasks.add(task := asyncio.create_task(self.certify(statement, timeout)))
            task.add_done_callback(self._running_tasks.discard)
            task.add_done_callback(retrieve_exception)
        self._cache[key] = task
        if len(self._cache) > _CACHED_CERTIFICATE_COUNT:
            del self._cache[next(iter(self._cache))]
        return task

    async def is_refuted(self, statement: ModelStatement) -> bool:
        """Return whether a reachable signer contradicts `statement`, and no quorum confirms it."""
        try:
            await self._collect_signatures(
                statement, self._membership.quorum, MODEL_TIMEOUT_SECONDS, waits_for_all=True
            )
        except UnavailableError as error:
            return isinstance(error, RefutedError)
        return False

    async def _collect_signatures(
        self, statement: Statement, quorum: Quorum, timeout: float, waits_for_all: bool = False
    ) -> Signed:
        """Unless `waits_for_all`, fail as soon as the outstanding answers cannot complete a quorum."""
        unsigned = Signed(encode_object(statement), b"", b"", self._chain_id)
        signatures: dict[str, Signature] = {}
        verdicts: dict[str, Verdict] = {}
        is_fresh_head = isinstance(statement, HeadStatement) and statement.nonce
        request = _FreshHead if is_fresh_head else type(statement), unsigned.body
        backoffs: defaultdict[str, Backoff] = defaultdict(lambda: Backoff(timeout, max_delay=_MAX_RETRY_DELAY_SECONDS))
        plan = self._preferences[type(statement)].plan_requests(self._select_signers(quorum), quorum.threshold)
        tasks = {self._ask_signer(member_id, *request): member_id for member_id in plan.first_ids}

        async def ask_again(member_id: str) -> Signature | Verdict:
            await backoffs[member_id].wait()
            return await self._ask_signer(member_id, *request)

        try:
            while tasks and (waits_for_all or len(signatures) + len(tasks) >= quorum.threshold):
                condition = asyncio.ALL_COMPLETED if plan.spare_ids else asyncio.FIRST_COMPLETED
                done, _ = await asyncio.wait(tasks, timeout=plan.get_timeout(), return_when=condition)
                for task in done:
                    member_id, answer = tasks.pop(task), task.result()
                    if answer is Verdict.PENDING and not backoffs[member_id].is_expired:
                        tasks[asyncio.create_task(ask_again(member_id))] = member_id
                    elif isinstance(answer, Verdict):
                        verdicts[member_id] = answer
                    elif self._verifier.find_quorum_signer(unsigned, answer, quorum) == member_id:
                        signatures[member_id] = answer
                    if len(signatures) == quorum.threshold:
                        self._preferences[type(statement)].record_certificate(plan, signatures.keys())
                        first, *others = signatures.values()
                        return Signed(unsigned.body, first.certificate, first.signature, self._chain_id, tuple(others))
                tasks |= {self._ask_signer(member_id, *request): member_id for member_id in plan.take_spare_ids()}
        finally:
            for task in tasks:
                task.cancel()
        details = ", ".join(f"{member_id}: {verdict.name.lower()}" for member_id, verdict in sorted(verdicts.items()))
        error_type = RefutedError if Verdict.REFUTED in verdicts.values() else UnavailableError
        raise error_type(f"fewer than {quorum.threshold} replicas signed the {type(statement).__name__} ({details})")

    def _select_signers(self, quorum: Quorum) -> Collection[str]:
        reachable_ids = quorum.fingerprints.keys() & {self._member_id, *self._peers.list_reachable_peers()}
        return reachable_ids if len(reachable_ids) >= quorum.threshold else quorum.fingerprints

    def _ask_signer(self, member_id: str, statement_type: type, body: bytes) -> asyncio.Future[Signature | Verdict]:
        # Each type has its own queue, so that a step or a model, which takes seconds, delays no acknowledgement.
        if (key := (member_id, statement_type)) not in self._queues:
            send_batch = functools.partial(self._send_batch, member_id)
            self._queues[key] = Batcher(
                send_batch,
                concurrency=_REQUEST_CONCURRENCY,
                max_batch_size=MAX_BATCH_SIZE,
                stagger_seconds=REQUEST_STAGGER_SECONDS,
            )
        if self._queues[key].queued_size >= _MAX_QUEUED_COUNT:
            return asyncio.create_task(asyncio.sleep(0, Verdict.UNKNOWN))
        return self._queues[key].enqueue(body)

    async def _send_batch(self, member_id: str, bodies: list[bytes]) -> list[Signature | Verdict]:
        try:
            if member_id == self._member_id:
                response = await self._answer_locally(bodies)
            else:
                data = await self._peers.fetch_resource(
                    member_id, STATEMENTS_PATH, MESSAGE_LIMITS, encode_object(bodies)
                )
                response = decode_object(data or b"", Answers)
        except (*RETRYABLE_ERRORS, IntegrityError) as error:
            # With exactly a majority left, no other signer can replace one that is only late.
            is_late = isinstance(error, StallError) and member_id in self._peers.list_reachable_peers()
            return [Verdict.PENDING if is_late else Verdict.UNKNOWN] * len(bodies)
        if len(response.answers) != len(bodies):
            return [Verdict.UNKNOWN] * len(bodies)
        return [
            answer if isinstance(answer, Verdict) else Signature(response.certificate, answer)
            for answer in response.answers
        ]
