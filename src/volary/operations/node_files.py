"""A node's files. They share a directory and a stem: STEM.key, STEM.csr, STEM.crt, STEM.roster and STEM.toml.

A successor model NAME shares the key and certificate, and adds STEM-NAME.roster and STEM-NAME.toml.
"""

import ipaddress
import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from volary.client.saved_roster import get_roster_path, write_trusted_roster
from volary.configuration import ClientConfig, Credentials, Section, load_config, save_config
from volary.files import TEMPORARY_SUFFIX, create_directory, write_file_atomically
from volary.identity.certificates import (
    Authority,
    PublicKey,
    create_private_key,
    create_signing_request,
    encode_certificate,
    is_issued_by,
    parse_member_id,
    read_identity,
    read_signing_request,
)
from volary.identity.genesis import read_initial_roster
from volary.identity.pem import (
    AUTHORITY_CERTIFICATE_NAME,
    encode_pem,
    load_certificate,
    load_public_key,
    load_signing_request,
)
from volary.identity.roster import format_url, parse_url, split_url
from volary.identity.roster_descent import TrustedRoster
from volary.protocol.errors import InputError
from volary.protocol.roster import Member, Role, Roster
from volary.storage.config import StorageConfig
from volary.store.config import EtcdConfig, StoreConfig
from volary.trainer.config import TrainerConfig

GENESIS_DIRECTORY_NAME = "genesis"
PUBLIC_FILE_MODE = 0o644

_DATA_TABLE_COMMENT = """
# `volary train` also needs the table below; volary.Trainer does not accept it. The path is relative to this file.
# [data]
# path = "transactions.parquet"
"""


@dataclass(frozen=True)
class Applicant:
    """A verified signing request."""

    path: Path
    member_id: str
    public_key: PublicKey

    def get_path(self, suffix: str) -> Path:
        return self.path.with_suffix(suffix)


@dataclass(frozen=True)
class Chain:
    """What the node files of one model are generated from."""

    chain_id: str
    roster: Roster
    genesis_directory: Path
    roster_hash: str = ""


class _NodeConfig(Section, frozen=True, kw_only=True, forbid_unknown_fields=False):
    credentials: Credentials
    data_directory: Path | None = None
    state_directory: Path | None = None
    replica_urls: tuple[str, ...] = ()
    chain_id: str | None = None


def load_client_config(path: Path) -> ClientConfig:
    """Read the credentials and the store's addresses from the configuration file of a node of any role."""
    node = load_config(path, _NodeConfig)
    if node.data_directory is not None:
        store = load_config(path, StoreConfig)
        host = {"": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "::1"}.get(store.listen_host, store.listen_host)
        chain_id = read_initial_roster(store.genesis_directory).chain_id
        return ClientConfig(
            credentials=store.credentials, replica_urls=(format_url(host, store.listen_port),), chain_id=chain_id
        )
    if not node.replica_urls:
        raise InputError(f"{path}: `replica_urls` is missing or empty")
    config = ClientConfig(credentials=node.credentials, replica_urls=node.replica_urls, chain_id=node.chain_id)
    return fill_chain_id(path, config)


def fill_chain_id(path: Path, config: ClientConfig) -> ClientConfig:
    """Without a `chain_id`, STEM-NAME.toml names the model of the `genesis-NAME` beside it."""
    suffix = path.stem.removeprefix(config.credentials.certificate.stem)
    genesis_directory = path.parent / (GENESIS_DIRECTORY_NAME + suffix)
    if config.chain_id is not None or not suffix.startswith("-") or not genesis_directory.is_dir():
        return config
    return replace(config, chain_id=read_initial_roster(genesis_directory).chain_id)


def read_state_directory(path: Path) -> Path | None:
    return load_config(path, _NodeConfig).state_directory


def get_request_path(directory: Path, member_id: str) -> Path:
    """Return the path of a new signing request, or raise InputError if a private key would be overwritten."""
    path = directory / f"{parse_member_id(member_id)[1]}.csr"
    if path.with_suffix(".crt").name == AUTHORITY_CERTIFICATE_NAME:
        raise InputError(f"member ID {member_id}: the name is reserved for {AUTHORITY_CERTIFICATE_NAME}")
    if path.with_suffix(".key").exists():
        raise InputError(f"{path.with_suffix('.key')} exists and is never overwritten; choose another directory")
    return path


