"""The data of a run: synthetic or from a directory of Parquet files, encoded once and memory-mapped by each trainer."""

import dataclasses
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import add_statistics
from volary.protocol.errors import InputError
from volary.protocol.roster import get_bank
from volary.testbed.data.dataset_files import save_dataset
from volary.testbed.data.patterns import generate_late_rows, generate_pattern_frauds
from volary.testbed.data.stream_baselines import compute_stream_baselines
from volary.testbed.data.streams import Consortium, SampleSizes, Streams, load_streams
from volary.testbed.data.trainer_files import find_trainer_files
from volary.testbed.models import ModelSettings, create_model
from volary.testbed.models.baselines import Baselines, compute_baselines
from volary.testbed.output import RunPaths
from volary.testbed.scenario.spec import Scenario
from volary.testbed.scenario.topology import Topology, create_topology
from volary.testbed.synthetic import SkewedGenerator, create_generator

TEST_FILE_NAME = "test.parquet"

_STREAM_TRAINING_FRAUD_SHARE = 0.25
_STREAM_TEST_FRAUD_SHARE = 0.02
_STREAM_BANK_TEST_ROW_COUNTS = (5000, 200)
"""Of each bank, by label."""


@dataclass(frozen=True)
class Workload:
    topology: Topology
    model_settings: ModelSettings
    test_data: Dataset
    load_trainer_data: Callable[[str], Dataset]
    rare_patterns: tuple[int, ...] = ()
    """Fraud patterns that only slow banks hold."""
    target_pattern: int | None = None
    """The pattern that a backdoor attack hides. Files carry no patterns."""
    pattern_frauds: Dataset | None = None
    """Further test frauds, for the recall of single patterns."""
    test_banks: NDArray[np.int64] | None = None
    """The index in `topology.trainers_by_bank` of each test row's bank. A test file does not name it."""
    load_late_rows: Callable[[str], Dataset] | None = None
    record_counts: dict[str, int] = dataclasses.field(default_factory=dict)
    """Of all streams, or of the trainers whose data has been read."""
    streams: Streams | None = None
    """If set, the trainers' data and `test_data` are its samples."""

    @property
    def bank_tests(self) -> Sequence[Dataset]:
        return self.streams.bank_tests if self.streams else ()

    def train_baselines(self) -> Baselines:
        """Every trainer's data counts, with its true labels."""
        banks, settings = self.topology.trainers_by_bank, self.model_settings
        if self.streams is not None:
            bank_sizes = {bank: len(trainer_ids) for bank, trainer_ids in banks.items()}
            return compute_stream_baselines(settings, self.streams, bank_sizes, self.pattern_frauds)
        loaders = [self.load_trainer_data, *filter(None, [self.load_late_rows])]
        datasets = {
            bank: concatenate_datasets([load_rows(trainer_id) for load_rows in loaders for trainer_id in trainer_ids])
            for bank, trainer_ids in banks.items()
        }
        return compute_baselines(settings, datasets, self.test_data, self.pattern_frauds, self.test_banks)

    def count_records(self, trainer_id: str) -> int:
        return self.record_counts.get(trainer_id) or len(self.load_trainer_data(trainer_id))

    @cached_property
    def parameter_count(self) -> int:
        return create_model(self.model_settings).layout.size


def create_workload(scenario: Scenario, data_directory: Path | None = None) -> Workload:
    workload = _generate_workload(scenario) if data_directory is None else _read_workload(scenario, data_directory)
    labels = workload.test_data.labels
    if labels.all() or not labels.any():
        source = "`data.test_record_count`" if data_directory is None else data_directory / TEST_FILE_NAME
        raise InputError(f"{source}: {labels.sum()} of {len(labels)} test rows are fraud, expected both classes")
    return workload


def _create_model_settings(scenario: Scenario, schema: FeatureSchema) -> ModelSettings:
    return ModelSettings(
        name=scenario.model.name,
        schema=schema,
        parameter_count=scenario.model.parameter_count,
        seed=scenario.seed,
        optimizer=scenario.work.optimizer,
    )


def _get_sample_sizes(scenario: Scenario) -> SampleSizes:
    def split_classes(row_count: int, fraud_share: float) -> tuple[int, int]:
        return round(row_count * (1 - fraud_share)), round(row_count * fraud_share)

    data, banks = scenario.data, scenario.banks
    legitimate_count, fraud_count = _STREAM_BANK_TEST_ROW_COUNTS
    return SampleSizes(
        training=split_classes(data.mean_record_count * banks.trainer_count, _STREAM_TRAINING_FRAUD_SHARE),
        test=split_classes(data.test_record_count, _STREAM_TEST_FRAUD_SHARE),
        bank_tests=(banks.count * legitimate_count, banks.count * fraud_count),
    )


