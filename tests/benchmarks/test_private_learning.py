import pytest

from benchmarks import private_learning

pytestmark = pytest.mark.simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="honest updates are mostly noise, and attackers add none")
def test_sign_flips_cost_at_most_two_points_at_private_trainers_with_few_frauds(monkeypatch):
    monkeypatch.setattr(private_learning, "SAMPLE_ROW_COUNTS", (192, 64))
    fields = {"seed": 9511, "duration_seconds": 150, "checkpoint_count": 1, "attacker_share": 0.25}
    fields |= {"represented_trainer_count": 24, "record_factor": 0.01}
    honest, attacked = (private_learning.measure_run(fields | {"attack": name}) for name in ("none", "sign_flip"))
    assert attacked["auprcs"][-1] > honest["auprcs"][-1] - 0.02
