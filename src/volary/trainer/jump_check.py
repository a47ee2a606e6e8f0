"""Feeds a `JumpDetector` from the user's parameters, and keeps its history across restarts."""

import contextlib
import logging
import time
import zipfile
from collections import deque
from pathlib import Path

import numpy as np

from volary.codec.layout import Layout
from volary.protocol.errors import InputError
from volary.trainer.jumps import Cause, Jump, JumpDetector, Sample, TrailRollback, count_entries, select_entries
from volary.trainer.parameters import ParameterAdapter, PendingValues
from volary.trainer.trail import CAPACITY, Trail, create_point_type

logger = logging.getLogger(__name__)

FILE_NAME = "trail-1"
"""The number is the format version."""
MAX_REPEAT_COUNT = 3


class JumpCheck:
    """For the user's thread."""

    def __init__(self, layout: Layout, parameters: ParameterAdapter, state_directory: Path) -> None:
        self._layout = layout
        self._parameters = parameters
        self._path = state_directory / FILE_NAME
        self._entries = select_entries(layout)
        self._sample_size = sum(entry_counts := count_entries(self._entries))
        self._detector = self._load_detector(entry_counts)
        self._pending_samples: deque[tuple[PendingValues, Cause, float]] = deque()
        self._sample_time = time.monotonic()
        self._is_load_noted = False

    def note_load(self) -> None:
        """The framework has loaded weights since the last sample."""
        self._is_load_noted |= not self._parameters.has_preserved_values

    def take_sample(self, cause: Cause = Cause.UNKNOWN) -> None:
        """Attribute the change since the last sample to `cause`. It waits for a device only after a load."""
        if not self._detector.is_observing or self._parameters.has_preserved_values:
            return
        if self._is_load_noted:
            self._parameters.check_layout(self._layout)  # A load may replace tensors.
            cause, self._is_load_noted = Cause.LOAD, False
        self._pending_samples.append((self._read_sample(), cause, time.monotonic() - self._sample_time))
        self._process_samples(is_blocking=cause is Cause.LOAD)
        self._sample_time = time.monotonic()

    def find_jump(self, is_final: bool) -> Jump | None:
        """With `is_final`, the work is about to be moved, so a jump counts although no later step has confirmed it."""
        if is_final and self._detector.is_observing:
            self._parameters.check_layout(self._layout)
        if is_final or self._is_load_noted or self._parameters.has_fast_entries:
            self.take_sample()
        self._process_samples(is_final)
        if is_final:
            self._detector.conclude_descent()
        return self._detector.jump if self._detector.is_confirmed else None

    def begin_write(self) -> None:
        """Call it after `find_jump` with `is_final`, or after `stop_observing`."""
        if self._entries and self._detector.initial_values is None:
            self._detector.initial_values = self._read_sample().get_values()

    def end_write(self, rollback_version: int) -> None:
        try:
            if self._entries:
                self._detector.start_descent(self._read_sample().get_values(), rollback_version)
        except BaseException:
            self.stop_observing()
            raise
        self._is_load_noted, self._sample_time = False, time.monotonic()

    def stop_observing(self) -> None:
        """Ignore all changes until `end_write`."""
        self._pending_samples.clear()
        self._detector.end_descent()

    def check_repeats(self) -> None:
        """Raise InputError if the loop overwrites every version, so that none of its work can be sent."""
        if self._detector.repeat_count >= MAX_REPEAT_COUNT:
            self._detector.repeat_count = 0
            raise InputError(
                f"the loop replaced the synchronized parameters with other weights {MAX_REPEAT_COUNT} times in a row, "
                "and none of that was submitted: if the optimizer keeps master copies, copy the parameters to them "
                "after each synchronize(); if these changes are training, pass is_jump_check_enabled=False"
            )

    def save_history(self) -> None:
        """No fsync: the format has a checksum, and a trainer can start without the file."""
        temporary_path = self._path.with_suffix(".new")
        try:
            with temporary_path.open("wb") as file:
                detector = self._detector
                np.savez(
                    file, points=detector.trail.points, step_lengths=detector.step_lengths, rollback=detector.rollback
                )
            temporary_path.replace(self._path)
        except OSError as error:
            logger.warning("cannot save %s: %s", self._path, error)

    def close(self) -> None:
        self.stop_observing()
        self.save_history()

    def _read_sample(self) -> PendingValues:
        try:
            return self._parameters.read_entries(self._entries)
        except Exception:
            self._parameters.check_layout(self._layout)
            raise

    def _process_samples(self, is_blocking: bool) -> None:
        while self._pending_samples and (is_blocking or self._pending_samples[0][0].is_ready()):
            pending, cause, seconds = self._pending_samples.popleft()
            if len(values := pending.get_values()) != self._sample_size:
                self._parameters.check_layout(self._layout)
            self._detector.observe_sample(Sample(values, cause, seconds))

    def _load_detector(self, entry_counts: list[int]) -> JumpDetector:
        size = self._sample_size
        try:
            with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file, np.load(file) as arrays:
                points, step_lengths = arrays["points"], arrays["step_lengths"]
                is_valid = points.dtype == create_point_type(size) and len(points) <= CAPACITY
                if not is_valid or step_lengths.shape != (len(entry_counts),):
                    raise ValueError("it holds the samples of another model")
                return JumpDetector(
                    entry_counts, Trail(size, points), step_lengths, TrailRollback(*arrays["rollback"].tolist())
                )
        except (
            OSError,
            ValueError,
            KeyError,
            EOFError,
            NotImplementedError,
            RuntimeError,
            zipfile.BadZipFile,
        ) as error:
            logger.warning("ignoring the damaged file %s: %s", self._path, error)
        return JumpDetector(entry_counts, Trail(size))
