"""A replica's step driver in the current event loop, where patches of the timeouts and of the calls reach it."""

import asyncio

from volary.concurrency import cancel_tasks
from volary.protocol.encoding import decode_object, encode_object
from volary.store.commit.sharded_step import ShardedStep
from volary.store.commit.step_driver import DriverMessage, ReplicaMessage, StepDriver


def transmit_message(message, message_type):
    return decode_object(encode_object(message), message_type)


class InlineDriver:
    """Stands in for the `ChildProcess`."""

    has_exited = False

    def __init__(self, blob_directory, calls, copy_message=transmit_message):
        self._copy_message, self._messages = copy_message, asyncio.Queue()
        self._driver = StepDriver(blob_directory, 1, calls, self._messages.put_nowait)

    def post_message(self, message):
        self._driver.handle_message(self._copy_message(message, ReplicaMessage | None))

    async def receive_message(self, _):
        return self._copy_message(await self._messages.get(), DriverMessage)

    async def close(self):
        if rounds := self._driver._rounds:
            await cancel_tasks([self._driver._step, *rounds._workers, *rounds._fetches])


def run_drivers_inline(monkeypatch):
    """Each driver then uses the calls of its replica."""
    initialize = ShardedStep.__init__

    def initialize_inline(step, blobs, ledger, membership, _):
        async def start_driver():
            return InlineDriver(blobs.directory.root, blobs.storage.calls)

        initialize(step, blobs, ledger, membership, start_driver)

    monkeypatch.setattr(ShardedStep, "__init__", initialize_inline)
