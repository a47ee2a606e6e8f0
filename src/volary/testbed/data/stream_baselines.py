"""The central and single-bank baselines of a run on streams."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from volary.fraud.input.dataset import Dataset
from volary.testbed.data.streams import Streams
from volary.testbed.models import ModelSettings
from volary.testbed.models.baselines import Baselines, train_baseline
from volary.testbed.models.metrics import ModelMetrics, add_bank_auprcs, measure_model

STREAM_BATCH_SIZE = 1024


def compute_stream_baselines(
    settings: ModelSettings, streams: Streams, bank_sizes: Mapping[str, int], pattern_frauds: Dataset | None
) -> Baselines:
    """`bank_sizes` has each bank's number of trainers. The single bank is the one with the most frauds."""
    optimizer = msgspec.structs.replace(settings.optimizer, batch_size=STREAM_BATCH_SIZE)
    settings = msgspec.structs.replace(settings, optimizer=optimizer)
    ends = np.cumsum(list(bank_sizes.values()))
    trainers = {bank: range(end - size, end) for (bank, size), end in zip(bank_sizes.items(), ends, strict=True)}
    largest_bank = max(trainers, key=lambda bank: streams.class_counts[list(trainers[bank]), 1].sum())

    def evaluate_sample(sample: Dataset, bank_tests: Sequence[Dataset] = ()) -> ModelMetrics:
        model = train_baseline(settings, [sample], streams.test)
        return add_bank_auprcs(measure_model(model, streams.test, pattern_frauds, None), model, bank_tests)

    central = evaluate_sample(streams.pool_samples(), streams.bank_tests)
    return Baselines(central, evaluate_sample(streams.pool_samples(trainers[largest_bank])), largest_bank)
