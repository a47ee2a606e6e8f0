"""The test bed expects commits in exactly the cases in which the manual says that the store serves or recovers."""

import pytest

from volary.protocol.roster import Role
from volary.testbed.checking.availability import ReplicaAvailability
from volary.testbed.checking.history import NodeEvent

SCHEDULES = {
    "minority fails": (5, [(10, "stop", "01")], True),
    "majority fails": (5, [(10, "stop", "012")], False),
    "power loss at all": (3, [(10, "stop", "012"), (99, "start", "012")], True),
    "power loss, and one does not return": (5, [(10, "stop", "01234"), (12, "start", "0123")], False),
    "reboot beside a removed replica": (3, [(10, "stop", "0"), (40, "stop", "1"), (42, "start", "1")], True),
    "power loss beside a removed replica": (5, [(10, "stop", "0"), (40, "stop", "1234"), (42, "start", "1234")], True),
    "reboot before the removal, of 3": (3, [(10, "stop", "0"), (12, "stop", "1"), (99, "start", "1")], False),
    "reboot before the removal, of 5": (5, [(10, "stop", "0"), (12, "stop", "1"), (14, "start", "1")], True),
    "removed replica returns, of 3": (3, [(10, "stop", "0"), (40, "stop", "1"), (42, "start", "0")], False),
    "removed replica resumes, of 3": (3, [(10, "stop", "0"), (25, "stop", "1"), (26, "resume", "0")], False),
    "two down, and a third restarts": (5, [(10, "stop", "01"), (40, "stop", "2"), (42, "start", "2")], False),
    "two down, and a short pause": (5, [(10, "stop", "01"), (40, "stop", "2"), (60, "resume", "2")], True),
    "two down, and a long pause": (5, [(10, "stop", "01"), (40, "stop", "2"), (75, "resume", "2")], False),
    "all return after a wait": (5, [(10, "stop", "012"), (12, "start", "2"), (99, "start", "01")], True),
    "restarts do not accumulate": (3, [(10, "stop", "0"), (12, "start", "0"), (20, "stop", "1")], True),
}


@pytest.mark.parametrize(("replica_count", "steps", "has_majority"), SCHEDULES.values(), ids=SCHEDULES)
def test_replica_that_waits_at_the_gate_counts_as_down(replica_count, steps, has_majority):
    availability = ReplicaAvailability(replica_count)
    for index in range(replica_count):
        availability.apply_event(NodeEvent(str(index), Role.REPLICA, True, time=0))
    for time, action, nodes in steps:
        for node in nodes:
            availability.apply_event(NodeEvent(node, Role.REPLICA, action != "stop", action == "start", time=time))
    assert availability.has_majority == has_majority
