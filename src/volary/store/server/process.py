"""Initialization and life cycle of a replica process."""

import asyncio
import contextlib
import functools
import logging
import os
from collections.abc import AsyncIterator, Callable
from typing import NoReturn

from volary.concurrency import cancel_tasks
from volary.files import lock_directory
from volary.identity.genesis import read_genesis_directory
from volary.identity.signatures import Signer
from volary.identity.tls import create_server_context
from volary.limits import raise_descriptor_limit
from volary.protocol.errors import InputError
from volary.protocol.roster import Role
from volary.store.api.connections import Connections
from volary.store.api.listener import accept_connections
from volary.store.api.server import serve_application
from volary.store.config import StoreConfig
from volary.store.ledger.membership import EpochEndedError
from volary.store.metadata.sqlite import SQLITE_FILE_NAME
from volary.store.recovery.installation import check_can_serve, leave_ended_epoch
from volary.store.server.bootstrap import (
    check_chain,
    check_mount_point,
    check_saved_ledger,
    get_founding_record_path,
    save_founding_record,
)
from volary.store.server.endpoints import create_application
from volary.store.server.replica import Replica
from volary.store.server.tasks import ReplicaTasks
from volary.store.supervisor import initialize_member


def initialize_store(config: StoreConfig) -> bool:
    """Allow this replica to found a new store. Without it, an empty disk counts as a failure and is repaired.

    Return False, and allow nothing, if this replica of an etcd store was initialized before.
    """
    _check_role(config)
    read_genesis_directory(config.genesis_directory)
    with lock_directory(config.data_directory, "data_directory"):
        check_can_serve(config.data_directory)
        check_chain(config)
        if config.etcd is None:
            (config.data_directory / SQLITE_FILE_NAME).touch(mode=0o600)
        elif get_founding_record_path(config).exists():
            return False
        else:
            initialize_member(config)
            save_founding_record(config)
    return True


@contextlib.asynccontextmanager
async def serve_store(config: StoreConfig) -> AsyncIterator[Replica]:
    """Serve until the block ends. A failure of the replica cancels the block and is raised from it."""
    _check_role(config)
    check_can_serve(config.data_directory)
    if config.etcd is None and not (config.data_directory / SQLITE_FILE_NAME).exists():
        raise InputError(
            f"{config.data_directory} holds no store: restore it, or run `volary store init` for a new one"
        )
    if config.etcd is not None:
        check_mount_point(config)
    raise_descriptor_limit()
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(lock_directory(config.data_directory, "data_directory"))
        check_can_serve(config.data_directory)
        check_saved_ledger(config)
        leave_ended_epoch(config.data_directory)
        replica = Replica(config)
        stack.push_async_callback(replica.close)
        context = create_server_context(config.credentials)
        connections = Connections(
            context,
            replica.membership,
            config.upload_bytes_per_second,
            lambda: replica.publisher.is_ready and not replica.is_slow(),
        )
        accept = functools.partial(accept_connections, host=config.listen_host, port=config.listen_port)
        server = serve_application(create_application(replica), connections, accept)
        await stack.enter_async_context(server)
        await stack.enter_async_context(_run_in_background(replica))
        yield replica


async def run_store(config: StoreConfig, on_start: Callable[[Replica], None]) -> NoReturn:
    """Serve until cancelled. After a restore in which this replica took no part, join the new epoch."""
    while True:
        try:
            async with serve_store(config) as replica:
                on_start(replica)
                await asyncio.Event().wait()
        except EpochEndedError:
            logging.getLogger(__name__).warning("a restore has ended this replica's epoch; its data is retired")


def lock_stopped_replica(config: StoreConfig) -> contextlib.AbstractContextManager[None]:
    _check_role(config)
    if (path := config.data_directory).exists() and (owner_id := path.stat().st_uid) != os.geteuid():
        # The replica could not read the files that another user creates.
        raise InputError(
            f"{path} belongs to user ID {owner_id}; run this command as that user, with `runuser -u USER --`"
        )
    return lock_directory(config.data_directory, "data_directory")


def _check_role(config: StoreConfig) -> None:
    if (role := Signer(config.credentials).identity.role) is not Role.REPLICA:
        raise InputError(f"credentials.certificate has role {role}, a store needs role {Role.REPLICA}")


@contextlib.asynccontextmanager
async def _run_in_background(replica: Replica) -> AsyncIterator[None]:
    try:
        async with asyncio.TaskGroup() as group:
            task = group.create_task(ReplicaTasks(replica).run())
            yield
            await cancel_tasks([task])
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None
