import tempfile
from pathlib import Path

from hypothesis import given, settings
from hypothesis import strategies as st

from volary.protocol.encoding import compute_hash
from volary.protocol.update import UpdateHeader, compute_update_id, encode_envelope
from volary.store.blobs.payload_log import PayloadLog


def create_envelope(index):
    payload = bytes([index]) * (20 * index)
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
