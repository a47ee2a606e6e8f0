"""Runs a node's own program with one function replaced. The replacement exists only in that process."""

import asyncio
import logging
import os
import pkgutil
import runpy
import signal
import sys
import time
from collections import Counter
from typing import Any
from unittest import mock

from volary.aggregator import recomputation
from volary.aggregator.worker import compute_version
from volary.client.relay_server import HOLD_SECONDS, RelayServer
from volary.logs import configure_logging
from volary.protocol.errors import Reason, RefusalError
from volary.storage.step_process import StepChild
from volary.store.commit.sharded_step import ShardedStep
from volary.testbed.launch.processes import COMMAND_ENTRY_POINT
from volary.testbed.scenario.faults import Kind

EFFECT_MESSAGE = "fault effect"

logger = logging.getLogger(__name__)


def log_effect(effect: str) -> None:
    logger.warning(EFFECT_MESSAGE, extra={"effect": effect})


def run_with_behavior(kind: str, value: str, entry_point: str, *arguments: str) -> None:
    """Process entry point. `entry_point` and `arguments` are those of the node's ordinary process."""
    configure_logging()
    match Kind(kind):
        case Kind.CLOCK_SKEW:
            _skew_clock(float(value))
        case Kind.KILL_MID_STEP | Kind.PAUSE_MID_STEP if "aggregate" in arguments:
            _stop_in_first_step()
        case Kind.KILL_MID_STEP | Kind.PAUSE_MID_STEP if "storage" in arguments:
            _stop_in_third_round()
        case Kind.KILL_MID_STEP | Kind.PAUSE_MID_STEP:
            _stop_after_driver_request()
        case Kind.ALTERING_RELAY:
            _alter_relayed_blobs()
        case Kind.WITHHOLDING_RELAY:
            _withhold_relayed_blobs()
    if entry_point == COMMAND_ENTRY_POINT:
        sys.argv = list(arguments[arguments.index("-m") + 1 :])
        runpy.run_module(sys.argv[0], run_name="__main__")
    else:
        pkgutil.resolve_name(entry_point)(*arguments)


def _skew_clock(offset_seconds: float) -> None:
    """History events keep the true time: their field's default was bound before this."""
    get_time_ns = time.time_ns
    mock.patch.object(time, "time_ns", lambda: get_time_ns() + round(offset_seconds * 1e9)).start()
    mock.patch.object(time, "time", lambda: time.time_ns() / 1e9).start()
    log_effect("clock")


def _stop_in_first_step() -> None:
    async def stop_and_compute(*arguments: Any) -> Any:
        patch.stop()
        os.kill(os.getpid(), signal.SIGSTOP)
        return await compute_version(*arguments)

    patch = mock.patch.object(recomputation, "compute_version", stop_and_compute)
    patch.start()


def _stop_in_third_round() -> None:
    """The statistics of the slices have then been exchanged, and their cosines have not."""
    run_round: Any = StepChild.run_round
    round_counts = Counter[object]()

    async def stop_and_run(instance: object, message: Any) -> Any:
        round_counts[instance] += 1
        if round_counts[instance] == 3:
            patch.stop()
            os.kill(os.getpid(), signal.SIGSTOP)
        return await run_round(instance, message)

    patch = mock.patch.object(StepChild, "run_round", stop_and_run)
    patch.start()


def _stop_after_driver_request() -> None:
    """The replica has then passed a sealed buffer to its driver, and has no result."""

    async def stop_and_report(*arguments: Any) -> None:
        patch.stop()
        os.kill(os.getpid(), signal.SIGSTOP)
        await ShardedStep._report_changes(*arguments)

    patch = mock.patch.object(ShardedStep, "_report_changes", stop_and_report)
    patch.start()


def _alter_relayed_blobs() -> None:
    route_request = RelayServer._route_request

    async def alter_response(*arguments: Any) -> bytes:
        data = bytearray(await route_request(*arguments))
        if data:
            data[len(data) // 2] ^= 1
            log_effect("altered blobs")
        return bytes(data)

    mock.patch.object(RelayServer, "_route_request", alter_response).start()


def _withhold_relayed_blobs() -> None:
    """Claim progress and deliver nothing, which delays a peer longer than silence does."""

    async def claim_progress(*arguments: Any) -> bytes:
        log_effect("withheld responses")
        await asyncio.sleep(HOLD_SECONDS / 2)
        raise RefusalError(Reason.RATE_LIMITED, "the download is in progress", 2**30)

    mock.patch.object(RelayServer, "_route_request", claim_progress).start()
