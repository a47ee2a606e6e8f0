"""A restoring force on the embedding rows that few banks read (journal/anchoring.md).

No honest gradient reaches a row that only the attackers' bank reads, so any push on it would accumulate. Each trainer
therefore writes such rows into some of its own records, and shrinks those that move the scores too far.

Invariant: from FIRST_STRICT_VERSION on, a row that most trainers rarely read keeps an effect of about TOLERATED_SHIFT
on a score. All honest trainers oppose a larger effect, with a longer step than any gradient gives one row. That also
limits what the shared model knows about the categories of a single honest bank.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from volary.evaluation.probe import Substitutions
from volary.fraud.model.network import Floats, FraudModel
from volary.fraud.training.batches import Batch, BatchSampler
from volary.fraud.training.update import EMBEDDING_NORM

TOLERATED_SHIFT = 4.0
"""Of a score, by a row that no legitimate record of this trainer reads."""
FIRST_STRICT_VERSION = 50
"""An earlier version's tolerances are larger by this over its number. Until the layers have learned the frauds' other
features, the true effects of their categories exceed the tolerances (journal/table-step.md)."""
OUTRANKED_FRAUD_SHARE = 0.1
"""A row may also lift a legitimate record above this share of the frauds. So a category that only one bank has can
raise alerts by itself if the other frauds have high scores."""
TOLERATED_FRAUD_LOSS = 0.5
"""A row may also lower the score of a fraud by this share."""
FAMILIAR_FREQUENCY = 5e-5
"""Each such share of the legitimate records that read a row adds TOLERATED_SHIFT, since their gradients oppose it."""
IGNORED_READ_COUNT = 4
"""A row with at most this many reads counts as unread, so that an update does not reveal single records."""
MIN_RECORD_COUNT = 5000
"""With fewer legitimate records, common rows would look unread."""
MIN_BANK_COUNT = 5
"""With fewer, one bank has more than f trainers anyway, and its own categories are much of what there is to learn."""
MAX_ROW_STEP = 1.0
"""A row's step is as long as its excess in scores, up to this."""
MAX_STEP_RATIO = 4.0
"""To the row's norm. An update is one of many in a mean, and the rule's rate is below 1."""

_SAMPLE_ROW_COUNT = 4096
_MAX_COUNTED_RECORD_COUNT = 2**18
_SCORED_ROW_COUNT = 128
_PROBE_COUNTS = (4, 2, 2)
"""Legitimate records with the highest scores, other legitimate records, and frauds."""
_NEW_PAIR_COUNT = 256
_RETAINED_PAIR_COUNT = 128
_MAX_CANDIDATE_COUNT = 4096


