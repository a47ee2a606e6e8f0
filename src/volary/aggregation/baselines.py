"""Textbook rules, for comparison. They have a fixed learning rate and pass the rule state on unchanged.

The robust ones fill a buffer without an honest majority with `RuleInput.missing_count` zero updates.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import compute_median, divide_or_zero, sum_in_order
from volary.aggregation.bounds import compute_norms
from volary.aggregation.coordinates import map_coordinates
from volary.aggregation.interface import RuleInput, RuleOutput
from volary.aggregation.kernels import Table
from volary.codec.sparse import encode_delta

DISTANT = "distant"


@dataclass(frozen=True)
class MeanRule:
    """FedBuff: the mean of the updates, each divided by sqrt(1 + staleness)."""

    learning_rate: float = 1.0

    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput:
        weights = _discount_staleness(inputs)
        return RuleOutput(_encode_sum(inputs, weights, self.learning_rate / len(weights)), weights, inputs.state)


@dataclass(frozen=True)
class MultiKrumRule:
    """FedBuff without the f updates whose squared distances to their K - f - 2 nearest neighbours sum highest.

    The sum has at least f neighbours, so that one of them is honest.
    """

    learning_rate: float = 1.0

    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput:
        update_count, byzantine_count = len(inputs.trainers), inputs.seal.max_byzantine_count
        padded_count, voters = update_count + inputs.missing_count, inputs.select_voters()
        sketches = inputs.batch.compute_sketches(inputs.seal.seed)[0]
        squared_norms = _append_zeros(sketches.compute_squared_norms(), inputs)
        products = np.pad(sketches.compute_products(sketches.select_rows(voters)), (0, inputs.missing_count))
        voters = np.append(voters, np.arange(update_count, padded_count))
        distances = squared_norms[:, None] + squared_norms[voters] - 2 * products
        distances[voters, np.arange(len(voters))] = np.inf
        neighbour_count = max(padded_count - byzantine_count - 2, byzantine_count) * len(voters) // padded_count
        scores = sum_in_order(np.sort(distances, axis=1)[:, : max(1, neighbour_count)])
        rejected = np.argsort(scores, kind="stable")[padded_count - byzantine_count :]
        rejected, weights = rejected[rejected < update_count], _discount_staleness(inputs)
        weights[rejected] = 0
        delta = _encode_sum(inputs, weights, self.learning_rate / (padded_count - byzantine_count))
        return RuleOutput(delta, weights, inputs.state, dict.fromkeys(rejected.tolist(), DISTANT))


@dataclass(frozen=True)
class CenteredClippingRule:
    """Moves a centre by the mean of the updates' offsets from it, each clipped to the median norm.

    The centre starts at 0, not at the previous aggregate, which a stateless step does not have.
    """

    learning_rate: float = 1.0
    iteration_count: int = 3

    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput:
        discounts = _discount_staleness(inputs)
        sketches = inputs.batch.compute_sketches(inputs.seal.seed, discounts[:, None])[0]
        points = _append_zeros(sketches.rows * sketches.units[:, None], inputs)
        radius = compute_median(_append_zeros(discounts * compute_norms(inputs.batch), inputs))
        coefficients = np.zeros(len(points))
        for _ in range(self.iteration_count):
            offsets = points - sum_in_order(coefficients[:, None] * points, axis=0)
            distances = np.sqrt(sum_in_order(offsets * offsets))
            shares = np.where(distances > radius, divide_or_zero(radius, distances), 1.0) / len(points)
            coefficients = coefficients * max(0.0, 1 - float(sum_in_order(shares))) + shares
        coefficients = coefficients[: len(discounts)]
        largest_coefficient = float(coefficients.max())
        weights = discounts * divide_or_zero(coefficients, largest_coefficient)
        delta = _encode_sum(inputs, weights, self.learning_rate * largest_coefficient)
        return RuleOutput(delta, weights, inputs.state, dict.fromkeys(np.flatnonzero(weights == 0).tolist(), DISTANT))


@dataclass(frozen=True)
class TrimmedMeanRule:
    """Per coordinate, the FedBuff mean without the f lowest and the f highest values. An absent entry is 0."""

    learning_rate: float = 1.0

    def aggregate_updates(self, inputs: RuleInput) -> RuleOutput:
        layout, byzantine_count = inputs.batch.layout, inputs.seal.max_byzantine_count
        weights = _discount_staleness(inputs)
        change, is_selected = np.zeros(layout.size, np.float32), np.ones_like(layout.is_state)

        def merge_part(coordinates: NDArray[np.intp], values: Table) -> None:
            values *= weights
            values = np.pad(values, ((0, 0), (0, inputs.missing_count)))
            values.sort()
            retained = values[:, byzantine_count : values.shape[1] - byzantine_count]
            change[coordinates] = sum_in_order(retained) * (self.learning_rate / retained.shape[1])

        map_coordinates(merge_part, inputs.batch.slice_batches[0], is_selected, byzantine_count)
        return RuleOutput(encode_delta(layout, change, inputs.seal.delta_byte_budget), weights, inputs.state)


def _discount_staleness(inputs: RuleInput) -> Table:
    return 1 / np.sqrt(1 + inputs.staleness)


def _append_zeros(table: Table, inputs: RuleInput) -> Table:
    return np.concatenate([table, np.zeros((inputs.missing_count, *table.shape[1:]))])


def _encode_sum(inputs: RuleInput, weights: Table, factor: float) -> bytes:
    """No coordinate has more than `update_count` contributors, so that floor makes the merge a plain mean."""
    batch = inputs.batch
    change = batch.merge(weights, factor * batch.update_count, contributor_floor=batch.update_count)
    return encode_delta(batch.layout, change, inputs.seal.delta_byte_budget)
