"""Generated records of single fraud patterns."""

from volary.fraud.input.dataset import Dataset, allocate_dataset, concatenate_datasets
from volary.protocol.errors import InputError
from volary.testbed.synthetic import SkewedGenerator, SyntheticGenerator


def generate_pattern_frauds(generator: SkewedGenerator) -> Dataset:
    """Return test frauds of each pattern whose recall is reported. The test set holds too few of them."""
    patterns = (generator.common_patterns[0], *generator.rare_patterns, generator.late_pattern)
    held_patterns = filter(generator.get_pattern_holders, patterns)
    return concatenate_datasets([generator.generate_pattern_test_data(pattern) for pattern in held_patterns])


def generate_late_rows(generator: SyntheticGenerator, bank: int, trainer: int) -> Dataset:
    """Return the rows that a trainer gains when the late pattern appears. Most banks gain none."""
    if not isinstance(generator, SkewedGenerator):
        raise InputError("`late_pattern_seconds` needs a generator that has a late pattern, such as `payments`")
    if bank not in generator.get_pattern_holders(generator.late_pattern):
        return allocate_dataset(generator.schema, 0)
    rows = generator.generate_refreshed_trainer_data(bank, trainer)
    return rows.select_rows(rows.patterns == generator.late_pattern)
