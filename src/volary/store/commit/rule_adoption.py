"""The rule version that this replica seals and steps with during an upgrade.

An earlier release cannot continue from the state of a later rule version, and every majority must be able to commit.
A majority must compute each step, so the chain keeps its rule version until every replica runs the later one. After an
upgrade from 0.7.0 it also waits for `requires_certificates`, which states that the aggregators are upgraded.
A chain without a rule version that this release has needs only a majority.
"""

from collections.abc import Sequence

from volary.aggregation.registry import RULE_VERSION, RULES
from volary.protocol.chain import Seal
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.store.ledger.view import LedgerView


def select_rule_version(view: LedgerView, replicas: Sequence[ReplicaHealth]) -> int | None:
    """Return None if this replica must leave seals and steps to those of the earlier release."""
    upgraded_count = sum(health.rule_version == RULE_VERSION for health in replicas)
    if view.max_rule_version >= RULE_VERSION:
        return RULE_VERSION
    if view.max_rule_version in RULES and not (upgraded_count == len(replicas) and view.roster.requires_certificates):
        return view.max_rule_version
    if 2 * upgraded_count <= len(replicas):
        return None
    # A chain without a seal. An unreachable replica must not keep a new store from its own release's rule version.
    has_earlier_release = any(health.rule_version == RULE_VERSION - 1 for health in replicas)
    return RULE_VERSION - 1 if has_earlier_release and view.roster.requires_certificates else RULE_VERSION


def retain_rule_version(view: LedgerView, head_seal: Seal | None) -> int:
    """For a restore, which knows no replica's release, and so leaves the adoption to the replicas."""
    rule_version = max(view.max_rule_version if view.is_initialized else 0, head_seal.rule_version if head_seal else 0)
    return rule_version if rule_version in RULES else RULE_VERSION


def require_rule_version(view: LedgerView, replicas: Sequence[ReplicaHealth]) -> int:
    """The error is transient, so a client fails over to a replica of the earlier release."""
    if (rule_version := select_rule_version(view, replicas)) is None:
        raise UnavailableError(
            f"this replica seals only once a majority of the replicas has rule_version {RULE_VERSION}"
        )
    return rule_version
