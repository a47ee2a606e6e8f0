import tempfile
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.protocol.encoding import compute_hash
from volary.protocol.update import UpdateHeader, compute_update_id, encode_envelope
from volary.store.blobs import payload_log
from volary.store.blobs.payload_log import _HEADER_SIZE, PayloadLog, _encode_header


def create_envelope(index, payload=None):
    payload = payload or bytes([index]) * (20 * index)
    header = UpdateHeader("bank/trainer", index + 1, 0, compute_hash(payload))
    return compute_update_id(header), encode_envelope(header, payload)


ENVELOPES = [create_envelope(index) for index in range(8)]
batches = st.lists(st.sampled_from(ENVELOPES), min_size=1, max_size=4)


@settings(derandomize=True, deadline=None, max_examples=40)
@given(st.lists(st.tuples(st.sampled_from(["append", "delete", "reopen"]), batches), max_size=12))
def test_appended_envelopes_stay_readable_until_deleted(operations):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        log, expected = PayloadLog(directory, segment_size=400), {}
        for operation, batch in operations:
            if operation == "append":
                log.append_envelopes(batch)
                expected.update(batch)
            elif operation == "delete":
                log.delete_envelopes(dict(batch))
                expected = {key: value for key, value in expected.items() if key not in dict(batch)}
            else:
                log = PayloadLog(directory, segment_size=400)
            assert {key: log.read_envelope(key) for key in expected} == expected
        log.delete_envelopes(log.list_update_ids())
        assert len(list(directory.iterdir())) <= 1


def test_torn_tail_keeps_complete_records_and_accepts_new_ones(tmp_path):
    PayloadLog(tmp_path).append_envelopes(ENVELOPES[:2])
    [path] = tmp_path.iterdir()
    data = path.read_bytes()
    for size in range(len(data) - len(ENVELOPES[1][1]) - 41, len(data)):
        path.write_bytes(data[:size])
        assert PayloadLog(tmp_path).list_update_ids() == {ENVELOPES[0][0]}
    PayloadLog(tmp_path).append_envelopes(ENVELOPES[1:2])
    assert PayloadLog(tmp_path).read_envelope(ENVELOPES[1][0]) == ENVELOPES[1][1]


def test_corrupt_record_becomes_missing(tmp_path):
    log = PayloadLog(tmp_path)
    log.append_envelopes(ENVELOPES[:2])
    [path] = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-1] + b"\xff")
    assert log.read_envelope(ENVELOPES[1][0]) is None
    assert log.list_update_ids() == {ENVELOPES[0][0]}


def test_torn_second_copy_does_not_hide_the_first(tmp_path):
    update_id, envelope = ENVELOPES[1]
    log = PayloadLog(tmp_path)
    for _ in range(2):
        log.append_envelopes([(update_id, envelope)])
    [path] = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-8] + bytes(8))
    assert PayloadLog(tmp_path).read_envelope(update_id) == envelope


def test_deleting_a_record_keeps_a_copy_that_was_appended_since(tmp_path):
    log = PayloadLog(tmp_path)
    log.append_envelopes(ENVELOPES[:2])
    locations = log.list_locations()
    log.append_envelopes(ENVELOPES[:1])
    log.delete_records(locations)
    assert log.list_update_ids() == {ENVELOPES[0][0]}


def flip_bit(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


def read_after_restart(directory):
    log = PayloadLog(directory)
    log.delete_envelopes([])  # Deletes the segments without an indexed record.
    return {update_id: log.read_envelope(update_id) for update_id in log.list_update_ids()}


def test_scan_finds_the_records_after_damaged_headers(tmp_path):
    log = PayloadLog(tmp_path)
    log.append_envelopes(ENVELOPES)
    [path] = tmp_path.iterdir()
    data = path.read_bytes()
    for distance in range(1, _HEADER_SIZE + 1):
        path.write_bytes(data)
        for update_id, _ in ENVELOPES[::2]:
            flip_bit(path, log.find_location(update_id).offset - distance)
        assert read_after_restart(tmp_path) == dict(ENVELOPES[1::2])


def test_record_appended_after_a_truncation_survives_a_restart(tmp_path):
    log = PayloadLog(tmp_path)
    log.append_envelopes(ENVELOPES[:2])
    [path] = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-10])
    log.append_envelopes(ENVELOPES[2:])
    assert read_after_restart(tmp_path) == dict([ENVELOPES[0], *ENVELOPES[2:]])


def test_read_rewrites_a_record_whose_header_is_damaged(tmp_path):
    log = PayloadLog(tmp_path)
    log.append_envelopes(ENVELOPES)
    flip_bit(tmp_path / "1.log", 5)
    for _ in range(2):
        assert log.read_envelope(ENVELOPES[0][0]) == ENVELOPES[0][1]
    assert log.corrupt_record_count == 1
    assert read_after_restart(tmp_path) == dict(ENVELOPES)


@pytest.mark.parametrize("damaged_index", [1, 2], ids=["previous_header", "own_header"])
def test_forged_headers_displace_no_record_and_cause_linear_work(tmp_path, monkeypatch, damaged_index):
    payload = b"".join(
        _encode_header(bytes.fromhex(update_id), size) for size in range(16000, -1, -320) for update_id, _ in ENVELOPES
    )
    envelopes = [*ENVELOPES[:2], create_envelope(8, payload), *ENVELOPES[2:]]
    log = PayloadLog(tmp_path)
    log.append_envelopes(envelopes)
    [path] = tmp_path.iterdir()
    flip_bit(path, log.find_location(envelopes.pop(damaged_index)[0]).offset - 1)
    verified_sizes, verify_blob = [], payload_log.verify_blob

    def record_verification(kind, name, data):
        verified_sizes.append(len(data))
        verify_blob(kind, name, data)

    monkeypatch.setattr(payload_log, "verify_blob", record_verification)
    assert read_after_restart(tmp_path) == dict(envelopes)
    assert sum(verified_sizes) <= 6 * path.stat().st_size


def test_forged_record_with_a_valid_hash_does_not_hide_the_record_that_it_overlaps(tmp_path):
    update_id, envelope = ENVELOPES[1]
    next_header = _encode_header(bytes.fromhex(update_id), len(envelope))
    forged_id, forged_envelope = create_envelope(9, next_header)
    forged_record = _encode_header(bytes.fromhex(forged_id), len(forged_envelope)) + forged_envelope
    PayloadLog(tmp_path).append_envelopes([create_envelope(8, forged_record.removesuffix(next_header)), ENVELOPES[1]])
    flip_bit(tmp_path / "1.log", 5)
    assert read_after_restart(tmp_path)[update_id] == envelope
