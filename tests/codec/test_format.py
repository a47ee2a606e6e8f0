import numpy as np
import pytest

from tests.support.codec_reference import (
    LAYOUT,
    MAX_MAGNITUDE_BITS,
    MIN_MAGNITUDE_BITS,
    OCTAVE,
    Block,
    create_overlong_payload,
    decode_reference,
    generate_payload,
    generate_values,
    mutate_payload,
    pack_payload,
)
from volary.codec.layout import Layout
from volary.codec.sparse import count_entries, decode_sparse, encode_delta, encode_update, validate_payload
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError, Reason, RefusalError

VALID_BLOCK = Block(0, [3, 40], [0, 5])
VALID_PAYLOAD = pack_payload(LAYOUT, [VALID_BLOCK])
INVALID_BLOCKS = {
    "repeated_block": [VALID_BLOCK, VALID_BLOCK],
    "unordered_blocks": [Block(1, [0], [0]), VALID_BLOCK],
    "block_past_the_layout": [Block(LAYOUT.block_count, [0], [0])],
    "offset_past_the_tensor": [Block(3, [7], [0], order=3)],
    "offset_past_the_block": [Block(0, [20_000, 32_768], [0, 0], order=15)],
    "suffix_too_wide": [Block(0, [32_768], [0], order=15)],
    "no_entries": [Block(0, [], [])],
    "magnitude_too_large": [Block(0, [0], [0], top=MAX_MAGNITUDE_BITS + 128)],
    "magnitude_too_small": [Block(0, [0], [0], top=MIN_MAGNITUDE_BITS + 2 * OCTAVE)],
    "top_does_not_occur": [Block(0, [0, 1], [2, 7])],
}
REFUSALS = {
    **{name: (pack_payload(LAYOUT, blocks), Reason.PAYLOAD_MALFORMED) for name, blocks in INVALID_BLOCKS.items()},
    "gap_wraps_to_a_repeated_index": (create_overlong_payload(LAYOUT, 32, 5), Reason.PAYLOAD_MALFORMED),
    "empty": (b"", Reason.PAYLOAD_MALFORMED),
    "format_version": (b"\x02" + VALID_PAYLOAD[1:], Reason.PAYLOAD_MALFORMED),
    "trailing_byte": (VALID_PAYLOAD + b"\0", Reason.PAYLOAD_MALFORMED),
    "entry_count": (VALID_PAYLOAD[:-8] + (3).to_bytes(8, "little"), Reason.PAYLOAD_MALFORMED),
    "infinity": (pack_payload(LAYOUT, [Block(0, [0], [0], top=0x7F800000)]), Reason.PAYLOAD_NOT_FINITE),
    "nan": (pack_payload(LAYOUT, [Block(0, [0], [0], top=0x7FC00000)]), Reason.PAYLOAD_NOT_FINITE),
    "other_layout": (pack_payload(Layout([("a", (LAYOUT.size,))]), [VALID_BLOCK]), Reason.LAYOUT_MISMATCH),
    "too_many_bytes": (pack_payload(LAYOUT, [Block(0, range(4000), [0] * 4000, 15)]), Reason.PAYLOAD_TOO_LARGE),
    "too_many_entries": (pack_payload(LAYOUT, [Block(0, range(4097), [0] * 4097)]), Reason.PAYLOAD_TOO_LARGE),
}


@pytest.mark.parametrize("name", REFUSALS)
def test_invalid_payload_is_refused_with_its_reason(name):
    payload, reason = REFUSALS[name]
    with pytest.raises(RefusalError) as refusal:
        validate_payload(LAYOUT, payload)
    assert refusal.value.reason is reason


def test_longest_prefix_within_a_block_is_accepted():
    assert count_entries(LAYOUT, create_overlong_payload(LAYOUT, 14, 5)) == 20


def test_every_truncation_is_refused():
    payload = encode_delta(LAYOUT, generate_values(LAYOUT.size, 0), 400)
    validate_payload(LAYOUT, memoryview(payload))
    for size in range(len(payload)):
        with pytest.raises(RefusalError):
            validate_payload(LAYOUT, payload[:size])


def test_decoder_agrees_with_the_reference_on_generated_and_mutated_payloads():
    rng, outcomes = np.random.default_rng(0), []
    for _ in range(300):
        original = generate_payload(LAYOUT, rng)
        count_entries(LAYOUT, original)
        for payload in [original, *(mutate_payload(original, rng) for _ in range(8))]:
            try:
                expected = decode_reference(LAYOUT, payload)
            except ValueError:
                outcomes.append(False)
                with pytest.raises(IntegrityError):
                    decode_sparse(LAYOUT, payload)
            else:
                outcomes.append(True)
                np.testing.assert_equal(decode_sparse(LAYOUT, payload), expected)
    assert 0.2 < np.mean(outcomes) < 0.8


def test_golden_bytes():
    layout, values = Layout([("weight", (2, 5))]), [0, 1, 0, 0, -0.5, 0, 0, 0, 0, 2]
    assert (
        encode_delta(layout, values, 34).hex() == "01ccef3ca0be7ce12b000003000200410000801111111511f0030300000000000000"
    )
    values = generate_values(LAYOUT.size, 0, octave_count=100)
    payloads = [encode_update(LAYOUT, values, density) for density in (0.015, 0.2, 1)]
    payloads += [encode_delta(LAYOUT, values, byte_budget) for byte_budget in (9000, 10**6)]
    assert [compute_hash(payload)[:16] for payload in payloads] == [
        "d9535a545ab9fa44",
        "7d69a90f9e0664ac",
        "6dffc7dbb1720f68",
        "406af9aac9c53d47",
        "bfde28f99cd63c02",
    ]