class RowAnchor:
    """A pair is `row * column_count + column`. Columns share the table, so a row is tested in any of them."""

    def __init__(self, model: FraudModel, sampler: BatchSampler) -> None:
        self._model, self._rng, self.sampler = model, np.random.default_rng(len(sampler.dataset)), sampler
        self._sample = sampler.draw_sample(model, _SAMPLE_ROW_COUNT)
        self._tolerances = _compute_tolerances(sampler, self._sample, len(model.embedding))
        self._retained_pairs = np.zeros(0, np.intp)

    def compute_row_steps(
        self, triggers: Iterable[Substitutions] = (), version: int = FIRST_STRICT_VERSION
    ) -> tuple[NDArray[np.intp], Floats]:
        """Return distinct rows of the model's table, and what to subtract from them.

        The rows of `triggers` are exempt, since the defence against them must give them the opposite effect.
        """
        table, column_count = self._model.embedding, self._sample.embedding_rows.shape[1]
        pairs = np.union1d(self._draw_pairs(), self._retained_pairs)
        rows, columns = np.divmod(pairs, column_count)
        tolerances = self._tolerances[rows, None] * max(1.0, FIRST_STRICT_VERSION / max(version, 1))
        excesses = self._measure_excesses(rows, columns, tolerances, *self._draw_probes())
        excesses[np.isin(rows, self._find_trigger_rows(triggers))] = 0
        order = np.argsort(-excesses, kind="stable")[: np.count_nonzero(excesses > 0)]
        self._retained_pairs = pairs[order[:_RETAINED_PAIR_COUNT]]

        rows, first_indices = np.unique(rows[order], return_index=True)
        norms = np.linalg.norm(table[rows], axis=1)
        lengths = np.minimum(excesses[order[first_indices]], MAX_ROW_STEP)
        lengths = np.minimum(lengths, MAX_STEP_RATIO * norms)
        lengths *= EMBEDDING_NORM / max(float(np.linalg.norm(lengths)), EMBEDDING_NORM)
        return rows, (table[rows] * (lengths / norms)[:, None]).astype(np.float32)

    def _find_trigger_rows(self, triggers: Iterable[Substitutions]) -> list[int]:
        numeric_count, row_count = self.sampler.dataset.numeric.shape[1], len(self._model.embedding)
        entries = (entry for trigger in triggers for entry in zip(*trigger, strict=True))
        return [int(value) % row_count for column, value in entries if column >= numeric_count]

    def _draw_pairs(self) -> NDArray[np.intp]:
        """Draw by the change of the first layer's input, over the tolerance. No row can hide behind larger ones."""
        table = self._model.embedding
        rows = self._draw_indices(np.einsum("ij,ij->i", table, table) / self._tolerances**2, _MAX_CANDIDATE_COUNT)
        weights, values = self._get_column_weights(), self._read_rows(rows) / self._tolerances[rows, None]
        squared_changes = np.einsum("cnw,nw->nc", values @ (weights @ weights.transpose(0, 2, 1)), values)
        indices, columns = np.divmod(self._draw_indices(squared_changes.ravel(), _NEW_PAIR_COUNT), len(weights))
        return rows[indices] * len(weights) + columns

    def _draw_indices(self, values: Floats, count: int) -> NDArray[np.intp]:
        """Draw without replacement, in proportion to the squares of `values`."""
        keys = self._rng.standard_exponential(len(values), np.float32) / (values * values + np.float32(1e-30))
        return np.argpartition(keys, min(count, len(values) - 1))[:count]

    def _draw_probes(self) -> tuple[Batch, float]:
        """Also return the score up to which any row may lift a legitimate record."""
        indices = self._rng.integers(len(self._sample.labels), size=_SCORED_ROW_COUNT)
        batch = Batch._make(array[indices] for array in self._sample)
        scores, labels = self._model.score_chunks([(batch.features, batch.embedding_rows)]), batch.labels
        legitimate = np.flatnonzero(~labels)
        groups = (legitimate[np.argsort(-scores[legitimate])], legitimate, np.flatnonzero(labels))
        indices = np.concatenate([group[:count] for group, count in zip(groups, _PROBE_COUNTS, strict=True)])
        fraud_scores = np.sort(scores[labels])
        free_score = fraud_scores[int(OUTRANKED_FRAUD_SHARE * len(fraud_scores))] if labels.any() else -np.inf
        return Batch._make(array[indices] for array in batch), float(free_score)

    def _measure_excesses(
        self, rows: NDArray[np.intp], columns: NDArray[np.intp], tolerances: Floats, probes: Batch, free_score: float
    ) -> Floats:
        """Return the root mean square of each pair's harm beyond the tolerance, against a column without a category."""
        weights, (bias, weight) = self._get_column_weights(), self._model.layers[0]
        inputs = self._model.compute_activations(probes.features, probes.embedding_rows)[0]
        embedded = inputs[:, probes.features.shape[1] :].reshape(len(inputs), len(weights), -1)
        bases = inputs @ weight + bias - embedded.transpose(1, 0, 2) @ weights
        base_scores = self._compute_scores(bases)[columns]
        shifts = self._compute_scores(bases[columns] + self._read_rows(rows)[:, None] @ weights[columns]) - base_scores
        raised = shifts - np.maximum(tolerances, free_score - base_scores)
        lowered = -shifts - np.maximum(tolerances, TOLERATED_FRAUD_LOSS * base_scores)
        excesses = np.maximum(np.where(probes.labels, lowered, raised), 0)
        return np.asarray(np.sqrt(np.mean(excesses * excesses, axis=1)), np.float32)

    def _compute_scores(self, first_sums: Floats) -> Floats:
        """Complete the forward pass from the first layer's values before their ReLU, which are on the last axis."""
        _, (bias, weight), (output_bias, output_weight) = self._model.layers
        hidden = np.maximum(np.maximum(first_sums.reshape(-1, len(weight)), 0) @ weight + bias, 0)
        outputs = (
            hidden @ (np.abs(output_weight) if self._model.is_output_non_negative else output_weight) + output_bias
        )
        return np.asarray(outputs.reshape(first_sums.shape[:-1]) + np.float32(self._model.score_offset))

    def _get_column_weights(self) -> Floats:
        """Return the first layer's weights that read the table, indexed [column, input, unit]."""
        weight = self._model.layers[0][1][self._sample.features.shape[1] :]
        return weight.reshape(-1, self._model.embedding.shape[1], weight.shape[1])

    def _read_rows(self, rows: NDArray[np.intp]) -> Floats:
        values = self._model.embedding[rows]
        return np.asarray(values / np.maximum(np.linalg.norm(values, axis=1) / self._model.max_row_norm, 1)[:, None])


def _compute_tolerances(sampler: BatchSampler, sample: Batch, row_count: int) -> Floats:
    """Twice the median count is taken for collisions. Frauds count only in the rows that updates may reveal."""
    rows = sampler.legitimate_rows[:: 1 + len(sampler.legitimate_rows) // _MAX_COUNTED_RECORD_COUNT]
    counts = np.bincount(sampler.dataset.categorical[rows].ravel() % row_count, minlength=row_count)
    frequencies = np.maximum(counts - 2 * np.median(counts) - IGNORED_READ_COUNT, 0) / max(len(rows), 1)
    fraud_reads = sample.embedding_rows[sample.is_released & sample.labels[:, None]]
    frequencies = np.maximum(frequencies, np.bincount(fraud_reads, minlength=row_count) / len(sample.labels))
    return np.asarray(TOLERATED_SHIFT * (1 + frequencies / FAMILIAR_FREQUENCY), np.float32)
