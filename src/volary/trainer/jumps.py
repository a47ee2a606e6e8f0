"""Tells training from a jump to other weights, by a fixed sample of the parameters. No I/O.

Invariant: the parameters count as work only while they descend from the values that the SDK last wrote. A change ends
that descent if it is far longer than a training step, and its result is far closer to other weights than to any
descendant. The other weights are the trail's earlier points and their averages, a random draw, or whatever the
framework says it has loaded. journal/sdk-jumps.md has the measurements and the limits.
"""

import enum
import math
from typing import NamedTuple

import google_crc32c
import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray, Layout
from volary.trainer.trail import Trail, compute_distances, compute_hull_distance

SAMPLE_SIZE = 2048
JUMP_RATIO = 3.0
"""A jump is this many times longer than a step, and than its distance from the other weights."""

_MIN_TENSOR_SAMPLE_SIZE = 32
_MIN_CHANGED_COUNT = 8
"""Fewer entries return to earlier values by chance."""
_MIN_RELATIVE_LENGTH = 1e-5
"""A shorter change is rounding."""
_STEP_DECAY = 0.85
"""Per write of the SDK that follows training."""
_FIRST_STEP_COUNT = 4
_FIRST_STEP_RATIO = 10.0
_MIN_OPTIMIZER_STEP_COUNT = 3
"""After this many changes by an optimizer alone, a long change from elsewhere is no training."""
_DRAW_RATIO = 1.5
_MIN_DRAW_SIZE = 16
_MIN_DRAW_STANDARD_ERRORS = 4.0
_MAX_DRAW_SLOPE = 0.2


class Cause(enum.Enum):
    """What the framework knows of a change."""

    UNKNOWN = enum.auto()
    OPTIMIZER_STEP = enum.auto()
    LOAD = enum.auto()


class Sample(NamedTuple):
    values: FloatArray
    cause: Cause = Cause.UNKNOWN


class Jump(enum.StrEnum):
    """Completes "the parameters ..."."""

    RETURN = "returned to weights from before the last synchronized version"
    LOAD = "were replaced by weights that do not derive from the last synchronized version"
    DRAW = "were initialized again"


class _Verdict(NamedTuple):
    jump: Jump | None
    is_confirmed: bool
    distance: float
    """From the nearest descendant."""


