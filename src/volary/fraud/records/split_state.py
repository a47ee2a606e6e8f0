"""What a trainer remembers of its holdout split, and the next split that follows from it.

Invariant: a record that was present and eligible for training is never held out later. While the settings are the
same, fingerprints are too, and the window only moves forward. After any change of the settings, or if a window that lay
in the future moves back, a present record is reserved only if the stored state lists its fingerprint as reserved, or if
it is later than all earlier records.
"""

import logging
from collections.abc import Callable, Iterable
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from volary.files import TEMPORARY_SUFFIX, create_directory, write_file_atomically
from volary.fraud.input.holdout import (
    MISSING_TIME,
    UNLIMITED_TIME,
    Fingerprints,
    HoldoutSplit,
    RecordKeys,
    TimeWindow,
    is_member,
)
from volary.fraud.input.options import DecimalCategories, ReadOptions
from volary.fraud.input.record_times import TimeColumn
from volary.fraud.input.schema import FeatureSchema, Scaling, normalize_column_name
from volary.fraud.input.timestamps import MINUTES_PER_DAY, UNIX_DETECTION_FORMAT
from volary.fraud.records.timeline import DEFAULT_MATURITY_DAYS, Timeline
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError

logger = logging.getLogger(__name__)

SPLIT_FILE_NAME = "holdout_split"

_MAX_NEWEST_LAG_DAYS = 7
"""Between the latest record and `Timeline.newest_time`."""
_MIN_COMPARED_RECORD_COUNT = 100
"""Fewer reserved records could stay in their window although the times have changed."""


class SplitState(msgspec.Struct, frozen=True, kw_only=True):
    fraction: float
    trained_fingerprints: bytes = b""
    decimal_categories: DecimalCategories = "text"
    """Release 0.6.0 stored only the fields up to this one, and 0.7.0 those up to `held_out_fingerprints`."""
    read_options: ReadOptions | None = None
    held_out_fingerprints: bytes = b""
    """Sorted. Those of all reserved records."""
    columns: str | None = None
    """The part of the schema that determines fingerprints."""
    time_column: TimeColumn | None = None
    window: TimeWindow | None = None
    mature_end: int = UNLIMITED_TIME
    configured_maturity_days: float | None = None
    maturity_days: float | None = None
    """The period that was applied, if the records had times."""
    window_end: int = MISSING_TIME
    """The latest time that was final so far."""
    identified_end: int = MISSING_TIME
    """Records before this time may have trained with their identifiers."""
    latest_time: int = MISSING_TIME
    """Of all records that were present under these time settings. A later record cannot have trained."""
    is_default_waived: bool | None = None
    """Whether labels count at once while no maturity is configured. 0.8.0 did not store it.

    It is decided at the first start, and ends once a deficit of frauds has lasted for the default period.
    """

    @property
    def is_later_than_training(self) -> bool:
        return self.window is not None and self.identified_end <= self.window.start

    def create_split(self, schema: FeatureSchema) -> HoldoutSplit:
        trained_fingerprints = np.frombuffer(self.trained_fingerprints, "<u8")
        indices = schema.list_holdout_indices()
        return HoldoutSplit(self.fraction, trained_fingerprints, indices, self.window, self.mature_end)

    def has_same_fingerprints(self, settings: "SplitState") -> bool:
        """Return whether this stored state has the columns and the read options of `settings`."""
        assert settings.read_options is not None
        # Migration: release 0.6.0 stored no options. Those that later releases can newly require count as changed.
        read_options = self.read_options or msgspec.structs.replace(
            settings.read_options,
            decimal_categories=self.decimal_categories,
            decimal_mark=None,
            escape_scope=None,
            timestamp_format=UNIX_DETECTION_FORMAT,
        )
        return read_options == settings.read_options and self.columns in (None, settings.columns)


def create_settings(
    schema: FeatureSchema,
    options: ReadOptions,
    fraction: float,
    time_column: TimeColumn | None,
    maturity_days: float | None,
) -> SplitState:
    """Return the state of a trainer that has no records yet. Defaults become options that read the same values."""
    fields = {name: getattr(options, name) for name in ReadOptions.__struct_fields__}
    # None refuses every category that "number" would read otherwise.
    fields["decimal_categories"] = "text" if schema.category_format == 3 else options.decimal_categories or "text"
    fields["timestamp_format"] = options.timestamp_format or UNIX_DETECTION_FORMAT
    columns = [
        (normalize_column_name(name), name in schema.categorical_columns, schema.scaling.get(name, Scaling()))
        for name in schema.holdout_columns or schema.feature_columns
    ]
    return SplitState(
        fraction=fraction,
        decimal_categories=fields["decimal_categories"],
        read_options=ReadOptions(**fields),
        columns=msgspec.json.encode([columns, schema.category_format or 1, schema.boolean_letters]).decode(),
        time_column=time_column,
        configured_maturity_days=maturity_days,
    )


