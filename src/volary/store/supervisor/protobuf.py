"""The part of the protobuf wire format that etcd's files use: varints and length-delimited fields."""

from volary.protocol.errors import IntegrityError


def parse_message(
    message: bytes, all_strings: list[tuple[int, bytes]] | None = None
) -> tuple[dict[int, int], dict[int, bytes]]:
    """Return the varint fields and the length-delimited fields by number. A repeated field has its last value.

    Each length-delimited field is also appended to `all_strings`, with its number.
    """
    integers: dict[int, int] = {}
    strings: dict[int, bytes] = {}
    offset, size = 0, len(message)
    try:
        while offset < size:
            tag, offset = _parse_varint(message, offset)
            value, offset = _parse_varint(message, offset)
            if tag & 7 == 0:
                integers[tag >> 3] = value
            elif tag & 7 == 2 and offset + value <= size:
                strings[tag >> 3] = message[offset : offset + value]
                offset += value
                if all_strings is not None:
                    all_strings.append((tag >> 3, strings[tag >> 3]))
            else:
                raise IntegrityError(f"invalid protobuf field with tag {tag}")
    except IndexError as error:
        raise IntegrityError("truncated protobuf field") from error
    return integers, strings


def _parse_varint(message: bytes, offset: int) -> tuple[int, int]:
    """Return the value and the offset after it."""
    value = shift = 0
    while (byte := message[offset]) > 127 and shift < 63:
        value |= (byte & 127) << shift
        shift += 7
        offset += 1
    return value | byte << shift, offset + 1
