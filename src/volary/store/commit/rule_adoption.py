"""When this release's rule version may enter a seal.

An earlier release cannot continue from the state of a later rule version. During an upgrade, the chain therefore stays
with the earlier one until a majority runs the later one: every majority then has a replica that can commit.
"""

from collections.abc import Sequence

from volary.aggregation.registry import RULE_VERSION
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.store.ledger.view import LedgerView


def is_rule_adopted(view: LedgerView, replicas: Sequence[ReplicaHealth]) -> bool:
    upgraded_count = sum(health.rule_version == RULE_VERSION for health in replicas)
    return view.max_rule_version >= RULE_VERSION or 2 * upgraded_count > len(replicas)


def check_rule_adopted(view: LedgerView, replicas: Sequence[ReplicaHealth]) -> None:
    """The error is transient, so a client fails over to a replica of the earlier release."""
    if not is_rule_adopted(view, replicas):
        raise UnavailableError(
            f"this replica seals only once a majority of the replicas has rule_version {RULE_VERSION}"
        )
