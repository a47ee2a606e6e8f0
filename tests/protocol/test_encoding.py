import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.chain import Manifest, rank_candidates
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.roster import Member, Parameters, Role, Roster
from volary.protocol.update import UpdateHeader, compute_update_id, decode_envelope, encode_envelope
from volary.store.blobs.directory import Blob

seeded = settings(derandomize=True, deadline=None)


@seeded
@given(st.text(max_size=64), st.integers(1, 2**53), st.integers(0, 2**53), st.binary(max_size=64), st.data())
def test_envelope_round_trips_and_detects_every_bit_flip(trainer, sequence, base_version, payload, data):
    nonce, rebased_version = data.draw(st.sampled_from(["", "a" * 32])), data.draw(st.sampled_from([0, base_version]))
    header = UpdateHeader(trainer, sequence, base_version, compute_hash(payload), nonce, rebased_version)
    envelope = bytearray(encode_envelope(header, payload))
    assert decode_envelope(envelope) == (header, payload)
    verify_blob(BlobKind.UPDATE, compute_update_id(header), envelope)
    envelope[data.draw(st.integers(2, len(envelope) - 1))] ^= 1 << data.draw(st.integers(0, 7))
    with pytest.raises(IntegrityError):
        verify_blob(BlobKind.UPDATE, compute_update_id(header), envelope)


@seeded
@given(st.binary(max_size=64))
def test_arbitrary_bytes_are_not_a_manifest(data):
    with pytest.raises(IntegrityError):
        decode_object(b"\x01" + data, Manifest)


@seeded
@given(st.lists(st.binary(max_size=300), min_size=1, max_size=4))
def test_decoded_blobs_have_the_length_of_their_data(contents):
    """msgspec 0.19 gave each memoryview the length of the whole message, which broke replication."""
    blobs = [Blob(BlobKind.CHAIN, compute_hash(data), memoryview(data)) for data in contents]
    decoded = decode_object(encode_object(blobs), list[Blob])
    assert [(len(blob.data), bytes(blob.data)) for blob in decoded] == [(len(data), data) for data in contents]


def test_manifest_without_lookahead_keeps_its_bytes():
    names = ("version", "parent", "genesis_hash", "record_hash", "seal", "delta_hash", "delta_size")
    earlier_type = msgspec.defstruct("Manifest", names)
    earlier = earlier_type(0, None, "0" * 64, "1" * 64, None, None, 0)
    manifest = decode_object(encode_object(earlier), Manifest)
    assert encode_object(manifest) == encode_object(earlier)
    assert decode_object(encode_object(msgspec.structs.replace(manifest, lookahead=3.0)), earlier_type) == earlier


def test_unknown_format_version_is_refused():
    with pytest.raises(IntegrityError, match=r"\[2\]"):
        decode_object(b"\x02" + encode_object(5)[1:], int)


def test_update_id_is_the_hash_of_fixed_bytes():
    encoded = b"\x01\x94\xa3a/b\x01\x02\xd9\x40" + b"0" * 64
    assert compute_update_id(UpdateHeader("a/b", 1, 2, "0" * 64)) == compute_hash(encoded)


@seeded
@given(st.permutations("abcdef"))
def test_bytes_and_ranking_do_not_depend_on_insertion_order(names):
    def encode_roster(order):
        return encode_object(Roster(0, None, Parameters(4, 1), {name: Member(Role.TRAINER, ()) for name in order}))

    assert encode_roster(names) == encode_roster("abcdef")
    assert rank_candidates(names, "7") == rank_candidates("abcdef", "7")
    assert rank_candidates(names[1:], "7") == [name for name in rank_candidates(names, "7") if name != names[0]]
