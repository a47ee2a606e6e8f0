"""Requests whose expected answer is a transient refusal."""

import contextlib
from collections.abc import Iterator

from volary.client.store_client import StoreClient


@contextlib.contextmanager
def disable_retries(client: StoreClient) -> Iterator[None]:
    """Each call of `client` tries every replica once, instead of retrying until `client.timeout`."""
    timeout, client.timeout = client.timeout, 0
    try:
        yield
    finally:
        client.timeout = timeout
