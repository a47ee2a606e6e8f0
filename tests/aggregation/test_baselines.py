import numpy as np
import pytest

from tests.support.codec_reference import decode_dense
from tests.support.steps import StepChain, name_trainers
from volary.aggregation import coordinates
from volary.codec.layout import Layout
from volary.codec.sparse import encode_update

LAYOUT = Layout([("weight", (20, 10)), ("bias", (10,))])
UPDATE_COUNT, BYZANTINE_COUNT = 11, 2
STALENESS = {3: 3, 4: 8}


def compute_multi_krum(updates, discounts):
    distances = np.sort(np.square(updates[:, None] - updates).sum(axis=2), axis=1)
    scores = distances[:, 1 : UPDATE_COUNT - BYZANTINE_COUNT - 1].sum(axis=1)
    return (updates * discounts)[np.argsort(scores)[:-BYZANTINE_COUNT]].mean(axis=0)


def compute_centered_clipping(updates, discounts):
    points, centre = updates * discounts, np.zeros(LAYOUT.size)
    radius = np.median(np.linalg.norm(points, axis=1))
    for _ in range(3):
        offsets = points - centre
        centre += (offsets * np.minimum(1, radius / np.linalg.norm(offsets, axis=1, keepdims=True))).mean(axis=0)
    return centre


def compute_trimmed_mean(updates, discounts):
    return np.sort(updates * discounts, axis=0)[BYZANTINE_COUNT:-BYZANTINE_COUNT].mean(axis=0)


REFERENCES = {
    "mean": lambda updates, discounts: (updates * discounts).mean(axis=0),
    "multi_krum": compute_multi_krum,
    "trimmed_mean": compute_trimmed_mean,
    "centered_clipping": compute_centered_clipping,
}


@pytest.mark.parametrize("rule", REFERENCES)
def test_rule_matches_its_dense_definition(rule, monkeypatch):
    monkeypatch.setattr(coordinates, "_MAX_DENSE_VALUE_COUNT", 50 * UPDATE_COUNT)
    rng = np.random.default_rng(0)
    values = (1 + rng.standard_normal((UPDATE_COUNT, LAYOUT.size))) * (rng.random((UPDATE_COUNT, LAYOUT.size)) < 0.4)
    values[:BYZANTINE_COUNT] *= -10
    payloads = [encode_update(LAYOUT, row) for row in values]
    chain = StepChain(LAYOUT, name_trainers(UPDATE_COUNT), BYZANTINE_COUNT, rule)
    change = chain.commit_input(chain.create_input(dict(enumerate(payloads)), STALENESS))
    discounts = np.array([[(1 + STALENESS.get(index, 0)) ** -0.5] for index in range(UPDATE_COUNT)])
    expected = REFERENCES[rule](np.array([decode_dense(LAYOUT, payload) for payload in payloads]), discounts)
    np.testing.assert_allclose(change, expected, rtol=0.002, atol=0.002)
    assert chain.get_reasons() == ({0: "distant", 1: "distant"} if rule == "multi_krum" else {})


@pytest.mark.parametrize("honest_count", range(BYZANTINE_COUNT + 1))
@pytest.mark.parametrize("rule", ["multi_krum", "trimmed_mean", "centered_clipping"])
def test_empty_updates_do_not_lower_the_byzantine_count(rule, honest_count):
    updates = np.zeros((UPDATE_COUNT, LAYOUT.size))
    updates[:BYZANTINE_COUNT] = 1e6
    updates[BYZANTINE_COUNT:][:honest_count] = 1
    chain = StepChain(LAYOUT, name_trainers(UPDATE_COUNT), BYZANTINE_COUNT, rule)
    assert np.abs(chain.commit_updates(dict(enumerate(updates)))).max() < 3
