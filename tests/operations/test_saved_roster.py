"""A member's commands start from the roster that the admin gave it, or that its last command saw."""

from pathlib import Path

import pytest

from volary.client.saved_roster import read_trusted_roster
from volary.protocol.errors import InputError

pytestmark = pytest.mark.integration


def test_enrolment_writes_the_roster_and_commands_keep_it_current(cluster, run_volary):
    run_volary("consortium request north/viewer")
    run_volary("consortium add admin.toml --bank north --role observer north/viewer.csr")
    path, admin_path = Path("north/viewer.roster"), cluster.consortium.credentials[cluster.admin_id].certificate
    assert read_trusted_roster(path).number == 1
    run_volary("consortium set admin.toml --max-staleness 64")
    assert read_trusted_roster(admin_path.with_suffix(".roster")).number == 2
    run_volary("export north/viewer.toml model")
    assert read_trusted_roster(path).number == 2
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InputError, match=r"viewer\.roster"):
        run_volary("export north/viewer.toml model")
