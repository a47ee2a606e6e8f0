import pytest

from volary.client.http_response import MAX_HEADER_SIZE, HttpProtocolError, ResponseParser
from volary.protocol.errors import IntegrityError

OK = b"HTTP/1.1 200 OK\r\n"
CHUNKED = OK + b"Transfer-Encoding: chunked\r\n\r\n"


def parse_response(data, part_size=2**20, max_size=100, received=None):
    parser = ResponseParser(max_size, received)
    for start in range(0, len(data), part_size):
        assert not parser.is_complete
        parser.feed_bytes(data[start : start + part_size])
    return parser


@pytest.mark.parametrize(
    ("data", "status", "body", "allows_reuse"),
    [
        (OK + b"X-Content-Length: 9\r\ncontent-length: 6\r\n\r\na\r\n\r\nb", 200, b"a\r\n\r\nb", True),
        (b"HTTP/1.1 100 Continue\r\n\r\n" * 2 + OK + b"Content-Length: 0\r\n\r\n", 200, b"", True),
        (b"HTTP/1.1 204 No Content\r\n\r\n", 204, b"", True),
        (CHUNKED + b"2\r\n\r\n\r\nA;name=value\r\n0123456789\r\n0\r\nTrailer: 1\r\n\r\n", 200, b"\r\n0123456789", True),
        (b"HTTP/1.1 429 Busy\r\nConnection: close\r\nContent-Length: 1\r\n\r\nx", 429, b"x", False),
        (b"HTTP/1.0 200 OK\r\nContent-Length: 1\r\n\r\nx", 200, b"x", False),
    ],
)
def test_result_does_not_depend_on_the_segmentation(data, status, body, allows_reuse):
    for part_size in range(1, len(data) + 1):
        parser = parse_response(data, part_size)
        assert parser.is_complete
        assert (parser.status, parser.get_body(), parser.allows_reuse) == (status, body, allows_reuse)


@pytest.mark.parametrize("excess", [b"y", OK + b"Content-Length: 1\r\n\r\ny"])
def test_bytes_after_the_response_forbid_reuse(excess):
    parser = parse_response(OK + b"Content-Length: 1\r\n\r\nx" + excess)
    assert (parser.get_body(), parser.allows_reuse) == (b"x", False)


@pytest.mark.parametrize(
    ("status", "body", "expected_received"), [(206, b"abcxy", b"abcxy"), (200, b"xy", b"xyc"), (404, b"xy", b"abc")]
)
def test_only_a_partial_response_continues_the_received_bytes(status, body, expected_received):
    received = bytearray(b"abc")
    parser = parse_response(b"HTTP/1.1 %d \r\nContent-Length: 2\r\n\r\nxy" % status, received=received)
    assert (parser.get_body(), received) == (body, expected_received)


@pytest.mark.parametrize(
    "data",
    [
        b"SSH-2.0\r\n\r\n",
        OK + b"\r\n",
        OK + b"Content-Length: -1\r\n\r\n",
        OK + b"Name: " + b"x" * MAX_HEADER_SIZE,
        b"HTTP/1.1 101 Switching\r\nConnection: upgrade\r\nUpgrade: other\r\n\r\n",
        CHUNKED + b"0\r\nTrailer: " + b"x" * 2 * MAX_HEADER_SIZE,
        CHUNKED + b"-1\r\n",
        CHUNKED + b"1\r\nxy\r\n",
        CHUNKED + b"1" * MAX_HEADER_SIZE,
    ],
    ids=range(9),
)
def test_malformed_response_is_refused(data):
    with pytest.raises(HttpProtocolError):
        parse_response(data, part_size=100)


@pytest.mark.parametrize("data", [OK + b"Content-Length: 999\r\n\r\nabcd", CHUNKED + b"2\r\nab\r\n2\r\ncd"])
def test_body_above_max_size_is_discarded(data):
    with pytest.raises(IntegrityError, match="max_size 3"):
        parse_response(data, max_size=3, received=(received := bytearray()))
    assert not received
