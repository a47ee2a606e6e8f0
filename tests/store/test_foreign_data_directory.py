import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster
from volary.protocol.errors import InputError
from volary.store.server.process import initialize_store

pytestmark = pytest.mark.integration


async def test_init_refuses_the_data_directory_of_another_chain(tmp_path):
    async with Cluster(tmp_path / "first") as first:
        await first.commit_versions()
    async with Cluster(tmp_path / "second") as second:
        config = replace(second.configs[0], data_directory=first.configs[0].data_directory)
        with pytest.raises(InputError, match="another chain"):
            initialize_store(config)
    assert initialize_store(first.configs[0])
