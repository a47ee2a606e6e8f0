"""The authority's certificate cannot be extended, so operators must learn of its expiry in advance."""

from datetime import datetime, timedelta
from types import SimpleNamespace

import pytest

from volary.identity import certificates
from volary.protocol.errors import InputError

pytestmark = pytest.mark.integration


def test_status_reports_the_authority_expiry(run_volary, create_consortium, start_store, monkeypatch):
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY_DAYS", 29)
    create_consortium()
    start_store("consortium/store.toml")
    assert "certificate expiry on" in run_volary("status consortium/admin.toml")


def test_error_names_the_expired_authority_and_a_backup_still_exports(
    run_volary, create_consortium, start_store, monkeypatch
):
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY_DAYS", 29)
    create_consortium()
    start_store("consortium/store.toml")
    run_volary("export consortium/admin.toml model")
    clock = SimpleNamespace(now=lambda zone: datetime.now(zone) + timedelta(days=30))
    monkeypatch.setattr("volary.identity.expiry.datetime", clock)
    with pytest.raises(InputError, match=r"authority\.crt: the authority's certificate expired"):
        run_volary("status consortium/admin.toml")
    run_volary("store backup consortium/store.toml backup")
    assert "version 0" in run_volary("export consortium/admin.toml model --backup backup")
