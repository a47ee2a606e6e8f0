import pytest

from volary.client.relay_listener import RelayListener
from volary.protocol.errors import InputError


async def test_host_name_with_an_empty_label_is_an_input_error():
    with pytest.raises(InputError, match=r"cannot listen on a\.\.b"):
        async with RelayListener(None, None, None).listen("a..b", 0):
            pytest.fail("the relay listens")
