"""Bounds how far any f updates move a weight matrix together, from rule version 9 on (journal/joint-bound.md).

An update has two loads: the sums of its positive whitened products with the updates of its own bank, including itself,
and with the f most similar ones of other banks. Its weight is at most the root of the first load's limit over that
load, and at most the second load's limit over that load.

Invariant: the squared whitened length of the weighted sum of any n <= f updates is at most their total vote times twice
the sum of the limits. So it grows with n, as for unrelated updates, and not with n * n. The bound needs no state: a
trainer has one budget per round, in whichever buffers it spends it.
"""

from collections.abc import Callable, Sequence
from itertools import chain

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, compute_median, divide_or_zero, sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.interface import RuleInput
from volary.aggregation.rule8.filter.allowances import LAST_RULE_VERSION_WITH_ALLOWANCES
from volary.aggregation.whitening import compute_whitened_products
from volary.codec.layout import FloatArray
from volary.codec.slicing import list_weight_matrices
from volary.protocol.chain import Seal
from volary.protocol.roster import get_bank

MIN_BYZANTINE_COUNT = 6
"""With fewer, one bank is as large as a coalition, and the bound would mostly slow its own patterns."""
START_ROUNDS = 10.0
"""In the first descent, honest updates oscillate together, and the bound would lower their weights."""
MAX_PART_COUNT = 3
"""Of weight matrices, per version. The reference model has no more. In other models, the seal's seed selects them."""
MIN_ENTRY_COUNT = 128
"""Of the median update in a part. With fewer, the products are mostly collisions of the hash."""
BANK_TOLERANCE, PEER_TOLERANCE = 3.0, 1.15
"""In median loads. A bank with patterns that most others lack has up to about 3 times the median bank load."""
PEER_LOAD_NOISE = 5.0
"""Over f, this is tolerated too, since a sum of few products is noisy."""


def has_joint_bound(seal: Seal, elapsed_rounds: float) -> bool:
    is_large = seal.max_byzantine_count >= MIN_BYZANTINE_COUNT
    return seal.rule_version > LAST_RULE_VERSION_WITH_ALLOWANCES and is_large and elapsed_rounds >= START_ROUNDS


def submit_joint_factors(
    inputs: RuleInput, elapsed_rounds: float, bounds: Bounds, budgets: Table, peer_weights: Table
) -> Callable[[], Table]:
    """Return a function that returns a factor of each update's weight. It shares the next exchange.

    `budgets` are the multiples of the norm bounds that the updates may spend. An update adds to the loads of other
    banks with its budget times its value in `peer_weights`.
    """
    shard, byzantine_count = inputs.batch.shard, inputs.seal.max_byzantine_count
    if not has_joint_bound(inputs.seal, elapsed_rounds) or inputs.missing_count or not (parts := _select_parts(inputs)):
        return lambda: np.ones(len(budgets))
    tensors = sorted({tensor for _, tensor in parts})
    norms = bounds.scales[:, tensors] * np.sqrt(inputs.batch.statistics.squared_norms[:, tensors]) / budgets[:, None]
    scales = divide_or_zero(bounds.scales[:, tensors] / budgets[:, None], norms.max(axis=0))
    banks = np.unique([get_bank(trainer) for trainer in inputs.trainers], return_inverse=True)[1]
    batches = dict(zip(shard.collective.held_slices, inputs.batch.slice_batches, strict=True))

    def measure_part(slice_index: int, tensor: int) -> Table:
        arguments = scales[:, tensors.index(tensor)], bounds.limits[:, tensor], inputs.seal.seed
        products = compute_whitened_products(batches[slice_index], tensor, *arguments)
        return _compute_loads(products, banks, budgets, peer_weights, byzantine_count)

    def add_loads(partials: Sequence[Arrays]) -> Arrays:
        loads = np.zeros((len(tensors), 2, len(budgets)))
        for (_, tensor), part_loads in zip(parts, chain.from_iterable(partials), strict=True):
            loads[tensors.index(tensor)] += part_loads
        return [loads]

    held_parts = [part for part in parts if part[0] in batches]
    held_loads = dict(zip(held_parts, shard.map_in_threads(lambda part: measure_part(*part), held_parts), strict=True))
    partials = [[loads for (holder, _), loads in held_loads.items() if holder == index] for index in batches]
    get_loads = shard.collective.submit_reduction(Reduction(partials, add_loads))

    def get_factors() -> Table:
        by_tensor = zip(get_loads()[0], norms.T, strict=True)
        return np.asarray(np.min([_compute_factors(*values, byzantine_count) for values in by_tensor], axis=0))

    return get_factors


def _select_parts(inputs: RuleInput) -> list[tuple[int, int]]:
    """Return (slice index, tensor index) of each part that this version examines, in increasing order."""
    batch, seal = inputs.batch, inputs.seal
    entry_counts = np.sort(batch.statistics.entry_counts, axis=0)[batch.update_count // 2]
    densities = divide_or_zero(entry_counts, np.diff(batch.layout.offsets))
    parts = [
        (index, part.tensor)
        for index, model_slice in enumerate(batch.shard.all_slices)
        for part in model_slice.parts
        if part.tensor in list_weight_matrices(batch.layout) and densities[part.tensor] * part.size >= MIN_ENTRY_COUNT
    ]
    keys = np.frombuffer(blake3(seal.seed + b"parts").digest(8 * len(parts)), "<u8")
    return sorted(parts[index] for index in np.argsort(keys, kind="stable")[:MAX_PART_COUNT])


def _compute_loads(
    products: FloatArray, banks: NDArray[np.intp], budgets: Table, peer_weights: Table, peer_count: int
) -> Table:
    """Return the bank loads and the peer loads. This overwrites `products`."""
    np.maximum(products, 0, out=products)
    rows, columns = np.nonzero(banks[:, None] == banks)
    bank_loads = np.bincount(rows, products[rows, columns] * budgets[columns])
    products[rows, columns] = 0
    products *= (budgets * peer_weights).astype(np.float32)
    # A peer with a higher load counts less, or f updates could lower the weights of many others by resembling them.
    loads = _sum_largest(products, peer_count).astype(np.float32) + np.finfo(np.float32).tiny
    products *= np.square(np.minimum(loads[:, None], loads) / loads)
    return np.array([bank_loads, _sum_largest(products, peer_count)])


def _sum_largest(values: FloatArray, count: int) -> Table:
    return sum_in_order(np.sort(values)[:, -count:].astype(np.float64))


def _compute_factors(loads: Table, norms: Table, byzantine_count: int) -> Table:
    """The limits are those of updates that all have the largest of the bounded `norms`.

    Noise has a high bank load too, so that load is only clipped. An excess of the peer load lowers the joint length.
    """
    typical_share = divide_or_zero(compute_median(norms), norms.max())
    tolerances = BANK_TOLERANCE, PEER_TOLERANCE + PEER_LOAD_NOISE / byzantine_count
    bank_ratios, peer_ratios = (
        divide_or_zero(values * (typical_share * typical_share), tolerance * compute_median(values))
        for values, tolerance in zip(loads, tolerances, strict=True)
    )
    return np.asarray(1 / np.maximum(np.maximum(np.sqrt(bank_ratios), peer_ratios), 1.0))
