"""A client that uses a trainer's certificate and breaks the protocol. It writes its requests to the history."""

import asyncio
import contextlib
import random
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlencode

import msgspec
import numpy as np

from volary.client.download import fetch_genesis
from volary.client.heads import VerifiedHead
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.store_client import StoreClient
from volary.client.transport import Request, Transport
from volary.codec.layout import Layout
from volary.codec.slicing import compute_payload_root
from volary.codec.sparse import encode_update
from volary.configuration import load_config
from volary.identity.certificates import REPLICA_DNS_NAME, STORAGE_DNS_NAME
from volary.identity.roster import parse_url
from volary.identity.signatures import Signer
from volary.identity.tls import create_client_context
from volary.logs import configure_logging
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.messages import Head, SubmitQuery, Witness
from volary.protocol.roster import Role
from volary.protocol.update import UpdateHeader, UpdateStatement, compute_update_id
from volary.testbed.checking.history import AckEvent, HistoryWriter, RefusalEvent, SubmitEvent
from volary.testbed.faults.behaviors import log_effect
from volary.testbed.scenario.faults import Kind
from volary.trainer.config import TrainerConfig

_PAUSE_SECONDS = 0.2
_FLOOD_UPDATE_COUNT = 8
"""Sent to every replica at once: in pairs with the same sequence number."""
_REPLAYED_UPDATE_COUNT = 3


def run_dishonest_trainer(kind: str, config_path: str, history_path: str, seed: str) -> None:
    """Process entry point. Runs until the process is killed."""
    configure_logging()
    config = load_config(Path(config_path), TrainerConfig)
    asyncio.run(_DishonestTrainer(Kind(kind), config, HistoryWriter(Path(history_path)), int(seed)).run())


def _format_path(signer: Signer, update_id: str, header: UpdateHeader, payload: bytes) -> str:
    signature = signer.sign(UpdateStatement(update_id)).signature.hex()
    query = SubmitQuery(
        header.sequence,
        header.base_version,
        header.payload_hash,
        len(payload),
        signature=signature,
        slice_root=header.slice_root,
    )
    return f"/v1/updates/{update_id}?{urlencode(msgspec.structs.asdict(query))}"


