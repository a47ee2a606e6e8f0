"""Rejections, discards and data problems in words, for the command line and the dashboard."""

from volary.protocol.monitoring import DataProblem, SplitProblem

DATA_PROBLEM_DESCRIPTIONS: dict[str, str] = {
    DataProblem.REFRESH_FAILED: "its last data refresh failed",
    DataProblem.NO_RECORDS: "it has no training records",
    SplitProblem.EMPTY_HOLDOUT: "its holdout lacks frauds or legitimate records",
    SplitProblem.MISDATED_RECORDS: "some of its records have implausibly late dates",
    SplitProblem.PENDING_LABELS: "its newer records wait for final labels",
    SplitProblem.UNLABELLED_RECORDS: "most of its records have no label",
}

REJECTION_DESCRIPTIONS = {
    "stale": "its base version was more than S versions old",
    "revoked": "its trainer was removed from the roster",
    "enrolment_waiting": "too few of the trainers that were enrolled with it have started",
    "rolled_back": "an admin rolled the model back, or restored the store, while it was pending",
    "buffer_discarded": "stale or revoked updates kept the buffer below K",
    "payload_unavailable": "every replica had lost its payload",
    "payload_malformed": "its payload could not be decoded",
    "empty": "it changed no parameter",
    "zero_scale": "the aggregation rule scaled it to zero",
    "opposed": "its trainer's updates oppose those of the others, or keep pushing the model one way",
    "drifting": "its trainer keeps moving the model in a direction that the others do not share",
    "colluding": "it was too similar to other trainers' updates",
    "distant": "it was too far from the other updates",
}


def describe_rejection(reason: str) -> str:
    """A record may hold a reason of a custom rule or of another release."""
    return REJECTION_DESCRIPTIONS.get(reason, f"the aggregation rule gave the reason {reason}")
