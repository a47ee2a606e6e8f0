"""Holds out part of a trainer's records, as `volary train` does."""

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.holdout import HoldoutSplit
from volary.fraud.input.sampling import Sample, split_dataset
from volary.fraud.input.schema import FeatureSchema


def split_holdout(dataset: Dataset, schema: FeatureSchema) -> Sample:
    """`training` has every other record. If no record would remain for it, none is held out."""
    sample = split_dataset(dataset, HoldoutSplit())
    return sample if len(sample.training) else split_dataset(dataset, HoldoutSplit(0.0))
