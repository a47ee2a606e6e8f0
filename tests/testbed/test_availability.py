"""The test bed expects a quorum in exactly the cases in which the manual says that the store serves or recovers."""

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
    "removed replica resumes, of 3": (3, [(10, "pause", "0"), (45, "stop", "1"), (46, "resume", "0")], False),
    "paused replica is not yet removed": (3, [(10, "pause", "0"), (25, "stop", "1"), (26, "resume", "0")], True),
    "reboot 25 s after a closed port": (3, [(10, "stop", "0"), (35, "stop", "1"), (37, "start", "1")], True),
    "reboot 25 s after a silent port": (3, [(10, "pause", "0"), (35, "stop", "1"), (37, "start", "1")], False),
    "reboot 45 s after a silent port": (3, [(10, "pause", "0"), (55, "stop", "1"), (57, "start", "1")], True),
    "two down, and a third restarts": (5, [(10, "stop", "01"), (40, "stop", "2"), (42, "start", "2")], False),
    "two down, and a short pause": (5, [(10, "stop", "01"), (40, "pause", "2"), (60, "resume", "2")], True),
    "two down, and a long pause": (5, [(10, "stop", "01"), (40, "pause", "2"), (75, "resume", "2")], False),
    "all return after a wait": (5, [(10, "stop", "012"), (12, "start", "2"), (99, "start", "01")], True),
    "restarts do not accumulate": (3, [(10, "stop", "0"), (12, "start", "0"), (20, "stop", "1")], True),
}


@pytest.mark.parametrize(("replica_count", "steps", "has_quorum"), SCHEDULES.values(), ids=SCHEDULES)
def test_start_gate_delays_the_quorum_but_never_hides_a_running_majority(replica_count, steps, has_quorum):
    availability, is_up_by_node = ReplicaAvailability(replica_count), {}
    for time, action, nodes in [(0, "resume", "01234"[:replica_count]), *steps]:
        for node in nodes:
            is_up = is_up_by_node[node] = action in ("start", "resume")
            event = NodeEvent(node, Role.REPLICA, is_up, action == "start", action == "stop", time=time)
            availability.apply_event(event)
    assert availability.has_quorum == has_quorum
    assert availability.has_majority == (2 * sum(is_up_by_node.values()) > replica_count)
