"""Measure peak memory and time of sampling and refreshing large data, as `volary train` does, and of `volary evaluate`.

Usage: python benchmarks/stream_records.py DIRECTORY [--record-count 40000000] [--format parquet|csv]

The file holds synthetic records with a text merchant column, and is deleted afterwards. As CSV it takes about 8 GB.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet

from volary.fraud.model.files import save_model
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.local_data import DataConfig, LocalData
from volary.testbed.synthetic import create_generator

PART_ROW_COUNT = 1_000_000
ADDED_ROW_COUNT = 100_000
GENERATOR = create_generator(seed=0, bank_count=8)


def write_records(path, record_count):
    table = pyarrow.table(GENERATOR.generate_test_columns(min(record_count, PART_ROW_COUNT))[0])
    merchants = pyarrow.compute.binary_join_element_wise("merchant", table["merchant"].cast("string"), "-")
    table = table.drop_columns("merchant").append_column("merchant", merchants)
    writer_type = pyarrow.csv.CSVWriter if path.suffix == ".csv" else pyarrow.parquet.ParquetWriter
    with writer_type(path, table.schema) as writer:
        for start in range(0, record_count, PART_ROW_COUNT):
            writer.write_table(table[: record_count - start])


def sample_twice(path):
    """The peak of a trainer: it holds one sample while it draws the next."""
    data = LocalData(DataConfig(path=path.with_stem(f"{path.stem}*")), GENERATOR.schema, np.random.default_rng(0))
    sample = data.draw_sample()
    data.resample_files()
    sample = data.draw_sample()
    print(f"each sample holds {len(sample.training)} of {sample.training_record_count} training records")

    def measure_refresh(name):
        start_time = time.monotonic()
        data.detect_change()
        record_count = data.draw_sample().training_record_count
        print(f"{name} a file: {record_count} training records after {time.monotonic() - start_time:.1f} s")

    added_path = path.with_stem(f"{path.stem}_added")
    try:
        write_records(added_path, ADDED_ROW_COUNT)
        measure_refresh("adding")
    finally:
        added_path.unlink(missing_ok=True)
    measure_refresh("removing")


def measure_command(name, *arguments):
    start_time = time.monotonic()
    process = subprocess.Popen([sys.executable, *map(str, arguments)])
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode:
        sys.exit(f"{name} exited with status {process.returncode}")
    print(f"{name}: {time.monotonic() - start_time:.0f} s, peak resident memory {usage.ru_maxrss / 1024:.0f} MiB")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--record-count", type=int, default=40_000_000)
    parser.add_argument("--format", choices=["parquet", "csv"], default="parquet")
    parser.add_argument("--stage", choices=["write", "sample"], help=argparse.SUPPRESS)
    options = parser.parse_args()
    path = options.directory / f"stream_records.{options.format}"
    if options.stage == "write":
        write_records(path, options.record_count)
    elif options.stage == "sample":
        sample_twice(path)
    else:
        model_path = path.with_suffix(f".{options.format}.safetensors")
        save_model(model_path, FraudModel(design_model(GENERATOR.schema)), 0)
        try:
            measure_command("write", *sys.argv, "--stage", "write")
            measure_command("two samples", *sys.argv, "--stage", "sample")
            measure_command("evaluate", "-m", "volary", "evaluate", model_path, path, "--json")
        finally:
            path.unlink(missing_ok=True)
            model_path.unlink()


if __name__ == "__main__":
    main()
