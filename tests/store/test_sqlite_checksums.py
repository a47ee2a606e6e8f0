"""The metadata store of a one-replica deployment refuses a file whose entries and checksums differ."""

import pytest

from volary.protocol.errors import InputError
from volary.store.metadata.interface import Transaction
from volary.store.metadata.sqlite import SqliteMetadataStore


@pytest.mark.parametrize(
    "damage", ["DELETE FROM entries", "DELETE FROM checksums", "UPDATE entries SET revision = 1, value = x'00'"]
)
async def test_sqlite_refuses_an_entry_without_its_checksum_and_the_reverse(tmp_path, damage):
    store = SqliteMetadataStore(path := tmp_path / "metadata.sqlite")
    await store.transact([Transaction([], [("key", b"value")])])
    store._connection.execute(damage)
    await store.close()
    with pytest.raises(InputError, match="damaged"):
        SqliteMetadataStore(path)
