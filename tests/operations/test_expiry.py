"""An expired certificate is named, and the holder of the authority's key can always replace it."""

import contextlib
import json
from datetime import datetime, timedelta

import pytest

from tests.support.trainers import RecordedTrainer, poll_until, revoke_member
from volary.identity import certificates, expiry
from volary.identity.certificates import compute_fingerprint, create_authority, create_private_key, extend_certificate
from volary.identity.pem import load_authority, load_certificate
from volary.protocol.errors import InputError, Reason, RefusalError

pytestmark = pytest.mark.integration


@contextlib.contextmanager
def shift_clock(module, day_count):
    class ShiftedDatetime(datetime):
        @classmethod
        def now(cls, tz=None):
            return super().now(tz) + timedelta(days=day_count)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(module, "datetime", ShiftedDatetime)
        yield


def test_consortium_returns_after_every_certificate_expired(run_volary, create_consortium, start_store):
    with shift_clock(certificates, -400):
        create_consortium()
    with pytest.raises(InputError, match=r"expired.*consortium extend"):
        run_volary("status consortium/store.toml")
    run_volary("consortium extend consortium/admin.toml consortium/store.crt")
    start_store("consortium/store.toml")
    run_volary("consortium renew consortium/admin.toml --bank consortium --role admin consortium/admin.csr")
    run_volary("consortium revoke consortium/admin.toml consortium --old-certificates")
    report = json.loads(run_volary("audit consortium/admin.toml --json"))
    assert (report["verdict"], report["roster_count"]) == ("passed", 3)


def test_extended_certificate_is_accepted_until_its_member_is_revoked(cluster, run_volary):
    path = cluster.consortium.credentials["operator/observer"].certificate
    for _ in range(2):
        run_volary(f"consortium extend admin.toml {path} --validity-days 1000")
    run_volary("status observer.toml")
    cluster.call(revoke_member(cluster, "operator/observer"))
    with pytest.raises(RefusalError) as raised:
        run_volary("status observer.toml")
    assert raised.value.reason is Reason.NOT_A_MEMBER
    with pytest.raises(InputError, match="not a member certificate"):
        extend_certificate(create_authority(), load_certificate(path))


def test_authority_cannot_move_a_fingerprint_to_another_key(cluster):
    authority = load_authority(cluster.consortium.directory)
    original = load_certificate(cluster.consortium.credentials[cluster.admin_id].certificate)
    names = list(certificates._get_alternative_names(extend_certificate(authority, original)))
    other = certificates._sign_certificate(authority, original.subject, create_private_key().public_key(), names, 1)
    assert compute_fingerprint(other) != compute_fingerprint(original)


def test_running_trainer_warns_of_its_expiry_and_then_names_it(cluster, caplog, monkeypatch):
    monkeypatch.setattr("volary.trainer.follower.POLL_SECONDS", 0.05)
    with pytest.raises(InputError, match="the certificate expired on"), RecordedTrainer(cluster, 3) as trainer:
        with shift_clock(expiry, 350):
            poll_until(lambda: "the certificate expires on" in caplog.text)
        assert caplog.text.count("the certificate expires on") == 1
        with shift_clock(expiry, 366):
            poll_until(lambda: trainer.synchronize() > 0)
