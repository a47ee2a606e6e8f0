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
_MIN_LOAD_COUNT = 2
"""After this many loads in a row, loading is how a loop without an optimizer takes its steps."""
_SLOW_PROGRESS_RATIO = 2.0
_FAST_PROGRESS_RATIO = 1.3
"""Of the net distance of several steps to the longest of them. It is about 1 if each step converges."""
_ROLLBACK_RATIO = 1.5
"""Replaces `JUMP_RATIO` for the first change after a rollback, where a miss costs more than one period's work."""
_WORK_DECAY = 0.5
_SPEED_MARGIN = 1.5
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
    seconds: float = 0.0
    """Since the previous sample or write. 0: unknown."""


class Jump(enum.StrEnum):
    """Completes "the parameters ..."."""

    RETURN = "returned to weights from before the last synchronized version"
    UNDO = "returned towards weights that a rollback has removed"
    LOAD = "were replaced by weights that do not derive from the last synchronized version"
    DRAW = "were initialized again"


class TrailRollback(NamedTuple):
    """The newest rollback that the SDK has written."""

    version: int = 0
    time: int = 0
    """Of the trail's first point after it."""


class _Progress:
    """The steps that follow one change."""

    def __init__(self, values: FloatArray) -> None:
        self._start_values = values
        self.step_count = 0
        self._longest_step = self._distance = 0.0

    def add_step(self, values: FloatArray, length: float) -> None:
        self.step_count, self._longest_step = self.step_count + 1, max(self._longest_step, length)
        self._distance = _compute_norm(values - self._start_values)

    @property
    def is_slow(self) -> bool:
        return self._distance > _SLOW_PROGRESS_RATIO * self._longest_step

    @property
    def is_fast(self) -> bool:
        """Such a loop returns to its optimum in one step from any version, which resembles a jump."""
        return self.step_count > 1 and self._distance < _FAST_PROGRESS_RATIO * self._longest_step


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

    def __init__(
        self,
        entry_counts: list[int],
        trail: Trail,
        step_lengths: FloatArray | None = None,
        rollback: TrailRollback = TrailRollback(),  # noqa: B008
    ) -> None:
        self.trail = trail
        self.rollback = rollback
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
        self._work_direction = self._last_work
        """A moving sum of the earlier descents' work."""
        self._end_values: FloatArray | None = None
        """The last point of the last descent that had steps, unless a rollback followed."""
        self._progress = _Progress(self._last_work)
        """After the descent's first change, or after `jump`."""
        self._may_have_converged = False
        """Whether `jump` has led to `_end_values`."""
        self._is_after_rollback = False
        """Whether no change has been classified since the rollback was written."""
        self._speed = 0.0
        """The highest recent length per second of a step."""
        self._had_time = False
        """Whether training at that speed could have made the last change."""
        self._is_training_a_copy = False
        """Whether an optimizer has taken a step since the last change, without changing the parameters."""
        self._has_optimizer = False
        self._load_count = 0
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

    def start_descent(self, values: FloatArray, rollback_version: int = 0) -> None:
        """Call it after each write."""
        if self._last_values is not None:
            values = np.where(np.isfinite(values), values, self._last_values)
        self.end_descent()
        if rollback_version > self.rollback.version:
            self.rollback = TrailRollback(rollback_version, self.trail.time + 1)
            self._end_values, self._is_after_rollback = None, True
        if np.isfinite(values).all():
            self.trail.add_point(values)
            self._last_values, self._start_values, self._start_time = values, values, self.trail.time

    def end_descent(self) -> None:
        """Samples are ignored until `start_descent`."""
        if self._step_count:
            if self.jump is None and self._last_values is not None:
                self._last_work, self._end_values = self._last_values - self._start_values, self._last_values
                self._work_direction = np.float32(_WORK_DECAY) * self._work_direction + self._last_work
            lengths, points = self._get_descent_step(), self.trail.points
            points["step_length"][points["time"] >= self._start_time] = _compute_norm(lengths)
            self.step_lengths = np.maximum(np.float32(_STEP_DECAY) * self.step_lengths, lengths)
            self._speed *= _STEP_DECAY
            self.repeat_count, self._rejected_values = 0, None
        elif self.jump is not None:
            self.repeat_count += 1
            previous, values = self._rejected_values, self._last_values
            self._rejected_values = None if self.jump is Jump.UNDO else values
            is_another = previous is not None and values is not None and not np.array_equal(previous, values)
            if self.jump is Jump.DRAW or (self.jump is Jump.LOAD and is_another and not self._has_optimizer):
                # The loop may converge between two calls, or compute each step elsewhere and load it.
                self.step_lengths, self._rejected_values = np.maximum(self.step_lengths, self._jump_step), None
        self._last_values, self._step_count, self.jump, self.is_confirmed = None, 0, None, False
        self._first_step = self._longest_later_step = np.zeros_like(self.step_lengths)

    def observe_sample(self, sample: Sample) -> None:
        """Values that are not finite are ignored, since they are never submitted."""
        last_values, values = self._last_values, sample.values
        self._has_optimizer |= sample.cause is Cause.OPTIMIZER_STEP
        if last_values is None or self.is_confirmed:
            return
        with np.errstate(all="ignore"):
            change = values - last_values
            lengths = np.sqrt(np.add.reduceat(change * change, self._offsets))
            if not 0 < (length := _compute_norm(lengths)) < math.inf:
                self._is_training_a_copy |= sample.cause is Cause.OPTIMIZER_STEP and not self._optimizer_step_count
                return
            if self.jump is not None:
                if _compute_norm(self._jump_step) > JUMP_RATIO * length:
                    self._progress.add_step(values, length)
                    self.is_confirmed = self._progress.is_slow or not self._may_have_converged
                    self._last_values = values
                    return
                self._accept_jump(last_values)
            is_loading_steps = self._load_count >= _MIN_LOAD_COUNT and not self._has_optimizer
            if sample.cause is Cause.LOAD and (self._is_training_a_copy or is_loading_steps):
                self._load_count, sample = self._load_count + 1, sample._replace(cause=Cause.UNKNOWN)
            else:
                self._load_count = self._load_count + 1 if sample.cause is Cause.LOAD else 0
            if self._step_count == 0:
                self._is_first_step_checked = sample.cause is Cause.OPTIMIZER_STEP or bool(self.step_lengths.any())
            self._had_time = length <= _SPEED_MARGIN * self._speed * sample.seconds
            self.jump, self.is_confirmed, distance = self._classify_change(sample, last_values, lengths)
        self._last_values, self._is_after_rollback, self._is_training_a_copy = values, False, False
        self._optimizer_step_count = self._optimizer_step_count + 1 if sample.cause is Cause.OPTIMIZER_STEP else 0
        if self.jump is not None:
            self._jump_step, self._progress, end_values = lengths, _Progress(values), self._end_values
            self._may_have_converged = end_values is not None and length > JUMP_RATIO * _compute_norm(
                values - end_values
            )
            return
        if sample.seconds > 0:
            self._speed = max(self._speed, distance / sample.seconds)
        self._last_change = change
        self.trail.add_point(values, _hash_values(last_values))
        self._record_step(values, lengths * np.float32(distance / length))

    def conclude_descent(self) -> None:
        """Confirm `jump` for lack of a later step, unless the result resembles the previous descents' work.

        The loop has then taken many steps between two samples, or converges in one.
        """
        if self.jump is None or self.is_confirmed or self._last_values is None:
            return
        values, progress = self._last_values, self._progress
        if progress.step_count:
            is_work = progress.is_fast
        else:
            is_similar = _compute_norm(values - self._start_values - self._last_work) < _compute_norm(self._last_work)
            is_work = self.jump is Jump.RETURN and (is_similar or self._continues_work(values))
        if is_work:
            self._accept_jump(values)
        self.is_confirmed = not is_work

    def _accept_jump(self, values: FloatArray) -> None:
        self.jump = None
        self.trail.add_point(values)
        self._record_step(values, self._jump_step)

    def _continues_work(self, values: FloatArray) -> bool:
        """Return whether the change since the write points where the recent work did, and undoes no rollback.

        The loop must also have had the time for that many steps.
        """
        points = self.trail.points[self.trail.points["time"] < self._start_time]
        if not (self._had_time and len(points)) or np.dot(values - self._start_values, self._work_direction) <= 0:
            return False
        return bool(points["time"][np.argmin(compute_distances(points["values"], values))] >= self.rollback.time)

    def _record_step(self, values: FloatArray, lengths: FloatArray) -> None:
        self._step_count += 1
        if self._step_count == 1:
            self._first_step, self._progress = lengths, _Progress(values)
        else:
            self._progress.add_step(values, _compute_norm(lengths))
            self._longest_later_step = np.maximum(self._longest_later_step, lengths)
        # A new trainer has no earlier weights or steps to compare its first change with, but it has later steps.
        is_due = self._step_count == _FIRST_STEP_COUNT and not (self._is_first_step_checked or self._progress.is_fast)
        if is_due and _compute_norm(self._first_step) > _FIRST_STEP_RATIO * _compute_norm(self._longest_later_step):
            self.jump, self.is_confirmed = Jump.LOAD, True

    def _get_descent_step(self) -> FloatArray:
        """The first change after a write may undo it, so it counts only if the others are few or converge."""
        if self._step_count > 2 and not self._progress.is_fast:
            return self._longest_later_step
        return np.maximum(self._first_step, self._longest_later_step)

    def _classify_change(self, sample: Sample, last_values: FloatArray, lengths: FloatArray) -> _Verdict:
        (values, cause, _), length = sample, _compute_norm(lengths)
        if cause is Cause.OPTIMIZER_STEP and self._step_count:
            return _Verdict(None, False, length)  # Master weights overwrite a write in the first step after it.
        is_dense = np.count_nonzero(values != last_values) >= min(_MIN_CHANGED_COUNT, len(values))
        if not (is_dense or cause is Cause.LOAD) or length < _MIN_RELATIVE_LENGTH * _compute_norm(last_values):
            return _Verdict(None, False, length)
        if len(copies := self.trail.find_copies(values, int(np.argmax(abs(values - last_values))))):
            if (copies["time"] >= self._start_time).any():
                return _Verdict(None, False, 0.0)
            # Deterministic training reaches a point again from the same start, by repeating one step, or by converging.
            is_repeated = _compute_norm(values - last_values - self._last_change) < length / JUMP_RATIO**2
            is_converging = self._step_count > 0 and JUMP_RATIO * length < _compute_norm(self._last_change)
            if not (
                is_repeated
                or (is_converging and cause is not Cause.LOAD)
                or _hash_values(last_values) in copies["parent_hash"]
            ):
                return _Verdict(Jump.RETURN, True, length)
        step_lengths, distance = np.maximum(self.step_lengths, self._get_descent_step()), length
        limit, points = JUMP_RATIO * _compute_norm(step_lengths), self.trail.points
        if length > limit or cause is Cause.LOAD:
            distance = compute_hull_distance(points["values"][points["time"] >= self._start_time], values)
        if cause is Cause.LOAD and is_dense and distance > JUMP_RATIO * self._measure_earlier_distance(values):
            return _Verdict(Jump.RETURN, True, distance)
        is_outside_optimizer = cause is Cause.UNKNOWN and self._optimizer_step_count >= _MIN_OPTIMIZER_STEP_COUNT
        if (cause is Cause.LOAD or is_outside_optimizer) and distance > max(limit, length / JUMP_RATIO):
            return _Verdict(Jump.LOAD, limit > 0, distance)  # A new trainer's next change may be as long.
        if self._rejected_values is not None and length > JUMP_RATIO * _compute_norm(values - self._rejected_values):
            return _Verdict(Jump.RETURN, False, distance)
        if distance > limit and self._is_near_earlier_weights(sample, last_values, distance):
            # Master weights resume where the last descent ended. Many steps between two samples end elsewhere.
            is_resumed = self._end_values is None or _compute_norm(values - self._end_values) <= limit
            if is_resumed or cause is not Cause.UNKNOWN or not self._continues_work(values):
                return _Verdict(Jump.RETURN, False, distance)
        if self._is_after_rollback and self._is_near_earlier_weights(sample, last_values, distance, _ROLLBACK_RATIO):
            return _Verdict(Jump.UNDO, False, distance)
        is_long = (lengths > _DRAW_RATIO * step_lengths) & (
            cause is not Cause.OPTIMIZER_STEP and distance > length / JUMP_RATIO
        )
        return _Verdict(Jump.DRAW if self._is_random_draw(last_values, values, is_long) else None, False, distance)

    def _measure_earlier_distance(self, values: FloatArray) -> float:
        points = self.trail.points["values"][self.trail.points["time"] < self._start_time]
        return compute_hull_distance(points, values) if len(points) else math.inf

    def _is_near_earlier_weights(
        self, sample: Sample, last_values: FloatArray, distance: float, ratio: float = JUMP_RATIO
    ) -> bool:
        points, values = self.trail.points, sample.values
        if self.initial_values is not None and distance > JUMP_RATIO * _compute_norm(values - self.initial_values):
            return True
        if not len(points := points[points["time"] < self._start_time]):
            return False
        distances = np.where(points["step_length"] > 0, compute_distances(points["values"], last_values), np.inf)
        if distance <= ratio * points["step_length"][np.argmin(distances)]:
            return False  # After a rollback, the steps are as long as they were then.
        if sample.cause is Cause.OPTIMIZER_STEP:
            return distance > JUMP_RATIO * _compute_norm(values - points["values"][np.argmax(points["time"])])
        return distance > ratio * self._measure_earlier_distance(values)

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