def _generate_workload(scenario: Scenario) -> Workload:
    topology = create_topology(scenario)
    banks = list(topology.trainers_by_bank)
    slow_banks = [banks.index(bank) for bank in topology.slow_banks]
    generator = create_generator(
        scenario.data.generator,
        seed=scenario.seed,
        bank_count=len(banks),
        slow_banks=slow_banks,
        mean_record_count=scenario.data.mean_record_count,
    )

    pattern_frauds = generate_pattern_frauds(generator) if isinstance(generator, SkewedGenerator) else None
    if scenario.data.stream:
        bank_sizes = list(map(len, topology.trainers_by_bank.values()))
        consortium = Consortium(scenario.data.stream)
        streams = load_streams(generator, consortium, bank_sizes, slow_banks, _get_sample_sizes(scenario))
        return Workload(
            topology=topology,
            model_settings=_create_model_settings(scenario, add_statistics(generator.schema, streams.samples)),
            test_data=streams.test,
            load_trainer_data=dict(zip(topology.trainer_ids, streams.samples, strict=True)).__getitem__,
            pattern_frauds=pattern_frauds,
            rare_patterns=generator.rare_patterns,
            target_pattern=generator.common_patterns[0],
            record_counts=dict(zip(topology.trainer_ids, streams.record_counts, strict=True)),
            streams=streams,
        )

    def find_indices(trainer_id: str) -> tuple[int, int]:
        bank = get_bank(trainer_id)
        return banks.index(bank), topology.trainers_by_bank[bank].index(trainer_id)

    def load_trainer_data(trainer_id: str) -> Dataset:
        return generator.generate_trainer_data(*find_indices(trainer_id))

    schema = add_statistics(generator.schema, map(load_trainer_data, topology.trainer_ids))

    def load_late_rows(trainer_id: str) -> Dataset:
        return generate_late_rows(generator, *find_indices(trainer_id))

    return Workload(
        topology=topology,
        model_settings=_create_model_settings(scenario, schema),
        test_data=generator.generate_test_data(scenario.data.test_record_count),
        test_banks=generator.get_test_banks(scenario.data.test_record_count),
        load_trainer_data=load_trainer_data,
        load_late_rows=load_late_rows if scenario.data.late_pattern_seconds else None,
        pattern_frauds=pattern_frauds,
        rare_patterns=generator.rare_patterns,
        target_pattern=generator.common_patterns[0],
    )


def _read_workload(scenario: Scenario, directory: Path) -> Workload:
    from volary.fraud.input.tabular import (
        infer_schema,
        read_dataset,
    )  # pyarrow starts threads, so no forking parent loads it.

    if scenario.data.late_pattern_seconds:
        raise InputError("`data.late_pattern_seconds` needs synthetic data, not a data directory")
    if scenario.data.stream:
        raise InputError("`data.stream` needs synthetic data, not a data directory")
    paths = find_trainer_files(directory)
    if not (directory / TEST_FILE_NAME).is_file():
        raise InputError(f"{directory} has no {TEST_FILE_NAME}")
    schema = infer_schema(list(paths.values()))

    def read_trainer_data(trainer_id: str) -> Dataset:
        if not len(dataset := read_dataset(paths[trainer_id], schema)):
            raise InputError(f"{paths[trainer_id]} has no rows")
        return dataset

    return Workload(
        topology=create_topology(scenario, list(paths)),
        model_settings=_create_model_settings(scenario, add_statistics(schema, map(read_trainer_data, paths))),
        test_data=read_dataset(directory / TEST_FILE_NAME, schema),
        load_trainer_data=read_trainer_data,
    )


def save_workload(workload: Workload, paths: RunPaths) -> None:
    """Write what the trainers and the baselines read."""
    paths.model_settings.write_bytes(msgspec.json.encode(workload.model_settings))
    save_dataset(paths.test_data, workload.test_data)
    if workload.test_banks is not None:
        np.save(paths.test_banks, workload.test_banks)
    if workload.pattern_frauds is not None:
        save_dataset(paths.pattern_frauds, workload.pattern_frauds)
    frauds = []
    for trainer_id in workload.topology.trainer_ids:
        dataset = save_trainer_data(workload, paths, trainer_id)
        frauds.append(dataset.select_rows(dataset.labels))
    save_dataset(paths.frauds, concatenate_datasets(frauds))


def save_trainer_data(workload: Workload, paths: RunPaths, trainer_id: str) -> Dataset:
    dataset = workload.load_trainer_data(trainer_id)
    workload.record_counts.setdefault(trainer_id, len(dataset))
    save_dataset(paths.get_dataset_directory(trainer_id), dataset)
    if workload.load_late_rows is not None and len(late_rows := workload.load_late_rows(trainer_id)):
        save_dataset(paths.late_rows / trainer_id, late_rows)
    return dataset


def load_model_settings(paths: RunPaths) -> ModelSettings:
    return msgspec.json.decode(paths.model_settings.read_bytes(), type=ModelSettings)
