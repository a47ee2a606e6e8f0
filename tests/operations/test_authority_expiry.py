"""The authority's certificate cannot be extended, so operators must learn of its expiry in advance."""

import pytest

from volary.identity import certificates

pytestmark = pytest.mark.integration


def test_status_reports_the_authority_expiry(run_volary, create_consortium, start_store, monkeypatch):
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY_DAYS", 29)
    create_consortium()
    start_store("consortium/store.toml")
    assert "certificate expiry on" in run_volary("status consortium/admin.toml")
