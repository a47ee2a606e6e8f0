"""The consortium and the payloads of a load run."""

import itertools
import json
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count
from volary.codec.sparse import encode_update, get_max_entry_count
from volary.configuration import ClientConfig, Credentials, save_config
from volary.files import write_file_atomically
from volary.fraud.model.network import FraudModel, design_model
from volary.identity.provisioning import MemberSpec, provision_consortium
from volary.identity.roster import derive_parameters, parse_url
from volary.protocol.placement import assign_slices
from volary.protocol.roster import Role
from volary.storage.config import StorageConfig
from volary.store.config import EtcdConfig, RetentionConfig, StoreConfig
from volary.testbed.cluster.auditor import AUDITOR_ID
from volary.testbed.synthetic import create_generator

TRAINERS_PER_BANK = 4
OBSERVER_ID = "load/observer"


class Storage(NamedTuple):
    hosts: Sequence[str]
    mbps: float
    downlink_bytes_per_second: int | None = None
    """Bounds the deltas. Scale it with the links."""


NO_STORAGE = Storage((), 0)


def get_trainer_id(index):
    return f"bank{index // TRAINERS_PER_BANK}/trainer{index % TRAINERS_PER_BANK}"


def find_worst_pair(layout, node_ids):
    """Return the indices of two storage nodes that share the most slices."""
    masks = assign_slices(get_slice_count(layout), frozenset(node_ids), frozenset(node_ids))
    return max(
        itertools.combinations(range(len(node_ids)), 2),
        key=lambda pair: (masks.get(node_ids[pair[0]], 0) & masks.get(node_ids[pair[1]], 0)).bit_count(),
        default=(),
    )


def prepare_run(
    directory,
    hosts,
    first_port,
    parameter_count,
    identity_count,
    data_root=None,
    is_audited=False,
    storage=NO_STORAGE,
    buffer_size=None,
):
    """Write credentials, `replica<i>.toml`, `storage<i>.toml` and `run.json`. Retention is short, to save disk."""
    storage_nodes = [
        MemberSpec(f"storage{index}/node", Role.STORAGE, f"https://{host}:{first_port + 100 + index}")
        for index, host in enumerate(storage.hosts)
    ]
    ports = [first_port + 3 * index for index in range(len(hosts))]
    replicas = [
        MemberSpec(f"store{index}/replica", Role.REPLICA, f"https://{host}:{port}", f"https://{host}:{port + 1}")
        for index, (host, port) in enumerate(zip(hosts, ports, strict=True))
    ]
    trainers = [MemberSpec(get_trainer_id(index), Role.TRAINER) for index in range(identity_count)]
    schema = create_generator(seed=0, bank_count=8).schema
    model = FraudModel(design_model(schema, parameter_count, max_hidden_width=896))  # The costlier step.
    members = [*replicas, *trainers, MemberSpec(OBSERVER_ID, Role.OBSERVER), MemberSpec(AUDITOR_ID, Role.AGGREGATOR)]
    parameters = derive_parameters(identity_count)
    if buffer_size:
        parameters = replace(parameters, buffer_size=buffer_size, max_byzantine_count=max(1, buffer_size // 4))
    if storage.downlink_bytes_per_second:
        parameters = replace(parameters, downlink_bytes_per_second=storage.downlink_bytes_per_second)
    consortium = provision_consortium(directory / "consortium", [*members, *storage_nodes], model.tensors, parameters)
    for index, node in enumerate(storage_nodes):
        config = StorageConfig(
            credentials=consortium.credentials[node.member_id],
            replica_urls=tuple(replica.url for replica in replicas),
            slice_directory=(data_root or directory) / f"storage{index}",
            listen_port=parse_url(node.url)[1],
            link_bytes_per_second=round(storage.mbps * 1e6 / 8),
        )
        save_config(directory / f"storage{index}.toml", config)
    for index, (replica, port) in enumerate(zip(replicas, ports, strict=True)):
        config = StoreConfig(
            credentials=consortium.credentials[replica.member_id],
            data_directory=(data_root or directory) / f"replica{index}",
            genesis_directory=consortium.genesis_directory,
            listen_port=port,
            etcd=EtcdConfig(
                listen_client_url=f"https://127.0.0.1:{port + 2}", listen_peer_url=f"https://0.0.0.0:{port + 1}"
            ),
            retention=RetentionConfig(update_versions=64 if is_audited else 1, delta_versions=32),
        )
        save_config(directory / f"replica{index}.toml", config)
    layout = Layout.from_tensors(model.tensors)
    run = {
        "worst_storage_pair": find_worst_pair(layout, [node.member_id for node in storage_nodes]),
        "urls": [replica.url for replica in replicas],
        "identity_count": identity_count,
        "is_audited": is_audited,
        "buffer_size": consortium.roster.parameters.buffer_size,
        "max_staleness": consortium.roster.parameters.max_staleness,
        "tensor_shapes": layout.tensor_shapes,
        "credentials": {
            member_id: [str(files.authority_certificate), str(files.certificate), str(files.private_key)]
            for member_id, files in consortium.credentials.items()
        },
    }
    (directory / "run.json").write_text(json.dumps(run))


class Run:
    def __init__(self, directory):
        self.directory = directory
        vars(self).update(json.loads((directory / "run.json").read_text()))
        self.layout = Layout(tuple((name, tuple(shape)) for name, shape in self.tensor_shapes))

    def get_client_config(self, member_id, urls=None):
        authority, certificate, key = map(Path, self.credentials[member_id])
        credentials = Credentials(authority_certificate=authority, certificate=certificate, private_key=key)
        return ClientConfig(credentials=credentials, replica_urls=tuple(urls or self.urls))


def load_payloads(layout, identity_indices, cache_directory, entry_count=None):
    """Like `create_payloads`, which takes a quarter of a second for each at 50M parameters."""
    if cache_directory is None:
        return create_payloads(layout, identity_indices, entry_count)
    cache_directory.mkdir(parents=True, exist_ok=True)
    paths = {index: cache_directory / f"{layout.fingerprint.hex()}-{entry_count}-{index}" for index in identity_indices}
    missing_indices = [index for index, path in paths.items() if not path.exists()]
    for index, payload in zip(missing_indices, create_payloads(layout, missing_indices, entry_count), strict=True):
        write_file_atomically(paths[index], payload)
    return [path.read_bytes() for path in paths.values()]


def create_payloads(layout, identity_indices, entry_count=None):
    """Return one update per identity, by default of full size: a shared signal plus noise, spread over the model."""
    entry_count = entry_count or get_max_entry_count(layout)
    values, payloads = np.zeros(layout.size, np.float32), []
    for identity_index in identity_indices:
        rng = np.random.default_rng(identity_index)
        indices = np.sort((rng.random(entry_count * 11 // 10) ** 1.5 * layout.size).astype(np.int64))
        signal = (indices * 2654435761 >> 13 & 1) - 0.5
        # Top-k selection leaves magnitudes in a tail above its threshold.
        magnitudes = (1 + rng.exponential(0.4, len(indices))) * 1e-3 * rng.lognormal(0, 0.3)
        values[indices] = np.copysign(magnitudes, signal + rng.laplace(size=len(indices)))
        payloads.append(encode_update(layout, values))
        values[indices] = 0
    return payloads
