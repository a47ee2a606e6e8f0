"""Configuration of `volary storage`."""

from pathlib import Path
from typing import Annotated

import msgspec

from volary.configuration import ClientConfig
from volary.protocol.encoding import Count, PositiveCount


class StorageConfig(ClientConfig, frozen=True, kw_only=True):
    slice_directory: Path
    """It may be empty or outdated at any start."""
    listen_host: str = "0.0.0.0"
    listen_port: Annotated[int, msgspec.Meta(ge=0, le=65535)] = 7444
    step_thread_count: PositiveCount = 8
    min_free_disk_bytes: Count = 256 * 2**20
    """Below this, other nodes take over this one's slices."""
    link_bytes_per_second: PositiveCount = 125_000_000
    """Each way. Downloads get 1/4 to 3/4 of it. Uploads start at 1/4, and then follow the nodes' speed."""
