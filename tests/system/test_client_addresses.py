"""The Python client's validation of an address."""

import pytest

from blockrelay_client import Endpoint, MalformedDataError


@pytest.mark.parametrize(
    "address", ["a..b:1", "localhost:65536", "localhost:" + "9" * 20, "7341", "unix:\ud800"]
)
def test_malformed_address_raises_a_relay_error(address):
    with pytest.raises(MalformedDataError, match="address="):
        Endpoint(address, "token")


@pytest.mark.parametrize("address", ["[::1]:65535", "localhost.:1", "unix:/a..b"])
def test_valid_address_is_accepted(address):
    assert Endpoint(address, "token").address == address
