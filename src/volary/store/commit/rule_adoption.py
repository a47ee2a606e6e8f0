"""The rule version that this replica seals and steps with during an upgrade.

An earlier release cannot continue from the state of a later rule version, and every majority must be able to commit.
With certificates, a majority must compute each step, so the chain keeps its rule version until every replica runs the
later one. Without them, one replica of each majority suffices, so a majority must run it.
"""

from collections.abc import Sequence

from volary.aggregation.registry import RULE_VERSION, RULES
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.store.ledger.view import LedgerView


def select_rule_version(view: LedgerView, replicas: Sequence[ReplicaHealth]) -> int | None:
    """Return None if this replica must leave seals and steps to those of the earlier release."""
    upgraded_count = sum(health.rule_version == RULE_VERSION for health in replicas)
    if view.max_rule_version >= RULE_VERSION or upgraded_count == len(replicas):
        return RULE_VERSION
    if view.max_rule_version in RULES and view.roster.requires_certificates:
        return view.max_rule_version
    return RULE_VERSION if 2 * upgraded_count > len(replicas) else None


def require_rule_version(view: LedgerView, replicas: Sequence[ReplicaHealth]) -> int:
    """The error is transient, so a client fails over to a replica of the earlier release."""
    if (rule_version := select_rule_version(view, replicas)) is None:
        raise UnavailableError(
            f"this replica seals only once a majority of the replicas has rule_version {RULE_VERSION}"
        )
    return rule_version
