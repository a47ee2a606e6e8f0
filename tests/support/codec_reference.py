"""The sparse format in plain Python, written from docs/formats.md, and generators of unusual payloads."""

from dataclasses import dataclass

import numpy as np

from volary.codec.layout import Layout

OCTAVE = 1 << 23
MIN_MAGNITUDE_BITS = (127 - 64) * OCTAVE
MAX_MAGNITUDE_BITS = (127 + 32) * OCTAVE
BLOCK_HEADER_WIDTHS = (16, 16, 16, 4, 4, 24, 24)

LAYOUT = Layout([("table", (1100, 64)), ("empty", (0, 3)), ("bias", (7,)), ("scalar", ()), ("weight", (50, 41))])


@dataclass
class Block:
    index: int
    offsets: list
    codes: list
    order: int = 0
    value_width: int = 3
    top: int = 127 * OCTAVE
    step: int = OCTAVE


class BitReader:
    def __init__(self, data):
        self.bits = "".join(map(str, np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little")))
        self.position = 0

    def read_bits(self, bit_count):
        require(self.position + bit_count <= len(self.bits))
        self.position += bit_count
        return self.bits[self.position - bit_count : self.position]

    def read_fields(self, widths):
        fields = [int(self.read_bits(width)[::-1] or "0", 2) for width in widths]
        self.read_bits(-self.position % 8)
        return fields


def require(condition):
    if not condition:
        raise ValueError("invalid payload")


def pack_fields(fields, widths):
    bits = "".join(f"{field:064b}"[::-1][:width] for field, width in zip(fields, widths, strict=True))
    return int(bits[::-1] or "0", 2).to_bytes((len(bits) + 7) // 8, "little")


def pack_block(block):
    count = len(block.offsets)
    numbers = [gap - 1 + (1 << block.order) for gap in np.diff(block.offsets, prepend=-1).tolist()]
    widths = [number.bit_length() - 1 for number in numbers]
    zeros = [width - block.order for width in widths]
    header = (block.index, count, sum(zeros), block.order, block.value_width - 1, block.top >> 7, block.step)
    return (
        pack_fields(header, BLOCK_HEADER_WIDTHS)
        + pack_fields([1 << zero_count for zero_count in zeros], [zero_count + 1 for zero_count in zeros])
        + pack_fields(numbers, widths)
        + pack_fields(block.codes, [block.value_width] * count)
    )


def pack_payload(layout, blocks):
    entry_count = sum(len(block.offsets) for block in blocks)
    return b"\x01" + layout.fingerprint + b"".join(map(pack_block, blocks)) + entry_count.to_bytes(8, "little")


def read_block(reader):
    index, count, zero_count, order, level_width, top, step = reader.read_fields(BLOCK_HEADER_WIDTHS)
    *prefixes, remainder = reader.read_bits(count + zero_count).split("1")
    require(0 < count == len(prefixes) and not remainder)
    reader.read_fields([])
    widths = [len(prefix) + order for prefix in prefixes]
    require(max(widths) <= 15)
    gaps = [
        suffix + (1 << width) - (1 << order) for suffix, width in zip(reader.read_fields(widths), widths, strict=True)
    ]
    codes = reader.read_fields([level_width + 1] * count)
    return Block(index, (np.cumsum(np.add(gaps, 1)) - 1).tolist(), codes, order, level_width + 1, top << 7, step)


def decode_reference(layout, payload):
    """Return (indices, values), or raise ValueError."""
    require(len(payload) >= 17 and payload[:9] == b"\x01" + layout.fingerprint)
    reader, indices, value_bits, last_block_index = BitReader(payload[9:-8]), [], [], -1
    while reader.position < len(reader.bits):
        block = read_block(reader)
        require(last_block_index < block.index < layout.block_count)
        last_block_index = block.index
        start, stop = layout.block_offsets[block.index : block.index + 2].tolist()
        require(start + block.offsets[-1] < stop)
        bottom = block.top - block.step * ((1 << block.value_width - 1) - 1)
        require(bottom >= MIN_MAGNITUDE_BITS and block.top <= MAX_MAGNITUDE_BITS)
        require(block.step == 0 or min(block.codes) < 2)
        indices += [start + offset for offset in block.offsets]
        value_bits += [block.top - (code >> 1) * block.step | (code & 1) << 31 for code in block.codes]
    require(len(indices) == int.from_bytes(payload[-8:], "little"))
    return np.array(indices, np.uint32), np.array(value_bits, np.uint32).view(np.float32)


def decode_dense(layout, payload):
    indices, values = decode_reference(layout, payload)
    dense = np.zeros(layout.size, np.float32)
    dense[indices] = values
    return dense


def generate_payload(layout, rng, max_count_exponent=8):
    """Return a valid payload with any order, value width and magnitude range, not only those the encoder picks."""
    blocks = []
    for index in np.flatnonzero(rng.random(layout.block_count) < 0.7).tolist():
        length = int(layout.block_offsets[index + 1] - layout.block_offsets[index])
        count = min(length, int(rng.integers(1, 2 << rng.integers(max_count_exponent))))
        offsets = np.sort(rng.choice(min(length, count << rng.integers(16)), count, replace=False)).tolist()
        width = int(rng.integers(1, 17))
        top = int(np.clip(rng.integers(50, 170) * OCTAVE + (rng.integers(65536) << 7), 63 * OCTAVE, 159 * OCTAVE))
        step = int(rng.integers(min((top - MIN_MAGNITUDE_BITS) // max(1, (1 << width - 1) - 1) + 1, 1 << 24)))
        codes = rng.permutation([1, *rng.integers(1 << width, size=count - 1)]).tolist()
        blocks.append(Block(index, offsets, codes, int(rng.integers(16)), width, top, step))
    return pack_payload(layout, blocks)


def create_overlong_payload(layout, zero_count, entry_index):
    """Return 20 consistent entries of which one has `zero_count` prefix zeros. From 32 on, the gap wraps around."""
    zeros = [zero_count * (index == entry_index) for index in range(20)]
    header = pack_fields((0, 20, zero_count, 0, 0, 127 * OCTAVE >> 7, 0), BLOCK_HEADER_WIDTHS)
    prefixes = pack_fields([1 << count for count in zeros], [count + 1 for count in zeros])
    block = header + prefixes + pack_fields([0], [zero_count]) + pack_fields([0], [20])
    return b"\x01" + layout.fingerprint + block + (20).to_bytes(8, "little")


def mutate_payload(payload, rng):
    """Flip, swap, overwrite, delete or insert at up to three positions, often within the first block header."""
    data = bytearray(payload)
    for _ in range(rng.integers(1, 4)):
        position = int(rng.integers(min(len(data), 24) if rng.random() < 0.3 else len(data)))
        match rng.integers(6):
            case 0 | 1:
                data[position] ^= 1 << int(rng.integers(8))
            case 2:
                data[position : position + 4] = data[position : position + 4][::-1]
            case 3:
                data[position] = int(rng.choice([0, 0x7F, 0x80, 0xFF]))
            case 4:
                del data[position + 1 : position + int(rng.integers(2, 40))]
            case 5:
                data[position:position] = rng.bytes(int(rng.integers(1, 20)))
    return bytes(data)


def generate_values(size, seed, octave_count=4):
    """Return seeded values, identical under every numpy version, with magnitudes over `octave_count` octaves."""
    words = (np.random.PCG64(seed).random_raw(size) >> 32).astype(np.uint32)
    magnitude_bits = 127 * OCTAVE - (words >> 1) % (octave_count * OCTAVE)
    return (magnitude_bits | words << 31).view(np.float32)
