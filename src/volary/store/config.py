"""Configuration of `volary store`."""

from pathlib import Path
from typing import Annotated

import msgspec

from volary.configuration import Credentials, Section
from volary.protocol.encoding import Count, PositiveCount


class EtcdConfig(Section, frozen=True, kw_only=True):
    """The supervised etcd member. Its advertised peer URL is the roster's `peer_url`."""

    binary: Path | None = None
    """None: `etcd` on PATH."""
    listen_client_url: str = "https://127.0.0.1:2379"
    listen_peer_url: str = "https://0.0.0.0:2380"


class RetentionConfig(Section, frozen=True, kw_only=True):
    """Use the same values at every replica."""

    update_versions: Count = 32
    """Payloads of this many recent versions stay available for audits."""
    delta_versions: PositiveCount = 512
    """At least this many recent versions can be exported."""
    snapshot_interval: PositiveCount = 16


class StoreConfig(Section, frozen=True, kw_only=True):
    credentials: Credentials
    data_directory: Path
    """Holds `etcd/` or `metadata.sqlite`, `blobs/`, `snapshots/`, `index.sqlite` and a few small files."""
    archive_directory: Path | None = None
    """Holds the segments of old versions, and may be on slower storage. None: `archive/` in `data_directory`."""
    genesis_directory: Path
    """Written by `volary.identity.genesis.write_genesis_directory`. Keep it outside `data_directory`."""
    listen_host: str = "0.0.0.0"
    listen_port: Annotated[int, msgspec.Meta(ge=0, le=65535)] = 7443
    etcd: EtcdConfig | None = None
    """None: a one-replica store on embedded SQLite."""
    retention: RetentionConfig = RetentionConfig()
    step_thread_count: PositiveCount = 4
    min_free_disk_bytes: Count = 256 * 2**20
    """Below this, submits are refused, so that etcd and commits keep room to work."""
    bank_submits_per_second: PositiveCount = 100
    """Divided equally among `max_trainers_per_bank`, so that one trainer cannot use up its bank's allowance."""
    download_bytes_per_second: PositiveCount | None = None
    """Blobs to all members together. None: what replication leaves of a 1 Gbps link, and at least a third of it."""
    upload_bytes_per_second: PositiveCount = 80_000_000
    """Read from all members together, at most."""
    seed_urls: tuple[str, ...] = ()
    """Current replicas, for a replica with an empty disk whose genesis roster names none that still runs."""
