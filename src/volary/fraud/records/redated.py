"""Records that trained under a wrong, early date, and that a corrected file has moved into the holdout's window."""

import shutil
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
from blake3 import blake3

from volary.files import create_directory, write_file_atomically
from volary.fraud.input.holdout import Fingerprints, HoldoutSplit, RecordKeys, is_member
from volary.fraud.input.schema import mix_bits
from volary.protocol.errors import InputError

_KEY_DTYPE = np.dtype([("fingerprints", "<u8"), ("times", "<i4"), ("labels", "u1")])


class RemovedKeyStore:
    """Keeps the keys of removed files on disk until the next split is saved, so that a crash loses none."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def save_keys(self, keys: RecordKeys) -> None:
        if not (content := np.rec.fromarrays(list(keys), _KEY_DTYPE).tobytes()):
            return
        try:
            create_directory(self._directory)
            write_file_atomically(self._directory / f"{blake3(content).hexdigest(16)}.keys", content)
        except OSError as error:
            raise InputError(f"cannot write the keys of removed records to {self._directory}: {error}") from error

    def load_keys(self) -> list[RecordKeys]:
        try:
            arrays = [np.frombuffer(path.read_bytes(), _KEY_DTYPE) for path in self._directory.glob("*.keys")]
        except (OSError, ValueError) as error:
            raise InputError(f"cannot read the keys of removed records in {self._directory}: {error}") from error
        return [RecordKeys(array["fingerprints"], array["times"], array["labels"]) for array in arrays]

    def delete_keys(self) -> None:
        """Keys that remain can only keep further records out of the holdout."""
        shutil.rmtree(self._directory, ignore_errors=True)


def _hash_with_times(keys: RecordKeys, sorted_fingerprints: Fingerprints) -> tuple[Fingerprints, Fingerprints]:
    """For the records that `sorted_fingerprints` lists, return their fingerprints and a hash of each with its time."""
    rows = is_member(keys.fingerprints, sorted_fingerprints)
    return keys.fingerprints[rows], mix_bits(keys.fingerprints[rows]) + keys.times[rows].astype(np.uint64)


def find_redated_records(
    removed_keys: list[RecordKeys],
    split: HoldoutSplit,
    earlier_reserved: Fingerprints,
    read_keys: Callable[[], Iterable[RecordKeys]],
) -> Fingerprints:
    """Return the newly reserved records that a removed file had at a time at which no present file has them.

    `removed_keys` are records that could train. An equal record that is still at its time is another transaction.
    """
    empty = np.empty(0, np.uint64)
    if not removed_keys:
        return empty
    reserved = np.concatenate(
        [empty, *(keys.fingerprints[split.assign_roles(keys).is_reserved] for keys in read_keys())]
    )
    newly_reserved = np.sort(reserved[~is_member(reserved, earlier_reserved)])
    matches = [_hash_with_times(keys, newly_reserved) for keys in removed_keys]
    fingerprints, hashes = map(np.concatenate, zip(*matches, strict=True))
    if not len(candidates := np.unique(fingerprints)):
        return empty
    present_hashes = np.concatenate([_hash_with_times(keys, candidates)[1] for keys in read_keys()])
    return np.unique(fingerprints[~np.isin(hashes, present_hashes)])
