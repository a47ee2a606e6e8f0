"""Privacy policies for tests."""

import datetime

from volary.protocol.privacy import SECONDS_PER_HOUR, PrivacyPolicy


def create_policy(start_time=0.0, lifetime_seconds=3600.0, **fields):
    start = datetime.datetime.fromtimestamp(start_time, datetime.UTC)
    return PrivacyPolicy(start_time=start, lifetime_hours=lifetime_seconds / SECONDS_PER_HOUR, **fields)