def load_state(state_directory: Path) -> SplitState | None:
    """Return None for a trainer that has never started."""
    path = state_directory / SPLIT_FILE_NAME
    try:
        state = decode_object(path.read_bytes(), SplitState)
        state.create_split(FeatureSchema(numeric_columns=("any",)))
        np.frombuffer(state.held_out_fingerprints, "<u8")
        return state
    except FileNotFoundError:
        # The trainer's first start creates `lock`. If the split is lost, no present record is known to be reserved.
        return SplitState(fraction=0.0) if (state_directory / "lock").exists() else None
    except (OSError, IntegrityError, ValueError) as error:
        raise InputError(f"{path}: cannot read the holdout split: {error}") from error


def save_state(state_directory: Path, state: SplitState) -> None:
    try:
        create_directory(state_directory)
        for path in state_directory.glob(f"{SPLIT_FILE_NAME}.*{TEMPORARY_SUFFIX}"):  # Left by a crash.
            path.unlink()
        write_file_atomically(state_directory / SPLIT_FILE_NAME, encode_object(state))
    except OSError as error:
        raise InputError(f"state_directory {state_directory}: {error}") from error


def encode_fingerprints(parts: Iterable[Fingerprints]) -> bytes:
    fingerprints = np.concatenate([np.empty(0, np.uint64), *parts])
    fingerprints.sort()
    return fingerprints.astype("<u8", copy=False).tobytes()


def plan_state(
    settings: SplitState,
    previous: SplitState | None,
    schema: FeatureSchema,
    timeline: Timeline | None,
    read_keys: Callable[[], Iterable[RecordKeys]],
    is_trainer_split: bool,
) -> SplitState:
    """Return the next state, whose `held_out_fingerprints` and `latest_time` lack the present records.

    Without `is_trainer_split`, a trainer with an unknown split may train on the same files.
    """
    has_same_times = previous is not None and (
        _has_same_time_settings(previous, settings) or _reserves_same_records(previous, schema, read_keys)
    )
    state = settings
    if timeline is not None:
        state = _plan_times(settings, previous, timeline, is_trainer_split, has_same_times)
    if previous is None:
        return state
    latest_time = previous.latest_time if has_same_times else MISSING_TIME
    state = msgspec.structs.replace(state, trained_fingerprints=previous.trained_fingerprints, latest_time=latest_time)
    if state.window is None:
        is_subset = previous.window is None and state.fraction <= previous.fraction
    else:
        is_subset = previous.window is not None and has_same_times and state.window.start >= previous.window.start
    if is_subset and previous.has_same_fingerprints(settings):
        return state
    split, reserved = state.create_split(schema), np.frombuffer(previous.held_out_fingerprints, "<u8")
    parts = []
    for keys in read_keys():
        candidates = split.assign_roles(keys).is_reserved
        if has_same_times:
            candidates &= keys.times <= latest_time
        if previous.read_options is None and previous.has_same_fingerprints(settings):  # Migration from release 0.6.0.
            candidates &= ~replace(previous.create_split(schema), window=None).assign_roles(keys).is_reserved
        parts.append(keys.fingerprints[candidates][~is_member(keys.fingerprints[candidates], reserved)])
    if record_count := sum(map(len, parts)):
        logger.warning(
            "records that may have been trained on stay out of the holdout; new records fill it",
            extra={"excluded_record_count": record_count},
        )
    return msgspec.structs.replace(
        state, trained_fingerprints=encode_fingerprints([split.trained_fingerprints, *parts])
    )


def plan_training_window(state: SplitState, timeline: Timeline | None) -> TimeWindow | None:
    """For a split that is not the trainer's, return a window that also covers that of a trainer with the same keys.

    Such a trainer applies the default period to a long history. No model may train on its holdout, which calibrates.
    """
    if timeline is None or state.window is None or not state.is_default_waived or timeline.has_short_history():
        return state.window
    default_window = timeline.plan_window(state.fraction, timeline.find_mature_end(DEFAULT_MATURITY_DAYS))
    return TimeWindow(*map(min, state.window, default_window or state.window))


def _has_same_time_settings(previous: SplitState, settings: SplitState) -> bool:
    """Return whether `previous` has times that mean the same under `settings`."""
    old_format, new_format = (
        state.read_options and state.read_options.timestamp_format for state in (previous, settings)
    )
    return previous.latest_time != MISSING_TIME and (previous.time_column, old_format) == (
        settings.time_column,
        new_format,
    )