def select_entries(layout: Layout) -> dict[str, slice]:
    """Return the sample: a slice of each trained tensor's flat values, whose stride meets every row and column."""
    sizes = {
        name: size
        for (name, shape), is_state in zip(layout.tensor_shapes, layout.is_state, strict=True)
        if not is_state and (size := math.prod(shape))
    }
    count, entries = max(_MIN_TENSOR_SAMPLE_SIZE, SAMPLE_SIZE // max(1, len(sizes))), {}
    for name, size in sizes.items():
        stride = math.ceil(size / count)
        while math.gcd(stride, size) > 1:
            stride += 1
        entries[name] = slice(0, size, stride)
    return entries


def count_entries(entries: dict[str, slice]) -> list[int]:
    return [len(range(part.start, part.stop, part.step)) for part in entries.values()]


class JumpDetector:
    """A descent is the sequence of samples from one write of the SDK to the next."""

    def __init__(self, entry_counts: list[int], trail: Trail, step_lengths: FloatArray | None = None) -> None:
        self.trail = trail
        self.step_lengths = np.zeros(len(entry_counts), np.float32) if step_lengths is None else step_lengths
        """By tensor: of the longest recent step before this descent."""
        self.jump: Jump | None = None
        """Why the parameters do not descend from the last write."""
        self.is_confirmed = False
        """If not, the next change withdraws `jump` by being as long, as after a rise of the learning rate."""
        self.repeat_count = 0
        """The number of consecutive descents whose first change was a jump."""
        self.initial_values: FloatArray | None = None
        """The parameters before the first write. Master weights may be a copy of them."""
        self._entry_counts = np.array(entry_counts)
        self._offsets = np.cumsum([0, *entry_counts[:-1]])
        self._last_values: FloatArray | None = None
        self._last_change = self._start_values = self._last_work = np.zeros(sum(entry_counts), np.float32)
        self._rejected_values: FloatArray | None = None
        self._start_time = trail.time + 1
        self._step_count = 0
        self._jump_step = self._first_step = self._longest_later_step = np.zeros_like(self.step_lengths)
        self._is_first_step_checked = False
        self._optimizer_step_count = 0
        """The consecutive changes that an optimizer has made."""

    @property
    def is_observing(self) -> bool:
        return self._last_values is not None

    def start_descent(self, values: FloatArray) -> None:
        """Call it after each write."""
        if self._last_values is not None:
            values = np.where(np.isfinite(values), values, self._last_values)
        self.end_descent()
        if np.isfinite(values).all():
            self.trail.add_point(values)
            self._last_values, self._start_values, self._start_time = values, values, self.trail.time

    def end_descent(self) -> None:
        """Samples are ignored until `start_descent`."""
        if self._step_count:
            if self.jump is None and self._last_values is not None:
                self._last_work = self._last_values - self._start_values
            lengths, points = self._get_descent_step(), self.trail.points
            points["step_length"][points["time"] >= self._start_time] = _compute_norm(lengths)
            self.step_lengths = np.maximum(np.float32(_STEP_DECAY) * self.step_lengths, lengths)
            self.repeat_count, self._rejected_values = 0, None
        elif self.jump is not None:
            self.repeat_count += 1
            self._rejected_values = None if self.jump is Jump.DRAW else self._last_values
            if self.jump is Jump.DRAW or (self.jump is Jump.LOAD and self.repeat_count > 1):
                # The loop may converge between two calls, or compute each step elsewhere and load it.
                self.step_lengths = np.maximum(self.step_lengths, self._jump_step)
        self._last_values, self._step_count, self.jump, self.is_confirmed = None, 0, None, False
        self._first_step = self._longest_later_step = np.zeros_like(self.step_lengths)

    def observe_sample(self, sample: Sample) -> None:
        """Values that are not finite are ignored, since they are never submitted."""
        last_values, values = self._last_values, sample.values
        if last_values is None or self.is_confirmed:
            return
        with np.errstate(all="ignore"):
            change = values - last_values
            lengths = np.sqrt(np.add.reduceat(change * change, self._offsets))
            if not 0 < (length := _compute_norm(lengths)) < math.inf:
                return
            if self.jump is not None:
                if _compute_norm(self._jump_step) > JUMP_RATIO * length:
                    self.is_confirmed, self._last_values = True, values
                    return
                self.jump = None
                self._record_step(self._jump_step)
            if self._step_count == 0:
                self._is_first_step_checked = sample.cause is Cause.OPTIMIZER_STEP or bool(self.step_lengths.any())
            self.jump, self.is_confirmed, distance = self._classify_change(sample, last_values, lengths)
        self._last_values = values
        self._optimizer_step_count = self._optimizer_step_count + 1 if sample.cause is Cause.OPTIMIZER_STEP else 0
        if self.jump is not None:
            self._jump_step = lengths
            return
        self._last_change = change
        self.trail.add_point(values, _hash_values(last_values))
        self._record_step(lengths * np.float32(distance / length))

    def conclude_descent(self) -> None:
        """Confirm `jump` for lack of a later step, unless the result resembles the previous descent's work.

        The loop has then taken that many steps between two samples.
        """
        if self.jump is None or self.is_confirmed or self._last_values is None:
            return
        difference = self._last_values - self._start_values - self._last_work
        if self.jump is Jump.RETURN and _compute_norm(difference) < _compute_norm(self._last_work):
            self.jump = None
            self._record_step(self._jump_step)
        self.is_confirmed = self.jump is not None

    def _record_step(self, lengths: FloatArray) -> None:
        self._step_count += 1
        if self._step_count == 1:
            self._first_step = lengths
        else:
            self._longest_later_step = np.maximum(self._longest_later_step, lengths)
        # A new trainer has no earlier weights or steps to compare its first change with, but it has later steps.
        is_due = self._step_count == _FIRST_STEP_COUNT and not self._is_first_step_checked
        if is_due and _compute_norm(self._first_step) > _FIRST_STEP_RATIO * _compute_norm(self._longest_later_step):
            self.jump, self.is_confirmed = Jump.LOAD, True

    def _get_descent_step(self) -> FloatArray:
        """The first change after a write counts only if there are few others, since it may undo that write."""
        if self._step_count > 2:
            return self._longest_later_step
        return np.maximum(self._first_step, self._longest_later_step)

    def _classify_change(self, sample: Sample, last_values: FloatArray, lengths: FloatArray) -> _Verdict:
        (values, cause), length = sample, _compute_norm(lengths)
        if cause is Cause.OPTIMIZER_STEP and self._step_count:
            return _Verdict(None, False, length)  # Master weights overwrite a write in the first step after it.
        is_dense = np.count_nonzero(values != last_values) >= min(_MIN_CHANGED_COUNT, len(values))
        if not (is_dense or cause is Cause.LOAD) or length < _MIN_RELATIVE_LENGTH * _compute_norm(last_values):
            return _Verdict(None, False, length)
        if len(copies := self.trail.find_copies(values, int(np.argmax(abs(values - last_values))))):
            if (copies["time"] >= self._start_time).any():
                return _Verdict(None, False, 0.0)
            # Deterministic training reaches a point again from the same start, or by repeating one step.
            is_repeated = _compute_norm(values - last_values - self._last_change) < length / JUMP_RATIO**2
            if not (is_repeated or _hash_values(last_values) in copies["parent_hash"]):
                return _Verdict(Jump.RETURN, True, length)
        step_lengths, distance = np.maximum(self.step_lengths, self._get_descent_step()), length
        limit, points = JUMP_RATIO * _compute_norm(step_lengths), self.trail.points
        if length > limit or cause is Cause.LOAD:
            distance = compute_hull_distance(points["values"][points["time"] >= self._start_time], values)
        if cause is Cause.LOAD and is_dense and distance > JUMP_RATIO * self._measure_earlier_distance(values):
            return _Verdict(Jump.RETURN, True, distance)
        is_outside_optimizer = cause is Cause.UNKNOWN and self._optimizer_step_count >= _MIN_OPTIMIZER_STEP_COUNT
        if (cause is Cause.LOAD or is_outside_optimizer) and distance > max(limit, length / JUMP_RATIO):
            return _Verdict(Jump.LOAD, True, distance)
        if self._rejected_values is not None and length > JUMP_RATIO * _compute_norm(values - self._rejected_values):
            return _Verdict(Jump.RETURN, False, distance)
        if distance > limit and self._is_near_earlier_weights(sample, last_values, distance):
            return _Verdict(Jump.RETURN, False, distance)
        is_long = (lengths > _DRAW_RATIO * step_lengths) & (
            cause is not Cause.OPTIMIZER_STEP and distance > length / JUMP_RATIO
        )
        return _Verdict(Jump.DRAW if self._is_random_draw(last_values, values, is_long) else None, False, distance)

    def _measure_earlier_distance(self, values: FloatArray) -> float:
        points = self.trail.points["values"][self.trail.points["time"] < self._start_time]
        return compute_hull_distance(points, values) if len(points) else math.inf

    def _is_near_earlier_weights(self, sample: Sample, last_values: FloatArray, distance: float) -> bool:
        points, values = self.trail.points, sample.values
        if self.initial_values is not None and distance > JUMP_RATIO * _compute_norm(values - self.initial_values):
            return True
        if not len(points := points[points["time"] < self._start_time]):
            return False
        nearest_point = points[np.argmin(compute_distances(points["values"], last_values))]
        if distance <= JUMP_RATIO * nearest_point["step_length"]:
            return False  # After a rollback, the steps are as long as they were then.
        if sample.cause is Cause.OPTIMIZER_STEP:
            return distance > JUMP_RATIO * _compute_norm(values - points["values"][np.argmax(points["time"])])
        return distance > JUMP_RATIO * self._measure_earlier_distance(values)

    def _is_random_draw(self, old: FloatArray, new: FloatArray, is_candidate: NDArray[np.bool_]) -> bool:
        """Regress each tensor's new values on its old ones. A step leaves a slope of 1, and a draw one of 0."""
        if not (is_candidate := is_candidate & (self._entry_counts >= _MIN_DRAW_SIZE)).any():
            return False
        slopes, errors = self._regress_tensors(old, new)
        is_zero = abs(slopes) < np.maximum(_MAX_DRAW_SLOPE, 2 * errors)
        is_draw = is_candidate & is_zero & (np.minimum(1, 1 - slopes) > _MIN_DRAW_STANDARD_ERRORS * errors)
        if not is_draw.any():
            return False
        # A step that shifts all entries can cancel the slope by chance, but keeps their differences.
        means = np.repeat(np.add.reduceat([old, new], self._offsets, 1) / self._entry_counts, self._entry_counts, 1)
        slopes, errors = self._regress_tensors(old - means[0], new - means[1])
        return bool((is_draw & ~(slopes > np.maximum(2 * _MAX_DRAW_SLOPE, 3 * errors))).any())

    def _regress_tensors(self, old: FloatArray, new: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the slopes through the origin, and their standard errors."""
        old_squares, products, new_squares = np.add.reduceat([old * old, old * new, new * new], self._offsets, 1)
        slopes = products / old_squares
        return slopes, np.sqrt(np.maximum(new_squares - slopes * products, 0) / (self._entry_counts * old_squares))


def _compute_norm(values: FloatArray) -> float:
    return math.sqrt(np.dot(values, values))


def _hash_values(values: FloatArray) -> int:
    return int(google_crc32c.value(values.view(np.uint8)))
