"""The disaster procedure on a `Cluster`."""

import asyncio
import secrets
import shutil
from datetime import timedelta

from msgspec.structs import replace

from tests.support.cluster import wait_until
from volary.identity import certificates
from volary.operations.restore import RestoreRequest, sign_restore
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import VersionRecord
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.statements import StepStatement
from volary.store.ledger.view import HEAD_KEY, encode_versioned
from volary.store.metadata.interface import Entry, ReadResult
from volary.store.recovery.backup import open_backup, read_description, write_backup
from volary.store.recovery.epoch_directory import write_blob
from volary.store.recovery.installation import install_epoch, prepare_restore
from volary.store.recovery.ledger_copy import write_ledger_copy


def create_path(cluster, prefix):
    return cluster.directory / f"{prefix}-{secrets.token_hex(4)}"


async def create_backup(cluster, index=0):
    await asyncio.to_thread(write_backup, cluster.configs[index].data_directory, path := create_path(cluster, "backup"))
    return path


async def stop_replicas(cluster):
    await asyncio.gather(*map(cluster.stop_replica, list(cluster.replicas)))


async def lose_disks(cluster, *indices):
    """Stop every replica, and erase those at `indices`, by default all."""
    await stop_replicas(cluster)
    for index in indices or range(len(cluster.configs)):
        shutil.rmtree(cluster.configs[index].data_directory, ignore_errors=True)


def prepare_replicas(cluster, indices):
    paths = [create_path(cluster, "prepared") for _ in indices]
    for index, path in zip(indices, paths, strict=True):
        cluster.configs[index].data_directory.mkdir(parents=True, exist_ok=True)
        prepare_restore(cluster.configs[index], path)
    return paths


def sign_epoch(cluster, sources, admin_id=None, **options):
    """Return the epoch's directory and the report."""
    credentials, path = cluster.consortium.credentials[admin_id or cluster.admin_id], create_path(cluster, "epoch")
    return path, sign_restore(credentials, "", RestoreRequest(sources, path, **options))


async def restore_store(cluster, *sources, indices=None, **options):
    """Stop all replicas, restore those at `indices` from their disks and `sources`, and return the report."""
    indices = range(len(cluster.configs)) if indices is None else indices

    def run_procedure():
        path, report = sign_epoch(cluster, [*prepare_replicas(cluster, indices), *sources], **options)
        for index in indices:
            install_epoch(cluster.configs[index], path)
        return report

    await stop_replicas(cluster)
    report = await asyncio.to_thread(run_procedure)
    await cluster.start_replicas(*indices)
    return report


def forge_version(cluster, directory):
    """Append a version to the data in `directory`, as one replica can. Return its number."""
    history = open_backup(directory)
    parent, ledger = history.read_manifest(history.head_version), history.ledger
    seal = replace(parent.seal, version=parent.version + 1)
    record = encode_object(VersionRecord())
    manifest = replace(
        parent, version=seal.version, parent=ledger.head.hash, record_hash=compute_hash(record), seal=seal
    )
    for data in (record, encode_object(manifest)):
        write_blob(directory, BlobKind.CHAIN, data)
    head = replace(ledger.head, version=seal.version, hash=compute_hash(encode_object(manifest)))
    statement = cluster.replicas[0].signer.sign(StepStatement(0, head.version, head.hash))
    head = replace(head, certificate=replace(head.certificate, statement=statement))
    content = ledger.get_content()
    entries = [
        Entry(HEAD_KEY, encode_versioned(head), item.revision) if item.key == HEAD_KEY else item
        for item in content.entries
    ]
    write_ledger_copy(directory / "ledger", ReadResult(content.revision, entries))
    description = read_description(directory)
    description.file_hashes["ledger"] = compute_hash((directory / "ledger").read_bytes())
    description.checksum = description.compute_checksum()
    (directory / "backup").write_bytes(encode_object(description))
    return head.version


async def revert_disk(cluster, action, index=0):
    """Run the coroutine function `action`, then put back the files that the replica had before. Return its result."""
    directory, copy = cluster.configs[index].data_directory, create_path(cluster, "copy")
    await cluster.stop_replica(index)
    shutil.copytree(directory, copy)
    await cluster.start_replicas(index)
    result = await action()
    await cluster.stop_replica(index)
    shutil.rmtree(directory)
    copy.rename(directory)
    await cluster.start_replicas(index)
    return result


async def wait_until_ready(cluster):
    await wait_until(lambda: all(replica.get_health().state == "ready" for replica in cluster.replicas.values()))


async def wait_for_copies(cluster, version):
    await wait_until(lambda: all(replica.ledger.view.head.version >= version for replica in cluster.replicas.values()))
    for replica in cluster.replicas.values():
        await replica.chain.catch_up()
        await replica.archive.repair_deltas()


def shift_issue_time(monkeypatch, offset_seconds):
    """A certificate's issue time has whole seconds, so it does not order those of a fast test."""
    allowance = certificates._CLOCK_SKEW_ALLOWANCE - timedelta(seconds=offset_seconds)
    monkeypatch.setattr(certificates, "_CLOCK_SKEW_ALLOWANCE", allowance)
