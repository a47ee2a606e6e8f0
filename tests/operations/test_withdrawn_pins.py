"""A store in which `store recover` of release 0.7.0 has withdrawn version numbers."""

import contextlib
import sqlite3
import zlib

import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file

from tests.support.cluster import OBSERVER_ID
from tests.support.restore import create_backup, restore_store, stop_replicas
from tests.support.trainers import download_model
from volary.protocol.encoding import encode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.store.config import RetentionConfig
from volary.store.ledger.view import CONTROL_KEY, LOSSES_KEY

pytestmark = pytest.mark.integration


def write_recovery(cluster, min_version, has_loss=True):
    """Write the keys as that release did, and delete the files that it lacked. Release 0.6.0 wrote no loss."""
    loss = {"epoch": 0, "first_version": 2, "last_version": min_version - 1, "roster_number": 0, "earlier_ranges": []}
    loss |= {"recovery_request_id": "", "recovery_roster_hash": "", "recovery_version": 5, "reconnection_version": 1}
    control = {"epoch": 1, "is_halted": False, "min_version": min_version, "rollback_pairs": []}
    cluster.call(stop_replicas(cluster))
    directory = cluster.configs[0].data_directory
    with contextlib.closing(sqlite3.connect(directory / "metadata.sqlite")) as database, database:
        for key, value in (
            (CONTROL_KEY, control),
            (LOSSES_KEY, [loss] if has_loss else []),
            ("volary/1/branch_points", [[2, b"1234", False]]),
        ):
            query = "REPLACE INTO entries SELECT ?, ?, max(revision) + 1 FROM entries"
            database.execute(query, (key.encode(), data := encode_object(value)))
            query = "REPLACE INTO checksums SELECT key, revision, ? FROM entries WHERE key = ?"
            database.execute(query, (zlib.crc32(data), key.encode()))
    for name in ("ledger", "verified_head"):
        (directory / name).unlink()
    for name in ("verified_evaluation", "verified_changes"):
        (directory / name).unlink(missing_ok=True)
    cluster.call(cluster.start_replicas(0))


@pytest.mark.parametrize(
    "cluster", [{"retention": RetentionConfig(delta_versions=4, snapshot_interval=2)}], indirect=True
)
def test_withdrawn_numbers_name_no_model_and_a_backup_exports_their_pins(cluster, run_volary):
    cluster.call(cluster.commit_versions(5))
    run_volary("pin admin.toml 3")
    run_volary("export admin.toml expected --version 3")
    write_recovery(cluster, min_version=5)
    for is_restored in (False, True):
        if is_restored:
            cluster.call(restore_store(cluster))
        cluster.call(cluster.commit_versions(7))
        cluster.call(cluster.replicas[0].archive.apply_retention())
        for command in ("export admin.toml model --version 3", "pin admin.toml 4", "rollback admin.toml 2"):
            with pytest.raises(RefusalError, match="names no model"):
                run_volary(command)
        assert cluster.call(cluster.call(cluster.connect(OBSERVER_ID)).get_status()).withdrawn_pins == (3,)
        backup = cluster.call(create_backup(cluster))
        assert "the withdrawn version 3" in run_volary(f"export admin.toml actual --version 3 --backup {backup}")
        np.testing.assert_equal(load_file("actual"), load_file("expected"))
        with safe_open("actual", "numpy") as actual:
            assert actual.metadata()["withdrawn_version"] == "3" and "version" not in actual.metadata()
        with pytest.raises(RefusalError, match="names no model"):
            run_volary(f"export admin.toml actual --version 2 --backup {backup}")
    run_volary("unpin admin.toml 3")
    assert not cluster.replicas[0].archive.get_plan().is_retained(3)


def test_unfinished_recovery_counts_as_a_halt_and_a_restore_ends_it(cluster):
    cluster.call(cluster.commit_versions(3))
    model = cluster.call(download_model(cluster, 1))
    write_recovery(cluster, min_version=10)
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        cluster.call(cluster.call(cluster.connect(OBSERVER_ID, timeout=0)).poll_head())
    assert cluster.call(restore_store(cluster)).restored_version == 1
    assert np.array_equal(cluster.call(download_model(cluster)), model)
    cluster.call(cluster.commit_versions())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="release 0.6.0 records no range of lost numbers")
def test_number_that_a_recovery_by_release_0_6_0_skipped_names_no_model(cluster):
    cluster.call(cluster.commit_versions(4))
    write_recovery(cluster, min_version=4, has_loss=False)
    with pytest.raises(RefusalError, match="names no model"):
        cluster.call(download_model(cluster, 3))