class _DishonestTrainer:
    def __init__(self, kind: Kind, config: TrainerConfig, history: HistoryWriter, seed: int) -> None:
        self._kind = kind
        self._config = config
        self._history = history
        self._signer = Signer(config.credentials)
        self._member_id = self._signer.identity.member_id
        self._context = create_client_context(config.credentials)
        self._rng = random.Random(seed)
        self._acknowledged: dict[UpdateHeader, bytes] = {}
        self._open_uploads: list[asyncio.StreamWriter] = []

    async def run(self) -> None:
        actions = {
            Kind.FLOOD: self._flood_replicas,
            Kind.REPLAY: self._replay_updates,
            Kind.FORGERY: self._forge_requests,
            Kind.ABANDONED_UPLOADS: self._abandon_uploads,
        }
        self._transports = {name: Transport(self._context, name) for name in (REPLICA_DNS_NAME, STORAGE_DNS_NAME)}
        async with StoreClient(self._config, self._config.timeout_seconds) as client:
            self._layout = Layout((await fetch_genesis(client)).tensor_shapes)
            nodes = (await client.get_roster())[0].select_members(Role.STORAGE).values()
            self._server_names = dict.fromkeys(self._config.replica_urls, REPLICA_DNS_NAME)
            self._server_names |= {str(node.url): STORAGE_DNS_NAME for node in nodes}
            while True:
                await actions[self._kind](await client.poll_head())
                await asyncio.sleep(_PAUSE_SECONDS)

    def _create_update(self, sequence: int, base_version: int) -> tuple[UpdateHeader, bytes]:
        values = np.random.default_rng(self._rng.getrandbits(32)).standard_normal(self._layout.size, np.float32)
        payload = encode_update(self._layout, values * np.float32(1e-4))
        root = compute_payload_root(self._layout, payload) if STORAGE_DNS_NAME in self._server_names.values() else ""
        return UpdateHeader(self._member_id, sequence, base_version, compute_hash(payload), slice_root=root), payload

    def _record_submit(self, update_id: str, header: UpdateHeader, payload: bytes, is_invalid: bool) -> None:
        self._history.record_event(
            SubmitEvent(
                self._member_id, update_id, header.base_version, len(payload), header.sequence, self._kind, is_invalid
            )
        )

    async def _send_update(
        self, header: UpdateHeader, payload: bytes, urls: Sequence[str] = (), is_invalid: bool = False
    ) -> None:
        """Send to all of `urls` at once, by default to one random replica or storage node."""
        update_id = compute_update_id(header)
        self._record_submit(update_id, header, payload, is_invalid)

        async def send_request(url: str) -> None:
            try:
                await self._transports[self._server_names[url]].send_request(
                    url,
                    Request(
                        "PUT",
                        _format_path(self._signer, update_id, header, payload),
                        payload,
                        max_size=MAX_MESSAGE_SIZE,
                    ),
                )
            except RefusalError as error:
                self._history.record_event(RefusalEvent(self._member_id, update_id, error.reason))
                log_effect(error.reason)
            except UnavailableError:
                return
            else:
                self._history.record_event(AckEvent(self._member_id, update_id))
                log_effect("acknowledged again" if header in self._acknowledged else "acknowledged")
                self._acknowledged[header] = payload

        await asyncio.gather(*map(send_request, urls or [self._rng.choice([*self._server_names])]))

    async def _flood_replicas(self, head: VerifiedHead) -> None:
        """Race different updates with equal and with consecutive sequence numbers, in another order at each replica."""
        sequences = (head.response.last_sequence + 1 + index // 2 for index in range(_FLOOD_UPDATE_COUNT))
        updates = [self._create_update(sequence, head.head.version) for sequence in sequences]
        requests = [(update, url) for update in updates for url in self._server_names]
        self._rng.shuffle(requests)
        await asyncio.gather(*(self._send_update(*update, [url]) for update, url in requests))

    async def _replay_updates(self, head: VerifiedHead) -> None:
        """Repeat acknowledged updates, reuse their sequence numbers, and send bases around the staleness limit."""
        for header, payload in list(self._acknowledged.items())[-_REPLAYED_UPDATE_COUNT:]:
            await self._send_update(header, payload)
            await self._send_update(*self._create_update(header.sequence, head.head.version), is_invalid=True)
        oldest_base = head.head.version - head.response.parameters.max_staleness
        for base_version in (oldest_base - 1, oldest_base, oldest_base + 1):
            await self._send_update(*self._create_update(head.response.last_sequence + 1, max(0, base_version)))

    async def _forge_requests(self, head: VerifiedHead) -> None:
        """Send another trainer's ID, a wrong body, a wrong slice_root, a future base and a self-signed head."""
        sequence, version = head.response.last_sequence + 1, head.head.version
        header, payload = self._create_update(sequence, version)
        other_trainer = msgspec.structs.replace(header, trainer=self._member_id[:-1] + "0")
        await self._send_update(other_trainer, payload, is_invalid=True)
        await self._send_update(header, self._create_update(sequence, version)[1], is_invalid=True)
        await self._send_update(
            msgspec.structs.replace(header, slice_root=header.payload_hash), payload, is_invalid=True
        )
        await self._send_update(*self._create_update(sequence, version + 10**6), is_invalid=True)
        witness = Witness(self._signer.sign(Head(head.head.epoch, version + 10**6, header.payload_hash)))
        request = Request("POST", "/v1/witness", msgspec.json.encode(witness), max_size=MAX_MESSAGE_SIZE)
        with contextlib.suppress(RefusalError, UnavailableError):
            await self._transports[REPLICA_DNS_NAME].send_request(self._rng.choice(self._config.replica_urls), request)

    async def _abandon_uploads(self, head: VerifiedHead) -> None:
        """Send half a body, then reset the connection or leave it open."""
        header, payload = self._create_update(head.response.last_sequence + 1, head.head.version)
        url, server_name = self._rng.choice([*self._server_names.items()])
        update_id, (host, port) = compute_update_id(header), parse_url(url)
        self._record_submit(update_id, header, payload, is_invalid=True)
        with contextlib.suppress(OSError):
            async with asyncio.timeout(1):
                _, writer = await asyncio.open_connection(host, port, ssl=self._context, server_hostname=server_name)
                request_line = f"PUT {_format_path(self._signer, update_id, header, payload)} HTTP/1.1"
                writer.write(f"{request_line}\r\nHost: {host}\r\nContent-Length: {len(payload)}\r\n\r\n".encode())
                writer.write(payload[: len(payload) // 2])
                await writer.drain()
            if self._rng.random() < 0.5:
                asyncio.get_running_loop().call_later(_PAUSE_SECONDS, writer.transport.abort)
            else:
                self._open_uploads.append(writer)
            log_effect("abandoned uploads")
