"""The endpoint at which a storage node has uploads admitted, and later registered and acknowledged.

Invariant: the node is not trusted. The trainer's signature authorizes the update, and only the holders' own
inventories show that it is stored.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import Annotated

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity, read_fingerprint
from volary.identity.signatures import Verifier
from volary.protocol.encoding import encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import Refusal, SubmitQuery
from volary.protocol.roster import Role, Signed
from volary.protocol.storage import MAX_BATCH_SIZE, REGISTRATIONS_PATH, Registration, RegistrationResult
from volary.protocol.update import compute_update_id
from volary.store.api.messages import read_object
from volary.store.api.routes import Route
from volary.store.chain.outcomes import Outcomes
from volary.store.ledger.membership import Membership
from volary.store.monitoring.contacts import Contacts
from volary.store.quorum.certifier import Certifier
from volary.store.shards.nodes import StorageNodes
from volary.store.submit.submission import RESPONSE_SECONDS, Submissions

_MAX_REGISTRATION_BYTES = 4096
_Registrations = Annotated[list[Registration], msgspec.Meta(max_length=MAX_BATCH_SIZE)]


class _PayloadNeededError(Exception):
    """The update is admitted."""


class _CopiesMissingError(Exception):
    """Its argument is the update's ID."""


@dataclass(kw_only=True)
class RegistrationApi:
    submissions: Submissions
    storage: StorageNodes
    membership: Membership
    verifier: Verifier
    certifier: Certifier
    contacts: Contacts
    outcomes: Outcomes
    has_writable_majority: Callable[[], bool]

    def list_routes(self) -> list[Route]:
        return [Route("POST", REGISTRATIONS_PATH, self._register_updates, [Role.STORAGE], is_write=True)]

    async def _register_updates(self, request: web.Request, caller: Identity) -> web.Response:
        registrations: list[Registration] = await read_object(
            request, _Registrations, MAX_BATCH_SIZE * _MAX_REGISTRATION_BYTES
        )
        return web.Response(body=encode_object(await asyncio.gather(*map(self._find_result, registrations))))

    async def _find_result(self, registration: Registration) -> RegistrationResult:
        try:
            return RegistrationResult(await self._acknowledge_update(registration))
        except _PayloadNeededError:
            return RegistrationResult()
        except _CopiesMissingError as error:
            update_id = str(error)
            message = f"the storage nodes have not reported every copy of update {update_id}"
            masks = self.storage.holdings.get_counted_masks(update_id)
            return RegistrationResult(refusal=Refusal(Reason.UNAVAILABLE, message), reported_masks=masks)
        except RefusalError as error:
            return RegistrationResult(refusal=Refusal(error.reason, error.message, error.expected))
        except IntegrityError as error:
            return RegistrationResult(refusal=Refusal(Reason.SIGNATURE_INVALID, str(error)))
        except UnavailableError as error:
            return RegistrationResult(refusal=Refusal(Reason.UNAVAILABLE, str(error)))

    async def _acknowledge_update(self, registration: Registration) -> Signed:
        header, signature = registration.header, registration.signature
        update_id = compute_update_id(header)
        self.verifier.verify_update(update_id, header.trainer, signature)
        if not self.membership.has_certificate(header.trainer, Role.TRAINER, read_fingerprint(signature.certificate)):
            raise RefusalError(Reason.NOT_A_MEMBER, f"the roster does not list this certificate of {header.trainer}")
        self.contacts.record_trainer(header.trainer)

        async def wait_for_copies() -> None:
            if not registration.is_stored:
                # The nodes may lose the next copies in the same way, but full replicas would refuse them.
                if update_id in self.outcomes.missing_since and self.has_writable_majority():
                    raise RefusalError(Reason.BAD_REQUEST, f"update {update_id} was lost; upload it to the replicas")
                raise _PayloadNeededError
            holdings = self.storage.holdings
            if not await self.storage.inventories.wait_until(lambda: holdings.is_durable(update_id), RESPONSE_SECONDS):
                raise _CopiesMissingError(update_id)

        query = SubmitQuery(header.sequence, header.base_version, header.payload_hash, registration.payload_size)
        acknowledgement = await self.submissions.submit_update(update_id, header, query, wait_for_copies, signature)
        return await self.certifier.certify(acknowledgement)