def write_signing_request(path: Path, member_id: str) -> None:
    """Generate a private key beside `path`, and write its signing request to `path`."""
    private_key = create_private_key()
    create_directory(path.parent)
    write_file_atomically(path, encode_pem(create_signing_request(private_key, member_id)), PUBLIC_FILE_MODE)
    write_file_atomically(path.with_suffix(".key"), encode_pem(private_key))


def load_applicant(path: Path, authority: Authority) -> Applicant:
    """Verify the request at `path`, and that the files to be written beside it replace no other member's."""
    if path.suffix != ".csr" or path.with_suffix(".crt").name == AUTHORITY_CERTIFICATE_NAME:
        raise InputError(f"{path}: a signing request's file name must end in .csr and must not be authority.csr")
    authority_path = path.with_name(AUTHORITY_CERTIFICATE_NAME)
    if authority_path.exists() and load_certificate(authority_path) != authority.certificate:
        raise InputError(f"{authority_path} belongs to another consortium; move {path.name} to another directory")
    request = load_signing_request(path)
    try:
        applicant = Applicant(path, *read_signing_request(request))
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    if (certificate_path := applicant.get_path(".crt")).exists():
        certificate = load_certificate(certificate_path)
        is_member = is_issued_by(certificate, authority.certificate)
        if not is_member or read_identity(encode_certificate(certificate)).member_id != applicant.member_id:
            raise InputError(f"{certificate_path} belongs to another member; move {path.name} to another directory")
    if (key_path := applicant.get_path(".key")).exists():
        check_request_key(applicant, key_path)
    return applicant


def check_request_key(applicant: Applicant, key_path: Path) -> None:
    if load_public_key(key_path) != applicant.public_key:
        raise InputError(
            f"{applicant.path} is not the request of {key_path}, which its certificate would not fit; "
            "use the request of that key, or move a new key's request to another directory"
        )


def write_node_files(applicant: Applicant, authority: Authority, chain: Chain) -> Path:
    """Write what a node needs besides its key and certificate, and return its configuration file, which is kept."""
    directory, stem = applicant.path.parent, applicant.path.stem
    write_file_atomically(directory / AUTHORITY_CERTIFICATE_NAME, encode_pem(authority.certificate), PUBLIC_FILE_MODE)
    copy_genesis_directory(directory, applicant.member_id, chain)
    write_roster_file(directory, stem, chain)
    path = get_config_path(directory, stem, chain.chain_id)
    if not path.exists() or path.stat().st_size == 0:
        write_node_config(directory, stem, applicant.member_id, chain)
    return path


def write_roster_file(directory: Path, stem: str, chain: Chain) -> None:
    path = get_roster_path(directory / f"{stem}.crt", chain.chain_id)
    write_trusted_roster(path, TrustedRoster.from_roster(chain.roster, chain.roster_hash))


def _get_suffix(chain_id: str) -> str:
    return f"-{chain_id.partition('.')[0]}" if chain_id else ""


def get_genesis_name(chain_id: str) -> str:
    return GENESIS_DIRECTORY_NAME + _get_suffix(chain_id)


def get_config_path(directory: Path, stem: str, chain_id: str) -> Path:
    return directory / f"{stem}{_get_suffix(chain_id)}.toml"


def copy_genesis_directory(directory: Path, member_id: str, chain: Chain) -> None:
    """Only a replica needs it."""
    source, destination = chain.genesis_directory, directory / get_genesis_name(chain.chain_id)
    if chain.roster.members[member_id].role is Role.REPLICA and directory.resolve() != source.parent.resolve():
        create_directory(destination)
        for path in source.iterdir():
            if path.is_file() and path.suffix != TEMPORARY_SUFFIX:
                write_file_atomically(destination / path.name, path.read_bytes(), PUBLIC_FILE_MODE)


def write_node_config(directory: Path, stem: str, member_id: str, chain: Chain) -> None:
    member = chain.roster.members[member_id]
    comment = _DATA_TABLE_COMMENT if member.role is Role.TRAINER else ""
    save_config(get_config_path(directory, stem, chain.chain_id), _create_node_config(stem, member, chain), comment)


