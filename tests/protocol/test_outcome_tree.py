import pytest
from msgspec.structs import replace

from volary.protocol.chain import MergedUpdate, RejectedUpdate, VersionRecord
from volary.protocol.encoding import compute_hash
from volary.protocol.messages import Outcome, OutcomeProof, UpdateState
from volary.protocol.outcome_tree import OutcomeTree, compute_outcome_root, create_outcome_table


def create_record(update_count, salt="1" * 64):
    first_id, *update_ids = (compute_hash(bytes([index])) for index in range(update_count))
    merged = tuple(MergedUpdate(name, f"bank/{name[:4]}", 0, 0.5) for name in update_ids)
    rejected = (RejectedUpdate(first_id, "bank/first", 0, "stale"),)
    return VersionRecord(merged, rejected, salt=salt, scales=(2.0,) * len(merged))


@pytest.mark.parametrize("update_count", [1, 2, 3, 6, 7, 8, 9, 100])
def test_path_proves_only_the_true_outcome(update_count):
    tree = OutcomeTree(3, record := create_record(update_count))
    for outcome in create_outcome_table(3, record).values():
        proof = tree.find_proof(outcome)
        assert compute_outcome_root(outcome, proof) == tree.root
        for change in ({"weight": 1.0}, {"version": 4}, {"state": UpdateState.PENDING}, {"trainer": None}):
            assert compute_outcome_root(replace(outcome, **change), proof) != tree.root
            assert tree.find_proof(replace(outcome, **change)) is None


def test_path_does_not_confirm_a_guess_of_the_sibling():
    tree = OutcomeTree(3, record := create_record(2))
    own, other = create_outcome_table(3, record).values()
    proof = tree.find_proof(own)
    [sibling] = proof.siblings
    assert compute_outcome_root(other, OutcomeProof(tree.find_proof(other).salt, ())) == sibling.hex()
    assert compute_outcome_root(other, OutcomeProof(proof.salt, ())) != sibling.hex()
    assert OutcomeTree(3, create_record(2, salt="2" * 64)).find_proof(own).siblings != proof.siblings


@pytest.mark.parametrize("record", [VersionRecord(salt="1" * 64), VersionRecord(create_record(3).merged)])
def test_empty_or_unsalted_record_has_no_root(record):
    tree = OutcomeTree(3, record)
    assert tree.root == ""
    assert tree.find_proof(Outcome(create_record(3).merged[0].update_id, UpdateState.MERGED)) is None
