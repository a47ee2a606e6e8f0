"""One replica's status, with the figures, the alarms and the best version that a quorum confirms."""

import asyncio

from msgspec.structs import replace

from volary.client.store_client import StoreClient
from volary.protocol.errors import VolaryError
from volary.protocol.health import assess_health
from volary.protocol.messages import Status

_CONFIRMATION_TIMEOUT_SECONDS = 5.0


async def confirm_evaluation(client: StoreClient, status: Status) -> Status:
    """A status is needed most during an outage, so without a quorum it is returned as the replica has sent it."""
    status = replace(status, is_evaluation_confirmed=False)
    if not status.is_current:
        return status
    try:
        state = await asyncio.wait_for(client.get_state(), _CONFIRMATION_TIMEOUT_SECONDS)
    except (VolaryError, TimeoutError):
        return status
    status = replace(status, evaluation=state.evaluation, is_evaluation_confirmed=True)
    return replace(status, health=assess_health(status))