def has_listed_ports(config_path: Path, replica: Member) -> bool:
    """Return whether the configuration listens on the ports of `replica`'s URLs. Behind a forwarder it need not."""
    if replica.role is Role.STORAGE:
        return load_config(config_path, StorageConfig).listen_port == parse_url(str(replica.url))[1]
    config = load_config(config_path, StoreConfig)
    ports = [config.listen_port, *([urlsplit(config.etcd.listen_peer_url).port] if config.etcd else [])]
    return ports == [parse_url(url)[1] for url in (replica.url, replica.peer_url) if url is not None]


def list_replica_addresses(roster: Roster) -> set[tuple[str, int]]:
    """Return the hosts and ports on which replicas and storage nodes listen with generated configurations."""
    addresses = {split_url(str(node.url)) for node in roster.select_members(Role.STORAGE).values()}
    for replica in roster.select_members(Role.REPLICA).values():
        addresses.add(split_url(str(replica.url)))
        if replica.peer_url is not None:
            host, peer_port = split_url(replica.peer_url)
            addresses |= {(host, peer_port), (host, _select_client_port(replica.peer_url, roster))}
    return addresses


def _create_node_config(stem: str, member: Member, chain: Chain) -> Section:
    credentials = Credentials(
        authority_certificate=Path(AUTHORITY_CERTIFICATE_NAME),
        certificate=Path(f"{stem}.crt"),
        private_key=Path(f"{stem}.key"),
    )
    urls, suffix = _list_replica_urls(chain.roster), _get_suffix(chain.chain_id)
    if member.role is Role.REPLICA:
        return _create_store_config(credentials, stem, suffix, member, chain.roster)
    if member.role is Role.STORAGE:
        host, port = parse_url(str(member.url))
        return StorageConfig(
            credentials=credentials,
            replica_urls=urls,
            chain_id=chain.chain_id,
            slice_directory=Path(f"{stem}{suffix}-slices"),
            listen_host=_select_listen_host(host),
            listen_port=port,
        )
    if member.role is Role.TRAINER:
        return TrainerConfig(
            credentials=credentials,
            replica_urls=urls,
            chain_id=chain.chain_id,
            state_directory=Path(f"{stem}{suffix}-state"),
        )
    return ClientConfig(credentials=credentials, replica_urls=urls, chain_id=chain.chain_id)


def _list_replica_urls(roster: Roster) -> tuple[str, ...]:
    return tuple(str(replica.url) for replica in roster.select_members(Role.REPLICA).values())


def _select_client_port(peer_url: str, roster: Roster) -> int:
    """Return the highest port below that of `peer_url` that no replica on the same host uses."""
    host, own_peer_port = split_url(peer_url)

    def list_ports(urls: Iterable[str | None]) -> set[int]:
        return {port for other_host, port in map(split_url, filter(None, urls)) if other_host == host}

    peer_ports = list_ports(replica.peer_url for replica in roster.select_members(Role.REPLICA).values())
    used_ports = peer_ports | list_ports(_list_replica_urls(roster))
    client_ports: dict[int, int] = {}
    for peer_port in sorted(peer_ports):
        client_ports[peer_port] = next(port for port in itertools.count(peer_port, -1) if port not in used_ports)
        used_ports.add(client_ports[peer_port])
    return client_ports[own_peer_port]


def _select_listen_host(host: str) -> str:
    """Return a loopback `host` itself, else its family's wildcard address. A DNS name needs both families: ""."""
    try:
        address = ipaddress.ip_address("127.0.0.1" if host == "localhost" else host)
    except ValueError:
        return ""
    return str(address) if address.is_loopback else "::" if address.version == 6 else "0.0.0.0"


def _create_store_config(
    credentials: Credentials, stem: str, suffix: str, member: Member, roster: Roster
) -> StoreConfig:
    host, port = parse_url(str(member.url))
    etcd = None
    if member.peer_url is not None:
        peer_host, peer_port = parse_url(member.peer_url)
        etcd = EtcdConfig(
            listen_client_url=f"https://127.0.0.1:{_select_client_port(member.peer_url, roster)}",
            listen_peer_url=format_url(_select_listen_host(peer_host) or "::", peer_port),
        )
    return StoreConfig(
        credentials=credentials,
        data_directory=Path(f"{stem}{suffix}-data"),
        genesis_directory=Path(GENESIS_DIRECTORY_NAME + suffix),
        listen_host=_select_listen_host(host),
        listen_port=port,
        etcd=etcd,
        seed_urls=tuple(url for url in _list_replica_urls(roster) if url != member.url and roster.number > 0),
    )
