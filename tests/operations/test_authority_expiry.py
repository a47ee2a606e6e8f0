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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the authority's certificate cannot be extended")
def test_store_is_usable_after_the_authority_expiry(run_volary, create_consortium, start_store, monkeypatch):
    """Only the last check is expected to fail. The error names the authority, and a backup still exports."""
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY_DAYS", 29)
    create_consortium()
    start_store("consortium/store.toml")
    run_volary("export consortium/admin.toml model")
    clock = SimpleNamespace(now=lambda zone: datetime.now(zone) + timedelta(days=30))
    monkeypatch.setattr("volary.identity.expiry.datetime", clock)
    message = None
    try:
        run_volary("status consortium/admin.toml")
    except InputError as error:
        message = str(error)
        assert "authority.crt: the authority's certificate expired" in message
    run_volary("store backup consortium/store.toml backup")
    assert "version 0" in run_volary("export consortium/admin.toml model --backup backup")
    if message is not None:
        pytest.fail(message)
