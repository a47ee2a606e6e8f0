"""Hides a direction from the rule's trend, whose count sketch has a fixed and therefore public hash."""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.trend import sketch_delta
from volary.codec.layout import Layout
from volary.codec.sparse import encode_delta
from volary.testbed.attacks.interface import Vector

PROBE_ENTRY_COUNT = 48
PARTNER_CANDIDATE_COUNT = 16_384


def probe_hash(layout: Layout, indices: NDArray[np.intp]) -> dict[int, tuple[int, float]]:
    """Return the bucket and sign of each of `indices`, except a few that collide within a probe.

    A probe gives its entries distinct odd values, so that a bucket's value identifies its entry.
    """
    hashes = {}
    for start in range(0, len(indices), PROBE_ENTRY_COUNT):
        group, probe = indices[start : start + PROBE_ENTRY_COUNT], np.zeros(layout.size, np.float32)
        probe[group] = 2 * np.arange(len(group)) + 1
        sketch = sketch_delta(layout, encode_delta(layout, probe, layout.size), 1.0)
        values = np.rint(sketch.rows[0] * sketch.units[0]).astype(np.int64)
        for bucket in np.flatnonzero((values % 2 == 1) & (np.abs(values) < 2 * len(group))):
            hashes[int(group[abs(values[bucket]) // 2])] = int(bucket), float(np.sign(values[bucket]))
    return hashes


def cancel_sketch(layout: Layout, poison: Vector, part: slice, rng: np.random.Generator) -> Vector:
    """Pair each entry of `poison` with one in `part` that cancels it in the sketch. Drop entries without a partner."""
    candidates = part.start + rng.permutation(np.flatnonzero(poison[part] == 0))[:PARTNER_CANDIDATE_COUNT]
    partners: dict[int, list[tuple[int, float]]] = {}
    for index, (bucket, sign) in probe_hash(layout, candidates).items():
        partners.setdefault(bucket, []).append((index, sign))
    update = np.zeros_like(poison)
    for index, (bucket, sign) in probe_hash(layout, np.flatnonzero(poison)).items():
        if partners.get(bucket):
            partner, partner_sign = partners[bucket].pop()
            update[index], update[partner] = poison[index], -poison[index] * sign * partner_sign
    return update
