"""Split the ULB credit card data set into a non-IID data directory for `volary testbed run --data-directory`.

Usage: python benchmarks/split_ulb.py creditcard.parquet DATA [--bank-count 24] [--trainers-per-bank 1] [--seed 0]

The last 30% of the rows become test.parquet. The other rows of each class are clustered by k-means on V1 to V28, and
each cluster is divided among the banks in Dirichlet proportions, so banks differ in size, customers and kinds of fraud.
"""

import argparse
from pathlib import Path

import numpy as np
import pyarrow.csv
import pyarrow.parquet

from volary.testbed.data.clustering import cluster_rows
from volary.testbed.data.partition import deal_clusters

TRAINING_FRACTION = 0.7
CLUSTER_COUNT = 8


def assign_banks(table, bank_count, rng):
    """Return the bank index of each row."""
    points = np.arcsinh(np.stack([table[f"V{index}"].to_numpy() for index in range(1, 29)], axis=1))
    labels = table["is_fraud"].to_numpy()
    banks = np.empty(len(table), int)
    for label in (0, 1):
        rows = np.flatnonzero(labels == label)
        banks[rows] = deal_clusters(cluster_rows(points[rows], CLUSTER_COUNT, rng), bank_count, rng)
    return banks


def split_file(source, output_directory, bank_count=24, trainers_per_bank=1, seed=0):
    table = pyarrow.csv.read_csv(source) if source.suffix == ".csv" else pyarrow.parquet.read_table(source)
    features = {name: table[name].cast("float64") for name in table.column_names if name != "Class"}
    table = pyarrow.table({**features, "is_fraud": table["Class"].cast("int8")})
    training = table[: int(TRAINING_FRACTION * len(table))]
    output_directory.mkdir(parents=True)
    pyarrow.parquet.write_table(table[len(training) :], output_directory / "test.parquet")
    banks = assign_banks(training, bank_count, np.random.default_rng(seed))
    for bank in np.unique(banks):
        directory = output_directory / f"bank{bank:02}"
        directory.mkdir()
        rows = np.flatnonzero(banks == bank)
        for trainer in range(min(trainers_per_bank, len(rows))):
            part = training.take(rows[trainer::trainers_per_bank])
            pyarrow.parquet.write_table(part, directory / f"trainer{trainer}.parquet")
        print(f"{directory.name}: {len(rows)} records, {training['is_fraud'].to_numpy()[rows].sum()} frauds")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("source", type=Path, help="Parquet or CSV file with Time, V1 to V28, Amount and Class")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--bank-count", type=int, default=24)
    parser.add_argument("--trainers-per-bank", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    split_file(**vars(parser.parse_args()))


if __name__ == "__main__":
    main()
