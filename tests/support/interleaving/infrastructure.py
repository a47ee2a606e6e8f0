"""In-memory stand-ins for etcd, the blob directory, the network between replicas, signatures and the step process."""

import asyncio
import dataclasses
import functools
import itertools

import msgspec

from tests.support.interleaving.loop import resolve_future
from volary.aggregator.worker import compute_version
from volary.identity.certificates import Identity
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Seal
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.roster import Signed
from volary.store.commit.step_process import StepResponse
from volary.store.ledger.view import KEY_PREFIX
from volary.store.metadata.batches import check_batch
from volary.store.metadata.interface import Entry, ReadResult, RevisionEquals

CERTIFICATE = b"certificate"


class Network:
    """A call takes effect after one delay and returns after another. One that times out may take effect later."""

    def __init__(self, loop, rng, counts):
        self.timeout_probability = 0.0
        self._loop = loop
        self._rng = rng
        self._counts = counts

    def call_remote(self, operation, timeout_result=None, is_slow=False):
        loop, future = self._loop, self._loop.create_future()
        delay = self._rng.expovariate(5) if is_slow else loop.draw_delay()
        if self._rng.random() < (0.6 if is_slow else self.timeout_probability):
            self._counts["timeout"] += 1
            result = UnavailableError("timeout") if timeout_result is None else timeout_result
            loop.call_later(delay * self._rng.random(), resolve_future, future, result)
            if self._rng.random() < 0.8:
                loop.call_later(delay + self._rng.expovariate(5), operation, future)
        else:
            loop.call_later(
                delay, lambda: loop.call_later(loop.draw_delay(), resolve_future, future, operation(future))
            )
        return future


def get_key_name(key):
    return key.removeprefix(KEY_PREFIX).partition("/")[0]


def classify_transaction(transaction):
    key, value = transaction.puts[0]
    if (name := get_key_name(key)) == "head" and "roster" in (get_key_name(key) for key, _ in transaction.puts):
        return "create"
    if name == "seal":
        seal = decode_object(value[8:], Seal)
        if seal.rollback:
            return "rollback"
        is_new = any(get_key_name(item.key) == "roster" for item in transaction.comparisons)
        return "amend" if seal.unavailable_ids or seal.deferred_ids or not is_new else "seal"
    return {"inbox": "submit", "head": "commit"}.get(name, name)


class ScheduledMetadataStore:
    """`removed_comparison`, a (transaction type, key name) pair, is not evaluated."""

    def __init__(self, network, rng, checker, counts, removed_comparison):
        self.stale_read_probability = 0.0
        self.slow_transaction_type = None
        self.comparisons = set()
        self.decisive_comparisons = set()
        """Those that alone failed a transaction. Removing any other cannot change this schedule."""
        self._network = network
        self._rng = rng
        self._checker = checker
        self._counts = counts
        self._removed_comparison = removed_comparison
        self._revisions = [{}, {}]

    async def transact(self, transactions):
        check_batch(transactions)
        is_slow = classify_transaction(transactions[0]) == self.slow_transaction_type and self._rng.random() < 0.8
        return await self._network.call_remote(functools.partial(self._apply_batch, transactions), is_slow=is_slow)

    async def read(self, prefixes, *, after_revision=0, barrier=False):
        return await self._network.call_remote(lambda _: self._read_entries(after_revision, barrier))

    read_locally = read

    def _read_entries(self, after_revision, barrier):
        revision = len(self._revisions) - 1
        if not barrier and self._rng.random() < self.stale_read_probability:
            self._counts["stale_read"] += 1
            revision = self._rng.randint(max(1, revision - 6), revision)
        entries = [entry for _, entry in sorted(self._revisions[revision].items()) if entry.revision > after_revision]
        return ReadResult(revision, entries)

    def _apply_batch(self, transactions, response):
        revision, entries, results = len(self._revisions), dict(self._revisions[-1]), []
        for transaction in transactions:
            kind = classify_transaction(transaction)
            values = {
                (kind, get_key_name(item.key)): self._evaluate_comparison(item) for item in transaction.comparisons
            }
            failures = [name for name, holds in values.items() if not holds and name != self._removed_comparison]
            is_success = not failures
            self.comparisons.update(values)
            self.decisive_comparisons.update(failures if len(failures) == 1 else ())
            results.append(revision if is_success else None)
            self._counts[kind if is_success else "lost_comparison"] += 1
            if is_success:
                self._counts["late_transaction"] += response.done()
                entries.update({key: Entry(key, value, revision) for key, value in transaction.puts})
                self._checker.check_transaction(kind, transaction.puts, revision)
        if any(results):
            self._revisions.append(entries)
        return results

    def _evaluate_comparison(self, comparison):
        entry = self._revisions[-1].get(comparison.key)
        if isinstance(comparison, RevisionEquals):
            return (entry.revision if entry else 0) == comparison.revision
        if entry is None:
            return False
        return entry.value < comparison.value if comparison.operator == "<" else entry.value > comparison.value