def _reserves_same_records(
    previous: SplitState, schema: FeatureSchema, read_keys: Callable[[], Iterable[RecordKeys]]
) -> bool:
    """Return whether the stored window, up to `latest_time`, selects exactly the stored fingerprints.

    It selects half of the newest records, so other time settings have then moved none of those past `latest_time`.
    """
    if previous.window is None or len(previous.held_out_fingerprints) < 8 * _MIN_COMPARED_RECORD_COUNT:
        return False
    split = previous.create_split(schema)
    return previous.held_out_fingerprints == encode_fingerprints(
        keys.fingerprints[split.assign_roles(keys).is_reserved & (keys.times <= previous.latest_time)]
        for keys in read_keys()
    )


def _find_stored_waiver(state: SplitState | None) -> bool | None:
    """Return None if `state` has no decision on the default maturity period."""
    if state is None or state.configured_maturity_days is not None or state.maturity_days is None:
        return None
    if state.is_default_waived is not None:
        return state.is_default_waived
    # Migration: release 0.8.0 ended a waiver at any deficit of frauds, which left the window after the final labels.
    is_window_pending = state.window is not None and state.window.start >= state.mature_end
    max_latest_time = state.mature_end + (DEFAULT_MATURITY_DAYS + _MAX_NEWEST_LAG_DAYS) * MINUTES_PER_DAY
    return not state.maturity_days or (is_window_pending and state.latest_time <= max_latest_time)


def _plan_maturity(
    configured_days: float | None, previous: SplitState | None, timeline: Timeline, is_trainer_split: bool
) -> tuple[float, int, bool | None]:
    """Return `maturity_days`, `mature_end` and `is_default_waived`."""
    if configured_days is not None:
        return configured_days, timeline.find_mature_end(configured_days), None
    # The history's length counts once. Otherwise its growth would move the window back into trained records, and a
    # directory that is being rewritten would make pending labels final.
    if (is_waived := _find_stored_waiver(previous)) is None:
        is_waived = timeline.has_short_history() and not timeline.may_have_pending_labels()
        # An unknown trainer may have waived the period. It has reserved the newest records, whatever it decided.
        is_waived = is_waived or (not is_trainer_split and timeline.has_usual_fraud_rate())
        had_deficit = False
    else:
        had_deficit = previous is not None and bool(previous.maturity_days)
    if is_waived and (timeline.has_recovered_fraud_rate() if had_deficit else not timeline.has_fraud_deficit()):
        return 0, timeline.find_mature_end(0), True
    mature_end = timeline.find_mature_end(DEFAULT_MATURITY_DAYS)
    if is_waived and previous is not None:  # Labels that were final stay so. Newer ones wait while the deficit lasts.
        is_waived = not had_deficit or timeline.find_period_start(DEFAULT_MATURITY_DAYS) < previous.window_end
        mature_end = max(mature_end, min(previous.window_end, timeline.newest_time, timeline.labelled_end))
    return DEFAULT_MATURITY_DAYS, mature_end, is_waived


def _plan_times(
    settings: SplitState, previous: SplitState | None, timeline: Timeline, is_trainer_split: bool, has_same_times: bool
) -> SplitState:
    configured_days = settings.configured_maturity_days
    maturity_days, mature_end, is_waived = _plan_maturity(configured_days, previous, timeline, is_trainer_split)
    # Migration: release 0.8.0 counted the records after an outage. A wrong year put its `mature_end` after all others.
    is_continued = previous is not None and has_same_times and previous.maturity_days == maturity_days
    if previous and is_continued and timeline.has_isolated_records and previous.mature_end <= timeline.newest_time:
        mature_end = max(mature_end, min(previous.mature_end, timeline.labelled_end))
    window = timeline.plan_window(settings.fraction, mature_end)
    window_end = min(mature_end, timeline.newest_time)
    identified_end = MISSING_TIME if previous is None else timeline.newest_time
    if previous is not None and has_same_times:
        identified_end = min(identified_end, previous.latest_time + 1)
        if previous.window and settings.fraction:
            # Migration: in release 0.8.0, dates after the clock could move the window there.
            previous_end = previous.window_end if previous.window_end <= timeline.max_clock_time else window_end
            previous_window = [min(time, timeline.max_clock_time) for time in previous.window]
            window_end = max(window_end, previous_end)
            # It cannot move back, so it must not shrink while the older files of a directory are being rewritten.
            max_shift = window_end - previous_end if settings.fraction >= previous.fraction else UNLIMITED_TIME
            times = zip(window or previous_window, previous_window, strict=True)
            window = TimeWindow(*(min(max(new, old), old + max_shift) for new, old in times))
            identified_end = previous.identified_end
    return msgspec.structs.replace(
        settings,
        window=window,
        window_end=window_end,
        mature_end=mature_end,
        maturity_days=maturity_days,
        identified_end=identified_end,
        is_default_waived=is_waived,
    )
