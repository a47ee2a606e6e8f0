"""Asks the replica on this machine for its own state, for the probes of a container or a service manager."""

import msgspec

from volary.client.responses import MAX_DOCUMENT_SIZE
from volary.client.transport import Request, Transport
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.tls import create_client_context
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.messages import Status
from volary.store.config import StoreConfig

_LOOPBACK_HOSTS = {"": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "::1"}


async def read_local_state(config: StoreConfig, timeout: float) -> tuple[str, str]:
    """Return the state and its explanation. Raise UnavailableError if the process does not answer.

    A replica answers without a quorum, so one that waits for its peers is alive. So is one that refuses the request,
    as a new replica does until it has a roster that lists it.
    """
    host = _LOOPBACK_HOSTS.get(config.listen_host, config.listen_host)
    url = f"https://{f'[{host}]' if ':' in host else host}:{config.listen_port}"
    transport = Transport(create_client_context(config.credentials), REPLICA_DNS_NAME)
    try:
        body = await transport.send_request(url, Request("GET", "/v1/status", max_size=MAX_DOCUMENT_SIZE), timeout)
    except RefusalError as refusal:
        return "starting", refusal.message
    except UnavailableError as error:
        raise UnavailableError(f"the replica at {url} does not answer: {error}") from error
    finally:
        await transport.aclose()
    status = msgspec.json.decode(body, type=Status)
    health = next(health for health in status.replicas if health.member_id == status.replica)
    return health.state, health.etcd_error or health.signing_error or ""
