"""The messages of the one peer endpoint that signs statements."""

from enum import IntEnum
from typing import TypeAlias

import msgspec

from volary.protocol.messages import Acknowledgement, HeadStatement
from volary.protocol.statements import (
    CheckpointStatement,
    EvaluationStatement,
    ModelStatement,
    OutcomeStatement,
    PinsStatement,
    ReportsStatement,
    StateStatement,
    StepStatement,
)

STATEMENTS_PATH = "/v1/peer/statements"
MAX_BATCH_SIZE = 1024

Statement: TypeAlias = (
    HeadStatement
    | Acknowledgement
    | OutcomeStatement
    | StepStatement
    | ModelStatement
    | StateStatement
    | EvaluationStatement
    | CheckpointStatement
    | ReportsStatement
    | PinsStatement
)


class Verdict(IntEnum):
    CONFIRMED = 0
    PENDING = 1
    """The replica is still computing or receiving what decides it. Ask again."""
    UNKNOWN = 2
    """The replica cannot tell."""
    REFUTED = 3
    """The replica's own state contradicts the statement."""


class Answers(msgspec.Struct, frozen=True):
    certificate: bytes
    answers: list[bytes | Verdict]
    """For each statement of the request: the replica's signature, or why it gives none."""