class MemoryDisk:
    """Stands in for BlobDirectory and its PayloadLog. It survives a crash."""

    def __init__(self, on_payloads_deleted):
        self.blobs = {kind: {} for kind in BlobKind}
        self.payloads = self
        self._locations = {}
        self._offsets = itertools.count()
        self._on_payloads_deleted = on_payloads_deleted

    def write_blobs(self, blobs):
        for blob in blobs:
            self.blobs[blob.kind][blob.name] = bytes(blob.data)
            self._locations[blob.name] = next(self._offsets)

    def read_blob(self, kind, name):
        return self.blobs[kind].get(name)

    def is_absent(self, kind, name):
        return name not in self.blobs[kind]

    def list_names(self, kind):
        return set(self.blobs[kind])

    def select_missing(self, kind, names):
        return set(names) - self.blobs[kind].keys()

    def list_locations(self):
        return {name: self._locations[name] for name in self.blobs[BlobKind.UPDATE]}

    def delete_records(self, locations):
        self.delete_blobs(BlobKind.UPDATE, [name for name in locations if self._locations[name] == locations[name]])

    def delete_blobs(self, kind, names):
        if deleted_names := [name for name in names if self.blobs[kind].pop(name, None) is not None]:
            self._on_payloads_deleted(deleted_names)


class ScheduledPeers:
    """Reads and writes the other replicas' disks while those replicas are running."""

    def __init__(self, member_id, network, disks, is_running):
        self._peers = [peer for peer in disks if peer != member_id]
        self._network = network
        self._disks = disks
        self._is_running = is_running

    def list_peers(self):
        return self._peers

    def list_reachable_peers(self):
        return self._peers

    def push_blob(self, peer, blob):
        def store_blob(_):
            if self._is_running(peer):
                self._disks[peer].write_blobs([blob])
            return self._is_running(peer)

        return self._network.call_remote(store_blob, timeout_result=False)

    async def fetch_resource(self, peer, path, limits):
        *_, kind, name = path.split("/")

        def read_blob(_):
            return self._disks[peer].read_blob(kind, name) if self._is_running(peer) else UnavailableError("down")

        return await self._network.call_remote(read_blob)

    async def fetch_from_any(self, path, verify_body):
        return None


class Membership:
    """The set of replicas is constant in a schedule."""

    def __init__(self, replica_ids):
        self.replicas = replica_ids
        self.majority_size = len(replica_ids) // 2 + 1


class NullSignatures:
    """Signer and Verifier without cryptography."""

    identity = Identity("operator", "admin", "admin")

    def sign(self, value):
        return Signed(encode_object(value), CERTIFICATE, b"")

    def verify(self, signed, body_type, role):
        return decode_object(signed.body, body_type), self.identity

    def verify_quorum(self, signed, body_type, quorum):
        return decode_object(signed.body, body_type)


class InlineStepProcess:
    """Runs the real step. A `salt` changes its result, as faulty hardware would: the chain must still not fork."""

    def __init__(self, disk, results, salt):
        self._disk = disk
        self._results = results
        self._salt = salt

    async def run_step(self, buffer):
        missing_blobs = []

        async def read_blobs(kind, names):
            missing_blobs.extend((kind, name) for name in names if name not in self._disk.blobs[kind])
            return [self._disk.blobs[kind][name] for name in names]

        await asyncio.sleep(asyncio.get_running_loop().draw_delay())
        try:
            if buffer not in self._results:
                self._results[buffer] = await compute_version(buffer, read_blobs)
        except KeyError:
            if not missing_blobs:
                raise
            return StepResponse(missing_blobs=tuple(missing_blobs))
        return StepResponse(self._add_salt(self._results[buffer]))

    def _add_salt(self, result):
        if not self._salt:
            return result
        delta = result.delta + self._salt
        manifest = msgspec.structs.replace(decode_object(result.manifest, Manifest), delta_hash=compute_hash(delta))
        return dataclasses.replace(result, manifest=encode_object(manifest), delta=delta)
