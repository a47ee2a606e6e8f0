"""Continues the holdout split of the model from which a successor's version 0 comes."""

import logging
from pathlib import Path

from volary.fraud.records.split_state import SPLIT_FILE_NAME, load_state, save_state
from volary.protocol.errors import InputError
from volary.trainer.state import read_record

logger = logging.getLogger(__name__)


def inherit_split(state_directory: Path, member_id: str) -> None:
    """At the first start, copy the split of the member's state directory beside this one, if there is any.

    That is where the files of `create-successor` put the predecessor's.
    """
    if load_state(state_directory) is not None:
        return
    states = {
        directory: state
        for directory in sorted(state_directory.absolute().parent.glob("*"))
        if (record := read_record(directory)) and record.member_id == member_id
        if (directory / SPLIT_FILE_NAME).exists() and (state := load_state(directory))
    }
    if len({(state.columns, state.fraction) for state in states.values()}) > 1:
        raise InputError(
            f"version 0 is already trained, and {member_id} has several earlier state directories:"
            f" {', '.join(map(str, states))}. Copy the {SPLIT_FILE_NAME} of the one that trained version 0 to"
            f" {state_directory}, so that no trained record is held out"
        )
    if states:  # Of splits with equal fingerprints, the latest counts the most records as trained.
        directory = max(states, key=lambda key: (states[key].latest_time, len(states[key].trained_fingerprints)))
        save_state(state_directory, states[directory])
        logger.info("the holdout split continues the predecessor's", extra={"path": str(directory)})
