import numpy as np

from volary.codec.layout import STATE_SUFFIX, Layout
from volary.codec.sparse import decode_sparse
from volary.trainer.accumulator import UpdateDraft, encode_draft

LAYOUT = Layout([("hidden" + STATE_SUFFIX, (3000,)), ("input" + STATE_SUFFIX, (4,)), ("weight", (20_000,))])


def test_every_state_entry_is_sent_in_consecutive_versions_although_larger_ones_fill_the_share():
    rng, sent = np.random.default_rng(0), np.zeros((30, LAYOUT.size), np.bool_)
    for version in range(len(sent)):
        values = rng.standard_normal(LAYOUT.size, np.float32)
        values[3000:3004], values[0] = 1e-3, 100
        payload, _ = encode_draft(UpdateDraft(LAYOUT, values, np.zeros_like(values), version, version, 128))
        sent[version, decode_sparse(LAYOUT, payload)[0]] = True
    assert (sent[:-2] & sent[1:-1] & sent[2:]).any(axis=0)[:3004].all()
    assert sent[:, 0].all() and (sent[:, 3004:].sum(axis=1) > 2500).all()
