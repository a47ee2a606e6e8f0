"""A pin whose number a second history has used names no model, but its parameters remain until an unpin."""

import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file

from tests.operations.test_recovery import OBSERVER_ID, RestorableStore
from volary.cli.status_report import print_status
from volary.client.download import download_version
from volary.protocol.errors import Reason, RefusalError
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration


def test_admin_exports_a_withdrawn_pin_until_it_is_unpinned(cluster, run_volary, capsys):
    store = RestorableStore(cluster)
    store.commit_versions()
    store.create_backup()
    witness = store.commit_versions(3)
    store.restore_backup()
    archive = cluster.replicas[0].archive
    archive._config = RetentionConfig(delta_versions=2, snapshot_interval=2)
    store.commit_versions(3)
    run_volary("pin admin.toml 3")
    run_volary("export admin.toml expected --version 3")
    store.halt_store(witness)
    assert "`export --withdrawn`" in run_volary("store recover admin.toml")
    store.commit_versions(6)
    run_volary("pin admin.toml 10")
    store.call(archive.apply_retention())
    assert not archive.get_plan().is_retained(4)

    store.assert_names_no_model(3)
    print_status(store.call(store.connect(OBSERVER_ID).get_status()))
    assert "Pinned         10\nWithdrawn pins 3\n" in capsys.readouterr().out
    run_volary("export admin.toml actual --version 3 --withdrawn")
    np.testing.assert_equal(load_file("actual"), load_file("expected"))
    with safe_open("actual", "numpy") as actual, safe_open("expected", "numpy") as expected:
        expected_metadata = expected.metadata()
        del expected_metadata["origin"]
        expected_metadata["withdrawn_version"] = expected_metadata.pop("version")
        assert actual.metadata() == expected_metadata
    with pytest.raises(RefusalError, match=Reason.ROLE_FORBIDDEN):
        store.call(download_version(store.connect(OBSERVER_ID), 3, is_withdrawn=True))

    run_volary("unpin admin.toml 3")
    assert not archive.get_plan().is_retained(3)
    assert store.call(store.connect(OBSERVER_ID).get_status()).withdrawn_pins == ()
    for version in (3, 10):
        with pytest.raises(RefusalError, match="not a pin whose number was withdrawn"):
            run_volary(f"export admin.toml actual --version {version} --withdrawn")
