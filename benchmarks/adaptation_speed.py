"""Time `volary adapt` on a large bank, and the scoring of single records with its result.

    taskset -c 0-3 python -m benchmarks.adaptation_speed DIRECTORY [--seed 0] [--file-count 40]

DIRECTORY gets a model of 50M parameters and a year of `payments` records, in Parquet files of a million, unless it has
them already. With the encoded copy in TMPDIR, 40 files take 8 GB.
"""

import argparse
import functools
import os
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.scoring import report_latency
from volary import Scorer
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.standardization import add_statistics
from volary.fraud.model.files import save_model
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.testbed.synthetic import create_generator
from volary.testbed.synthetic.payments import PaymentGenerator

FILE_ROW_COUNT, YEAR_SECONDS = 1_000_000, 365 * 86400
SCHEMA = PaymentGenerator.schema


def generate_columns(seed, index, row_count):
    """Return new records of one bank for each `index`."""
    create = functools.partial(create_generator, "payments", seed=seed, bank_count=1)
    generator = create(mean_record_count=round(row_count / create().draw_size_factor(0, index)))
    return generator.generate_trainer_columns(0, index)[0]


def write_file(options, index):
    columns = generate_columns(options.seed, index, FILE_ROW_COUNT)
    seconds = np.linspace(index, index + 1, len(columns["is_fraud"])) * YEAR_SECONDS / options.file_count
    table = pa.table(columns | {"booked": (1_700_000_000 + seconds).astype("datetime64[s]")})
    pq.write_table(table, options.directory / f"records/{index}.parquet")


def write_inputs(options):
    (options.directory / "records").mkdir(parents=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(functools.partial(write_file, options), range(options.file_count)))
    records = encode_columns(SCHEMA, generate_columns(options.seed, options.file_count, 200_000))
    model = FraudModel(design_model(add_statistics(SCHEMA, [records]), 50_000_000))
    config = OptimizerConfig(name="adam", learning_rate=0.002)
    LocalOptimizer(model, records, np.random.default_rng(0), config).run_steps(500)
    save_model(options.directory / "shared", model, 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--file-count", type=int, default=40)
    options = parser.parse_args()
    if not options.directory.exists():
        write_inputs(options)
    command = [sys.executable, "-m", "volary", "adapt", "shared", "records", "adapted", "--time-column", "booked"]
    start_time = time.monotonic()
    subprocess.run(command, cwd=options.directory, check=True)
    print(f"adapt: {time.monotonic() - start_time:.1f} s")
    records = pa.table(generate_columns(options.seed, options.file_count + 1, 10_000)).to_pylist()
    report_latency("score_record", Scorer(options.directory / "adapted").score_record, records)


if __name__ == "__main__":
    main()
