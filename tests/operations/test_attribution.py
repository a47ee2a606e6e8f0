"""No response tells a trainer or observer which of another bank's trainers sent an update."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import Outcome, UpdateState
from volary.protocol.roster import Parameters
from volary.protocol.update import UpdateHeader, compute_update_id, decode_envelope

pytestmark = pytest.mark.integration

TRAINER_IDS = ["east/a", "east/b", "north/a", "south/a", "west/a"]


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """Version 1 merges the first four trainers, and the fifth has a pending update."""
    parameters = Parameters(buffer_size=4, max_byzantine_count=0, rule="mean")
    with run_cluster(tmp_path_factory.mktemp("store"), trainer_ids=TRAINER_IDS, parameters=parameters) as cluster:
        cluster.manifest = cluster.call(cluster.commit_versions()).manifest
        cluster.call(cluster.call(cluster.connect("west/a")).submit_update(*cluster.create_update("west/a")))
        cluster.update_ids = {trainer: compute_update_id(cluster.create_update(trainer)[0]) for trainer in TRAINER_IDS}
        yield cluster


@pytest.mark.parametrize(
    ("member_id", "visible_trainers"),
    [(OBSERVER_ID, []), ("east/b", TRAINER_IDS[:2]), (AGGREGATOR_ID, TRAINER_IDS), ("consortium/admin", TRAINER_IDS)],
)
def test_member_sees_every_id_and_the_trainers_of_its_scope(store, member_id, visible_trainers):
    client = store.call(store.connect(member_id))
    for trainer, update_id in store.update_ids.items():
        outcome = store.call(client.get_outcome(update_id))
        assert store.call(client.poll_head(update_id=update_id)).response.outcome == outcome
        assert outcome.state is (UpdateState.PENDING if trainer == "west/a" else UpdateState.MERGED)
        if trainer in visible_trainers:
            assert outcome.trainer == trainer
        else:
            assert outcome == Outcome(update_id, outcome.state, version=outcome.version)
    updates = store.call(client.get_version_updates(1))
    assert updates.merged_ids == sorted(store.update_ids[trainer] for trainer in TRAINER_IDS[:4])
    assert [update.trainer for update in updates.merged] == visible_trainers[:4]
    assert (b"east" in store.call(client.get_dashboard())) == bool(visible_trainers)


@pytest.mark.parametrize("member_id", [OBSERVER_ID, "east/b"])
def test_no_response_names_another_bank(store, member_id):
    client = store.call(store.connect(member_id))
    paths = ["head", "status", "dashboard", "verifications", "versions/1/updates"]
    for path in ["/metrics", *(f"/v1/{path}" for path in paths)]:
        body = store.call(client._call(Request("GET", path, max_size=MAX_MESSAGE_SIZE)))
        assert [bank for bank in (b'"north', b'"south', b'"west') if bank in body] == [], path
    for received in (bytearray(), bytearray(1)):
        with pytest.raises(RefusalError) as raised:
            store.call(client.get_blob(BlobKind.CHAIN, store.manifest.record_hash, received))
        assert raised.value.reason is Reason.ROLE_FORBIDDEN


def test_correct_guess_of_a_record_does_not_match_its_hash(store):
    admin = store.call(store.connect(store.admin_id))
    record = decode_object(store.call(admin.get_blob(BlobKind.CHAIN, store.manifest.record_hash)), VersionRecord)
    assert compute_hash(encode_object(record)) == store.manifest.record_hash
    assert compute_hash(encode_object(replace(record, salt=msgspec.UNSET))) != store.manifest.record_hash


def submit_predictable_update(trainer):
    trainer.synchronize()
    trainer.flat[0] += 1
    trainer.submit()
    return trainer.flush()


@pytest.mark.parametrize("cluster", [{"parameters": SINGLE_UPDATE}], indirect=True)
def test_correct_guess_of_an_update_does_not_match_its_id(cluster, run_volary):
    with RecordedTrainer(cluster) as trainer:
        update_id = submit_predictable_update(trainer).update_id
    aggregator = cluster.call(cluster.connect(AGGREGATOR_ID))
    header, payload = decode_envelope(cluster.call(aggregator.get_blob(BlobKind.UPDATE, update_id)))
    guess = UpdateHeader(trainer.member_id, 1, 0, compute_hash(payload))
    assert replace(header, nonce="") == guess and compute_update_id(guess) != update_id
    assert run_volary(f"outcome observer.toml {update_id}") == "merged in version 1, from another bank\n"
    report = json.loads(
        run_volary(f"audit observer.toml --json --state-directory {trainer.config.state_directory}", exit_code=3)
    )
    assert (report["acknowledgement_count"], report["are_records_checked"]) == (1, False)
