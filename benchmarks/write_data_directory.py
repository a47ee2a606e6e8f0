"""Write synthetic records for a scenario's roster as a data directory, so that two releases can train on equal files.

python benchmarks/write_data_directory.py benchmarks/time_to_target.toml DATA --generator payments --seed 800
volary testbed run benchmarks/time_to_target.toml --data-directory DATA --seed 800 --output-directory DIR
"""

import argparse
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet

from volary.configuration import load_config
from volary.fraud.input.schema import MISSING_CATEGORY_KEY
from volary.testbed.data.workload import TEST_FILE_NAME
from volary.testbed.scenario.spec import Scenario
from volary.testbed.scenario.topology import create_topology
from volary.testbed.synthetic import GENERATORS, create_generator


def write_columns(path, schema, columns):
    """Numeric columns become floats, because the test bed reads an integer column as categorical."""
    numbers = {name: columns[name].astype(np.float64) for name in schema.numeric_columns}
    categories = {
        name: pyarrow.array(columns[name].astype(np.int64), mask=columns[name] == MISSING_CATEGORY_KEY)
        for name in schema.categorical_columns
    }
    pyarrow.parquet.write_table(pyarrow.table(columns | numbers | categories), path)


def write_directory(arguments):
    scenario = msgspec.structs.replace(load_config(arguments.scenario_path, Scenario), seed=arguments.seed)
    topology, directory = create_topology(scenario), arguments.output_directory
    banks = list(topology.trainers_by_bank)
    generator = create_generator(
        arguments.generator,
        seed=arguments.seed,
        bank_count=len(banks),
        slow_banks=[banks.index(bank) for bank in topology.slow_banks],
        mean_record_count=arguments.mean_record_count,
    )
    directory.mkdir(parents=True)
    columns, _ = generator.generate_test_columns(arguments.test_record_count)
    write_columns(directory / TEST_FILE_NAME, generator.schema, columns)
    for bank_index, bank in enumerate(banks):
        (directory / bank).mkdir()
        for trainer_index, trainer_id in enumerate(topology.trainers_by_bank[bank]):
            columns, _ = generator.generate_trainer_columns(bank_index, trainer_index)
            write_columns(directory / f"{trainer_id}.parquet", generator.schema, columns)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario_path", type=Path, help="gives the banks and their trainers")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--generator", choices=sorted(GENERATORS), default="payments")
    parser.add_argument("--seed", type=int, default=0, help="a run with the same seed has the same slow banks")
    parser.add_argument("--mean-record-count", type=int, default=30_000, help="per trainer")
    parser.add_argument("--test-record-count", type=int, default=400_000)
    write_directory(parser.parse_args())


if __name__ == "__main__":
    main()
