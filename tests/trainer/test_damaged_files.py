"""A damaged file of the state directory is ignored, and never read as other content."""

import contextlib

import msgspec
import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, download_model
from volary.client.download import Position
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import InputError
from volary.protocol.messages import UpdateState
from volary.trainer.follower import ModelFollower
from volary.trainer.state import StateDirectory, TrainerRecord, VectorFile, create_update

pytestmark = pytest.mark.integration


def flip_each_byte(path):
    data = path.read_bytes()
    for index in range(len(data)):
        path.write_bytes(data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :])
        yield


def test_no_flipped_bit_changes_a_vector_file(tmp_path):
    file = VectorFile(tmp_path / "model", 2)
    file.rollback_version = file.base_version = file.residual_version = 2**31
    file.save_values(Position(300, 2**31, "3" * 64))
    header = file.load_values()
    assert header.position.version == 2**31
    for _ in flip_each_byte(file.path):
        assert VectorFile(file.path, 2).load_values() in (None, header)


def test_no_flipped_bit_changes_the_outbox(tmp_path):
    with contextlib.closing(StateDirectory(tmp_path, "bank/trainer")) as directory:
        directory.save_outbox(update := create_update("bank/trainer", 2, 4, 6, b"payload"))
        assert directory.load_outbox() == update
        for _ in flip_each_byte(tmp_path / "outbox"):
            assert directory.load_outbox() is None
        directory.save_outbox(update)
        next(tmp_path.glob("update-*")).unlink()
        assert directory.load_outbox() == update, "release 0.6.0 wrote only the outbox"


@pytest.mark.parametrize("damage", [{}, {"version": 66}, {"version": 1}, {"hash": "0" * 64}], ids=str)
def test_position_of_an_old_checkpoint_is_verified(tmp_path, monkeypatch, damage):
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        head, values = cluster.call(cluster.commit_versions(2)).head, cluster.call(download_model(cluster))
        position = msgspec.to_builtins(Position(head.epoch, head.version, head.hash)) | damage
        fields = {"values_hash": compute_hash(values.tobytes()), "position": position, "rollback_version": 0}
        header, trainer = encode_object(fields | {"base_version": None}), RecordedTrainer(cluster, 1)
        trainer.config.state_directory.mkdir(parents=True)
        content = (bytes([len(header)]) + header).ljust(256, b"\0") + values.tobytes()
        (trainer.config.state_directory / "model").write_bytes(content)
        if not damage:
            monkeypatch.delattr(ModelFollower, "_download_head")
        with trainer:
            assert trainer.synchronize(discard_work=True) == 2
        assert np.array_equal(trainer.flat, values)


@pytest.fixture
def stopped_trainer(tmp_path):
    """Its record holds the head of version 1 and an acknowledgement."""
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        with RecordedTrainer(cluster, 1) as trainer:
            assert merge_update(trainer) == 1
        yield trainer


def merge_update(trainer):
    trainer.synchronize()
    trainer.flat[0] += 1
    trainer.submit()
    outcome = trainer.flush()
    assert outcome.state is UpdateState.MERGED
    return outcome.version


def test_no_flipped_bit_changes_the_record(stopped_trainer):
    def load_record():
        with contextlib.closing(StateDirectory(path, member_id)) as directory:
            return msgspec.structs.replace(directory.record, content_hash=None)

    path, member_id = stopped_trainer.config.state_directory, stopped_trainer.member_id
    record = load_record()
    assert record.witness.head and record.witness.acknowledgement
    for _ in flip_each_byte(path / "record"):
        assert load_record() in (record, TrainerRecord(member_id))


@pytest.mark.parametrize("field", [b"member_id", b"genesis_hash", b"signature", None])
def test_trainer_with_a_damaged_record_continues(stopped_trainer, caplog, field):
    data = bytearray((path := stopped_trainer.config.state_directory / "record").read_bytes())
    if field is None:
        data.clear()
    else:
        data[data.index(field) + len(field) + 8] ^= 1
    path.write_bytes(data)
    with stopped_trainer:
        assert merge_update(stopped_trainer) == 2
    assert f"ignoring the damaged file {path}" in caplog.text


def test_record_without_a_hash_is_loaded_and_may_be_damaged(tmp_path):
    (tmp_path / "record").write_bytes(encode_object({"member_id": "bank/trainer", "genesis_hash": "1" * 64}))
    with contextlib.closing(StateDirectory(tmp_path, "bank/trainer")) as directory:
        directory.check_genesis("1" * 64)
        with pytest.raises(InputError, match=r"another consortium; or its file `record`, .* is damaged"):
            directory.check_genesis("2" * 64)
