"""Interrupted, repeated and concurrent membership commands lock no member out."""

import functools
import itertools
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.interruption import run_interrupted
from volary.cli import consortium
from volary.client.store_client import StoreClient
from volary.configuration import load_config
from volary.identity.pem import load_certificate
from volary.identity.roster import revoke_members
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.operations.issuance import Issuance
from volary.protocol.errors import InputError
from volary.store.config import StoreConfig

pytestmark = pytest.mark.integration

ADD = "consortium add admin.toml --bank west west/one.csr"
RENEW = "consortium renew admin.toml --bank west west/one.csr"


def get_members(run_volary, config="admin.toml"):
    return json.loads(run_volary(f"consortium show {config} --json --timeout 0"))["members"]


def fail_before_files(run_volary, command):
    """Run `command` until the store has accepted its roster."""

    def fail_to_write(*_):
        raise OSError("No space left on device")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(InputError, match="No space"):
        patch.setattr(Issuance, "write_files", fail_to_write)
        run_volary(command)


@pytest.fixture
def member(cluster, run_volary):
    """`west/one` is a trainer, and `running/` is a copy of its files."""
    run_volary("consortium request west/one")
    run_volary(ADD)
    shutil.copytree("west", "running")


def test_add_and_renew_are_repeatable_after_an_interruption_at_each_write(cluster, run_volary):
    for step_index in itertools.count():
        bank, interruptions = f"west{step_index}", []
        run_volary(f"consortium request {bank}/one {bank}/two")
        for action, fingerprint_count in (("add", 1), ("renew", 2)):
            command = f"consortium {action} admin.toml --bank {bank} {bank}/one.csr {bank}/two.csr --role observer"
            interruptions.append(run_interrupted(functools.partial(run_volary, command), step_index))
            for path in Path(bank).glob("*.toml"):
                get_members(run_volary, path)
            run_volary(command)
            for name in ("one", "two"):
                members = get_members(run_volary, f"{bank}/{name}.toml")
                assert len(members[f"{bank}/{name}"]["fingerprints"]) == fingerprint_count
            assert {path.suffix for path in Path(bank).iterdir()} == {".crt", ".csr", ".key", ".roster", ".toml"}
            if action == "add":
                shutil.copytree(bank, f"running-{bank}")
        for name in ("one", "two"):
            get_members(run_volary, f"running-{bank}/{name}.toml")
        if not any(interruptions):
            break
    assert step_index >= 16


def test_later_renewal_extends_the_newer_certificate(member, run_volary):
    run_volary(f"{RENEW} --validity-days 100")
    members, expiry_time = get_members(run_volary), load_certificate(Path("west/one.crt")).not_valid_after_utc
    run_volary(f"{RENEW} --validity-days 300")
    assert (load_certificate(Path("west/one.crt")).not_valid_after_utc - expiry_time).days == 200
    assert get_members(run_volary, "west/one.toml") == get_members(run_volary, "running/one.toml") == members


def test_third_certificate_replaces_only_an_undelivered_one(member, run_volary):
    command = "consortium renew admin.toml --bank west inbox/one.csr"
    for directory in ("first", "second", "third"):
        run_volary(f"consortium request west/one --output-directory {directory}")
    Path("inbox").mkdir()
    shutil.copy("first/one.csr", "inbox")
    fail_before_files(run_volary, command)
    shutil.copy("second/one.csr", "inbox")
    run_volary(command)
    shutil.copytree("inbox", "second", dirs_exist_ok=True)
    shutil.copy("third/one.csr", "inbox")
    with pytest.raises(InputError, match="--old-certificates"):
        run_volary(command)
    assert get_members(run_volary, "running/one.toml") == get_members(run_volary, "second/one.toml")


