"""Turns one member's log into a cluster of that member alone, after the loss of a majority.

Invariant: the member's own files are not changed until a copy of them has committed a write as the only voter, also
after a restart.
"""

import asyncio
import contextlib
import shutil
from pathlib import Path

from volary.concurrency import cancel_tasks
from volary.configuration import Credentials
from volary.protocol.errors import InputError, IntegrityError, UnavailableError
from volary.retry import retry_operation
from volary.store.config import EtcdConfig
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor import cluster_api
from volary.store.supervisor.binary import find_binary
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.messages import ListMembers
from volary.store.supervisor.process import build_command, build_options, create_socket_directory, run_process
from volary.store.supervisor.settings import SupervisorSettings
from volary.store.supervisor.wal import WriteAheadLog

_START_TIMEOUT = 60.0
_MAX_MISSING_ENTRY_COUNT = 10_000
"""A copy of a running member's files can have a database that is newer than its WAL."""
_SETTINGS = SupervisorSettings(heartbeat_seconds=0.02, election_timeout=0.2)
"""A single member needs no round trip to be elected."""


async def create_single_member_cluster(
    directory: MemberDirectory, config: EtcdConfig, credentials: Credentials
) -> None:
    """Raise InputError, and leave `directory` as it is, if etcd cannot run on its log."""
    binary = find_binary(config)
    candidate_path = directory.path / "candidate"
    options = build_options(config, credentials, _SETTINGS, candidate_path)
    try:
        applied_index = directory.read_applied_index()
        candidate = directory.copy_files(candidate_path)
        log = WriteAheadLog(candidate.wal_path)
        if (missing_count := applied_index - log.read_summary().position.last_index) > _MAX_MISSING_ENTRY_COUNT:
            raise IntegrityError(f"the database is {missing_count} entries ahead of the WAL")
        if missing_count > 0:
            log.append_empty_entries(applied_index)
            # After a snapshot, the other members copy the database instead of replaying the incomplete log.
            options["snapshot-count"] = 1
        log.append_own_promotion()
        log.commit_all_entries()
        with create_socket_directory(directory.path) as socket_directory:
            for is_forced in ("true", "false"):
                command = build_command(binary, options | {"force-new-cluster": is_forced})
                await _check_start(command, socket_directory, EtcdGateway(config.listen_client_url, credentials))
        directory.replace_files(candidate)
    except (UnavailableError, IntegrityError, OSError) as error:
        raise InputError(f"cannot create a cluster from {directory.path}; its files are kept: {error}") from error
    finally:
        shutil.rmtree(candidate_path, ignore_errors=True)


async def _check_start(command: list[str], socket_directory: Path, gateway: EtcdGateway) -> None:
    """Raise UnavailableError unless the etcd that `command` starts commits a write as the only member."""

    async def check_members() -> None:
        if len(members := await cluster_api.apply_operation(gateway, ListMembers())) != 1:
            raise UnavailableError(f"etcd has {len(members)} members, expected 1")

    async with contextlib.AsyncExitStack() as stack:
        process = await stack.enter_async_context(run_process(command, socket_directory))
        gateway.open()
        stack.push_async_callback(gateway.close)
        check_task = asyncio.create_task(retry_operation(check_members, _START_TIMEOUT, max_delay=0.1))
        tasks: list[asyncio.Task[object]] = [check_task, asyncio.create_task(process.wait_for_exit())]
        stack.push_async_callback(cancel_tasks, tasks)
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if not check_task.done():
            raise UnavailableError(f"etcd exited: {process.error_message}")
        check_task.result()
