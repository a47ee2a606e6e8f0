"""Measure the record source of `volary train` on large data: first start, restart, refresh, throughput and memory.

Usage: python benchmarks/stream_records.py DIRECTORY [--record-count 40000000] [--format parquet|csv]

The files hold a year of synthetic records with a text merchant column, and are deleted afterwards. Each file of a
million records is a hard link to the first, in its own date partition. The encoded records take 3.7 GB.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet

from volary.fraud.records.loader import DataConfig, LocalData
from volary.testbed.synthetic import create_generator

FILE_ROW_COUNT = 1_000_000
ADDED_ROW_COUNT = 100_000
GENERATOR = create_generator(seed=0, bank_count=8)


def get_file_path(options, day):
    path = options.directory / f"stream_records/data/date={np.datetime64('2026-01-01') + day}/part.{options.format}"
    path.parent.mkdir(parents=True, exist_ok=True)
    return path


def write_file(path, row_count):
    table = pyarrow.table(GENERATOR.generate_test_columns(row_count)[0])
    merchants = pyarrow.compute.binary_join_element_wise("merchant", table["merchant"].cast("string"), "-")
    write_table = pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table
    write_table(table.drop_columns("merchant").append_column("merchant", merchants), path)


def write_files(options):
    file_count = -(-options.record_count // FILE_ROW_COUNT)
    write_file(first_path := get_file_path(options, 0), min(FILE_ROW_COUNT, options.record_count))
    for index in range(1, file_count):
        get_file_path(options, 365 * index // file_count).hardlink_to(first_path)
    write_file(options.directory / f"stream_records/added.{options.format}", ADDED_ROW_COUNT)


def measure_load(name, data):
    start_time = time.monotonic()
    records = data.load()
    print(f"  {name}: {time.monotonic() - start_time:.1f} s, {records.describe_records()}")
    return records


def run_stage(options):
    directory = options.directory / "stream_records"
    config = DataConfig(path=directory / "data", time_column=options.time_column)
    data = LocalData(config, GENERATOR.schema, np.random.default_rng(0), directory / "state")
    records = measure_load("load", data)
    if options.stage == "stream":
        start_time, row_count = time.monotonic(), 0
        while row_count < records.training_record_count:
            row_count += len(data.read_block(records.source))
        print(f"  one pass: {row_count / (time.monotonic() - start_time):,.0f} records/s")
        (path := get_file_path(options, 365)).hardlink_to(directory / f"added.{options.format}")
        measure_load("file added", data)
        path.unlink()
        measure_load("file removed", data)


def measure_stage(name, stage):
    start_time = time.monotonic()
    process = subprocess.Popen([sys.executable, *sys.argv, "--stage", stage])
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode:
        sys.exit(f"{name} exited with status {process.returncode}")
    print(f"{name}: {time.monotonic() - start_time:.1f} s, peak resident memory {usage.ru_maxrss / 1024:.0f} MiB")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--record-count", type=int, default=40_000_000)
    parser.add_argument("--format", choices=["parquet", "csv"], default="parquet")
    parser.add_argument("--time-column", choices=["date", ""], default="date")
    parser.add_argument("--stage", choices=["write", "load", "stream"], help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.stage:
        return write_files(options) if options.stage == "write" else run_stage(options)
    try:
        measure_stage("write", "write")
        measure_stage("first start", "load")
        for _ in range(3):
            measure_stage("restart", "load")
        for path in (options.directory / "stream_records/state/records").iterdir():
            with path.open("rb") as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        measure_stage("restart without the page cache", "load")
        measure_stage("stream and refresh", "stream")
    finally:
        shutil.rmtree(options.directory / "stream_records")


if __name__ == "__main__":
    main()
