import numpy as np
import pytest

from volary.identity.provisioning import MemberSpec, provision_consortium
from volary.protocol.roster import Role

MEMBERS = [
    MemberSpec("north/store", Role.REPLICA, "https://store.north.example:7443", "https://192.0.2.7:2380"),
    MemberSpec("north/trainer", Role.TRAINER),
    MemberSpec("south/trainer", Role.TRAINER),
    MemberSpec("south/aggregator", Role.AGGREGATOR),
    MemberSpec("south/observer", Role.OBSERVER),
    MemberSpec("consortium/admin", Role.ADMIN),
    MemberSpec("south/admin", Role.ADMIN),
]
TENSORS = {"weight": np.arange(6, dtype=np.float32).reshape(2, 3)}


@pytest.fixture
def consortium(tmp_path):
    return provision_consortium(tmp_path / "own", MEMBERS, TENSORS, application=b"text")


@pytest.fixture
def other_consortium(tmp_path):
    return provision_consortium(tmp_path / "other", MEMBERS, TENSORS)
