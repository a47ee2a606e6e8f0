"""Continues the holdout split of the model from which a successor's version 0 comes."""

import asyncio
import logging

from volary.client.lineage import RESPLIT_MARKER, fetch_first_roster
from volary.client.store_client import StoreClient
from volary.fraud.records.split_state import SPLIT_FILE_NAME, SplitState, load_state, save_state
from volary.identity.certificates import parse_member_id
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.roster import Role
from volary.trainer.config import TrainerConfig
from volary.trainer.state import read_record, read_replica_list

logger = logging.getLogger(__name__)


def inherit_split(config: TrainerConfig, member_id: str) -> None:
    """At the first start, copy the split of the member's state directory beside this one, if there is any.

    That is where the files of `create-successor` put the predecessor's. Without one, the split counts as lost if the
    member's bank may have trained on records that a new split would hold out.
    """
    state_directory = config.state_directory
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
    elif asyncio.run(_fetch_needs_earlier_split(config, member_id)):
        save_state(state_directory, SplitState(fraction=0.0))
        logger.warning(f"the predecessor's {SPLIT_FILE_NAME} is absent, so all present records count as trained")


async def _fetch_needs_earlier_split(config: TrainerConfig, member_id: str) -> bool:
    async with StoreClient(config, timeout=config.timeout_seconds) as client:
        client.replace_replica_list(read_replica_list(config.state_directory))
        head = await client.poll_head()
        if RESPLIT_MARKER not in head.response.head.chain_id:
            return False
        try:
            trainer_ids = (await fetch_first_roster(client, head)).select_members(Role.TRAINER)
        except RefusalError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            return True  # A destroyed old roster must not stop the trainer.
    return parse_member_id(member_id)[0] in {parse_member_id(key)[0] for key in trainer_ids}