def test_request_of_a_revoked_key_is_refused(member, run_volary):
    run_volary("consortium request west/one --output-directory rotated")
    run_volary("consortium renew admin.toml --bank west rotated/one.csr")
    run_volary("consortium revoke admin.toml west --old-certificates")
    with pytest.raises(InputError, match="was revoked"):
        run_volary(RENEW)
    shutil.copy("west/one.csr", "rotated")
    with pytest.raises(InputError, match=r"not the request of rotated/one\.key"):
        run_volary("consortium renew admin.toml --bank west rotated/one.csr")
    assert len(get_members(run_volary, "rotated/one.toml")["west/one"]["fingerprints"]) == 1


def test_certificate_of_another_member_is_not_overwritten(member, run_volary):
    run_volary("consortium request east/one")
    shutil.copy("east/one.csr", "west")
    with pytest.raises(InputError, match="belongs to another member"):
        run_volary("consortium add admin.toml --bank east west/one.csr")
    assert "east/one" not in get_members(run_volary, "west/one.toml")


def test_admin_cannot_revoke_the_certificate_that_it_uses(cluster, run_volary):
    for directory in ("lost", "rotated"):
        run_volary(f"consortium request consortium/admin --output-directory {directory}")
        run_volary(f"consortium renew admin.toml --bank consortium --role admin {directory}/admin.csr")
        with pytest.raises(InputError, match="that the command uses"):
            run_volary("consortium revoke admin.toml consortium/admin --old-certificates")
    run_volary("consortium revoke rotated/admin.toml consortium/admin --old-certificates")


def test_empty_configuration_is_replaced_and_an_edited_one_is_kept(member, run_volary):
    path = Path("west/one.toml")
    generated = path.read_text()
    for text, expected in (("", generated), (f"{generated}# edited\n",) * 2):
        path.write_text(text)
        run_volary(ADD)
        assert path.read_text() == expected


def test_concurrent_commands_for_one_request_both_leave_a_listed_certificate(cluster, run_volary, monkeypatch):
    barrier, put_roster = threading.Barrier(2), StoreClient.put_roster

    async def put_after_other_command(client, signed):
        """Without a lock, both commands have saved a certificate before either roster is sent."""
        try:
            barrier.wait(1)
        except threading.BrokenBarrierError:
            barrier.abort()
        await put_roster(client, signed)

    run_volary("consortium request west/one")
    monkeypatch.setattr(StoreClient, "put_roster", put_after_other_command)
    with ThreadPoolExecutor(2) as executor:
        arguments = Path("admin.toml"), [Path("west/one.csr")], "west"
        for future in [executor.submit(consortium.add_applicants, *arguments) for _ in range(2)]:
            future.result()
    assert len(get_members(run_volary, "west/one.toml")["west/one"]["fingerprints"]) == 1


@pytest.mark.parametrize("cluster", [{"replica_count": 3}], indirect=True)
def test_interrupted_add_with_another_url_names_the_remedy(cluster, run_volary):
    run_volary("consortium request west/store")
    command = f"consortium add admin.toml west/store.csr --bank west --role replica --peer-url {cluster.reserve_url()}"
    wrong_url, url = cluster.reserve_url(), cluster.reserve_url()
    fail_before_files(run_volary, f"{command} --url {wrong_url}")
    with pytest.raises(InputError, match="revoke it and add it again"):
        run_volary(f"{command} --url {url}")
    run_volary("consortium revoke admin.toml west/store")
    run_volary(f"{command} --url {url}")
    assert get_members(run_volary)["west/store"]["url"] == url
    assert url.endswith(f":{load_config(Path('west/store.toml'), StoreConfig).listen_port}")


def test_change_whose_response_was_lost_is_not_applied_again(cluster):
    signer = Signer(cluster.consortium.credentials[cluster.admin_id])
    client, other_client = (cluster.call(cluster.connect(cluster.admin_id)) for _ in range(2))

    async def put_twice(signed):
        await other_client.put_roster(signed)
        await change_roster(other_client, signer, lambda old: old)
        await other_client.put_roster(signed)

    client.put_roster = put_twice
    roster = cluster.call(change_roster(client, signer, lambda old: revoke_members(old, cluster.trainer_ids[:1])))
    assert (roster.number, cluster.replicas[0].membership.roster.number) == (1, 2)
