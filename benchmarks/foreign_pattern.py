"""Time how long a pattern that three banks have labelled takes to reach another bank's deployed model.

    python -m benchmarks.foreign_pattern DIRECTORY [--seed 0]

Real processes, in a private network namespace: 3 replicas, one `volary train` per bank, and `volary follow` at three
banks that lack the pattern. Its frauds arrive in a new day's file, so no holdout has them.
Recall is on the following bank's own records with the pattern, at its false-positive rate of 1%.
"""

import argparse
import contextlib
import functools
import json
import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.upgrade import ADMIN_CONFIG, NEW_CHECKOUT, Nodes, create_store, get_environment, run_command
from volary import Scorer
from volary.evaluation.ranking import rank_scores
from volary.fraud.input.dataset import encode_columns
from volary.testbed.network import enter_private_network, run_batch
from volary.testbed.synthetic import create_generator

DAY_COUNT, MATURITY_DAYS, DAY_SECONDS = 100, 30, 86400
LABELLING_RANKS, FOLLOWING_RANKS = (1, 3, 5), (0, 2, 4)
"""Among the banks, from the most frauds to the fewest."""
PATTERN_FRAUD_COUNT = 30
"""At each labelling bank."""
FALSE_POSITIVE_RATE = 0.01
MAX_TEST_ROW_COUNT = 200_000


@functools.cache
def select_pattern_values(generator):
    """Return the top 5% of the values of the three columns, besides the amount, that are least often missing."""
    columns = generator.generate_test_columns(100_000)[0]
    names = sorted(generator.schema.numeric_columns, key=lambda name: np.isnan(columns[name]).sum())[1:4]
    return {name: columns[name][columns[name] >= np.nanquantile(columns[name], 0.95)] for name in names}


def add_pattern(generator, columns, rows, rng):
    for name, values in select_pattern_values(generator).items():
        columns[name][rows] = rng.choice(values, len(rows))
    columns["is_fraud"][rows] = True


def write_days(path, columns, first_day, day_count):
    days = np.linspace(first_day, first_day + day_count, len(columns["is_fraud"]), endpoint=False)
    times = (1_700_000_000 + days * DAY_SECONDS).astype("datetime64[s]")
    pq.write_table(pa.table(columns | {"booked": times}), "pending.parquet")
    Path("pending.parquet").replace(path)


def add_bank(generator, index):
    member_id = f"bank-{index}/trainer"
    run_command(NEW_CHECKOUT, "consortium", "request", member_id)
    run_command(NEW_CHECKOUT, "consortium", "add", ADMIN_CONFIG, "--bank", f"bank-{index}", f"{member_id}.csr")
    Path(f"bank-{index}/records").mkdir()
    write_days(f"bank-{index}/records/0.parquet", generator.generate_trainer_columns(index, 0)[0], 0, DAY_COUNT)
    with Path(f"{member_id}.toml").open("a") as file:
        file.write(f'\n[data]\npath = "records"\ntime_column = "booked"\nlabel_maturity_days = {MATURITY_DAYS}\n')
        file.write("\n[schedule]\nstep_count = 256\nwork_period_seconds = 10\n")
    return member_id


@functools.cache
def generate_test_records(generator, bank):
    """Return new records of the bank, and frauds of the pattern."""
    columns = generator.generate_trainer_columns(bank, 1)[0]
    columns = {name: values[:MAX_TEST_ROW_COUNT] for name, values in columns.items()}
    records = encode_columns(generator.schema, columns)
    add_pattern(generator, columns, rows := np.flatnonzero(~records.labels)[:1000], np.random.default_rng(0))
    return records, encode_columns(generator.schema, columns).select_rows(rows)


def measure_model(path, generator, bank):
    """Return the recall on the pattern, and the AUPRC on new records without it."""
    scorer, (records, frauds) = Scorer(path), generate_test_records(generator, bank)
    ranking = rank_scores(scorer.score_dataset(records), records.labels)
    recall = np.mean(scorer.score_dataset(frauds) > ranking.find_threshold(FALSE_POSITIVE_RATE))
    return round(float(recall), 2), round(ranking.compute_auprc(1.0), 3)


def start_follower(stack, bank):
    path = f"bank-{bank}/deployed"
    command = ["volary", "follow", f"bank-{bank}/trainer.toml", path]
    with Path(f"{path}.log").open("ab") as log:
        process = stack.enter_context(subprocess.Popen(command, env=get_environment(NEW_CHECKOUT), stderr=log))
    stack.callback(process.terminate)
    return path


def run_benchmark(stack, options):
    nodes, rng = stack.enter_context(contextlib.closing(Nodes())), np.random.default_rng(options.seed)
    generator = create_generator(
        "payments", seed=options.seed, bank_count=options.bank_count, mean_record_count=200_000
    )
    pq.write_table(pa.table(generator.generate_test_columns(20_000)[0]), "sample.parquet")
    create_store(nodes, options, generator, "--sample", "sample.parquet")
    for member_id in [add_bank(generator, index) for index in range(options.bank_count)]:
        nodes.restart_node(NEW_CHECKOUT, member_id)
    banks = np.argsort(
        [-generator.generate_trainer_columns(bank, 0)[0]["is_fraud"].sum() for bank in range(options.bank_count)]
    )
    labelling_banks, following_banks = (banks[list(ranks)].tolist() for ranks in (LABELLING_RANKS, FOLLOWING_RANKS))
    paths = {start_follower(stack, bank): bank for bank in following_banks}
    time.sleep(options.initial_seconds)
    for bank in range(options.bank_count):
        columns = generator.generate_trainer_columns(bank, 2)[0]
        row_count = len(generator.generate_trainer_columns(bank, 0)[0]["is_fraud"]) // DAY_COUNT
        if bank in labelling_banks:
            add_pattern(generator, columns, np.arange(PATTERN_FRAUD_COUNT), rng)
        day = {name: values[:row_count] for name, values in columns.items()}
        write_days(f"bank-{bank}/records/1.parquet", day, DAY_COUNT, 1)
    start_time = time.monotonic()
    while (seconds := time.monotonic() - start_time) < options.duration_seconds:
        run_command(NEW_CHECKOUT, "export", ADMIN_CONFIG, "head")
        figures = {path: measure_model(path, generator, bank) for path, bank in paths.items()}
        figures |= {f"head at {bank}": measure_model("head", generator, bank) for bank in following_banks}
        evaluation = json.loads(run_command(NEW_CHECKOUT, "status", ADMIN_CONFIG, "--json"))["evaluation"]
        changes = [item["change"] for item in evaluation["versions"][-4:]]
        row = {"seconds": round(seconds), "recall_and_auprc": figures, "changes": changes}
        print(json.dumps(row | {"alarm_count": len(evaluation["alarms"])}), flush=True)
        time.sleep(60 - (time.monotonic() - start_time) % 60)
    nodes.check_running()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--bank-count", type=int, default=12)
    parser.add_argument("--initial-seconds", type=float, default=620)
    parser.add_argument("--duration-seconds", type=float, default=910)
    parser.set_defaults(old_checkout=NEW_CHECKOUT, parameter_count=200_000)
    options = parser.parse_args()
    enter_private_network()
    run_batch("ip", ["link set lo up"])
    options.directory.mkdir(parents=True)
    os.chdir(options.directory)
    with contextlib.ExitStack() as stack:
        run_benchmark(stack, options)


if __name__ == "__main__":
    main()
