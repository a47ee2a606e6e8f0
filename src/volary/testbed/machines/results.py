"""The files that a machine leaves in its output directory. They are compact, because they must be copied."""

import io
import lzma
import tarfile
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from volary.files import write_file_atomically
from volary.protocol.errors import InputError
from volary.protocol.evaluation import EvaluationStatus
from volary.testbed.checking.history import ChainEntry, HistoryEvent
from volary.testbed.cluster.monitor import Evaluation
from volary.testbed.cluster.nodes import NodeUsage
from volary.testbed.machines.plan import Plan
from volary.testbed.network import Traffic
from volary.testbed.output import RunPaths

MAX_TOTAL_BYTES = 60 * 2**20
"""Each machine has an equal share. The model is omitted and logs are shortened to fit; the history never is."""

_ID_PREFIX_LENGTH = 16


class MachineResult(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    plan_id: str
    machine_index: int
    start_time: float
    is_complete: bool = False
    outages: list[tuple[float, float]] = []
    history: list[HistoryEvent] = []
    nodes: list[NodeUsage] = []
    traffic: dict[str, Traffic] = {}
    unexpected_exits: list[str] = []
    chain: list[ChainEntry] = []
    """With prefixes of the update IDs, whose full values are in the trainers' histories."""
    evaluations: list[Evaluation] = []
    evaluation_status: EvaluationStatus = msgspec.field(default_factory=EvaluationStatus)


def shorten_update_ids(chain: Sequence[ChainEntry]) -> list[ChainEntry]:
    return _convert_update_ids(chain, lambda update_id: update_id[:_ID_PREFIX_LENGTH])


def restore_update_ids(chain: Sequence[ChainEntry], submitted_ids: Iterable[str]) -> list[ChainEntry]:
    """An unknown prefix stays, and the checker reports it as an update that nobody submitted."""
    ids_by_prefix = {update_id[:_ID_PREFIX_LENGTH]: update_id for update_id in submitted_ids}
    return _convert_update_ids(chain, lambda prefix: ids_by_prefix.get(prefix, prefix))


def _convert_update_ids(chain: Sequence[ChainEntry], convert_id: Callable[[str], str]) -> list[ChainEntry]:
    return [
        replace(
            entry,
            merged=tuple(replace(update, update_id=convert_id(update.update_id)) for update in entry.merged),
            rejected=tuple(replace(update, update_id=convert_id(update.update_id)) for update in entry.rejected),
            deferred_ids=tuple(map(convert_id, entry.deferred_ids)),
        )
        for entry in chain
    ]


def write_results(result: MachineResult, paths: RunPaths, output_directory: Path, machine_count: int) -> None:
    stem, encoded = f"machine-{result.machine_index}", lzma.compress(msgspec.json.encode(result))
    write_file_atomically(output_directory / f"{stem}.json.xz", encoded, 0o644)
    free_bytes = MAX_TOTAL_BYTES // machine_count - len(encoded)
    if paths.model.exists() and (model_size := paths.model.stat().st_size) < free_bytes:
        write_file_atomically(output_directory / f"{stem}.safetensors", paths.model.read_bytes(), 0o644)
        free_bytes -= model_size
    write_file_atomically(output_directory / f"{stem}-logs.tar.gz", archive_logs(paths.logs, free_bytes), 0o644)


def archive_logs(directory: Path, max_size: int) -> bytes:
    """Return a gzipped tar archive with as much of the end of each log as fits in `max_size` bytes."""
    logs = {path.name: path.read_bytes() for path in sorted(directory.iterdir())}
    tail_size = max(map(len, logs.values()), default=0)
    while True:
        buffer = io.BytesIO()
        with tarfile.open(fileobj=buffer, mode="w:gz", compresslevel=6) as archive:
            for name, content in logs.items():
                member = tarfile.TarInfo(name)
                member.size = min(tail_size, len(content))
                archive.addfile(member, io.BytesIO(content[len(content) - member.size :]))
        if buffer.tell() <= max_size or tail_size == 0:
            return buffer.getvalue()
        tail_size //= 2


def read_results(plan: Plan, directory: Path) -> dict[Path, MachineResult]:
    """Return the result of each machine, in the machines' order, from anywhere below `directory`."""
    results = {}
    for index, host in enumerate(plan.placement.hosts):
        name = f"machine-{index}.json.xz"
        if len(paths := list(directory.rglob(name))) != 1:
            raise InputError(f"{directory} has {len(paths)} files named {name}, expected one from {host}")
        try:
            result = results[paths[0]] = msgspec.json.decode(lzma.decompress(paths[0].read_bytes()), type=MachineResult)
        except (OSError, lzma.LZMAError, msgspec.DecodeError) as error:
            raise InputError(f"cannot read {paths[0]}: {error}") from error
        if result.plan_id != plan.plan_id:
            raise InputError(f"{paths[0]} is from plan {result.plan_id}, expected {plan.plan_id}")
        if not result.is_complete:
            raise InputError(f"{host} stopped before the end of the run: repeat its command, and copy its output again")
    if len(start_times := {result.start_time for result in results.values()}) > 1:
        raise InputError(f"the results have the start times {sorted(start_times)}, expected one")
    return results


def extract_logs(archive_path: Path, directory: Path) -> None:
    with tarfile.open(archive_path) as archive:
        for member in archive:
            if (file := archive.extractfile(member)) is not None:
                (directory / Path(member.name).name).write_bytes(file.read())
