"""Measure what each bank gains from `volary adapt`, on the uneven streams of learning.py (docs/adaptation.md).

    python benchmarks/adaptation.py DIRECTORY --data payments issuers --seeds 910 --jobs 4

Each data set trains a shared version per condition, in virtual time. The ten largest banks, a targeted one and a sample
of the others then adapt it on new records, and are scored on further ones. Use a new DIRECTORY after any change.
"""

import argparse
import dataclasses
import functools
import itertools
import json
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
from learning import BANK_CENTRAL_SHARE, BANK_LOCAL_MARGIN, CENTRAL_BATCH_SIZE
from simulation_sweep import format_table
from threadpoolctl import threadpool_limits

from volary import torch_adaptation
from volary.aggregation.step import run_step
from volary.codec.sparse import apply_delta
from volary.evaluation.ranking import rank_scores
from volary.fraud.adaptation.adaptation import adapt_model
from volary.fraud.adaptation.boosting import train_trees
from volary.fraud.adaptation.records import MAX_TRAINING_COUNTS, MAX_VALIDATION_COUNTS, BankRecords
from volary.fraud.input.dataset import concatenate_datasets
from volary.fraud.input.holdout import DEFAULT_HOLDOUT_FRACTION, HoldoutSplit
from volary.testbed.data.streams import LARGE_BANK_COUNT, Consortium
from volary.testbed.models import create_model
from volary.testbed.models.baselines import train_baseline
from volary.testbed.models.metrics import measure_auprc
from volary.testbed.models.pytorch import TorchModel
from volary.testbed.simulator import SimulationSettings, run_simulation
from volary.testbed.simulator.schedule import build_schedule
from volary.testbed.simulator.workload import create_workload
from volary.testbed.synthetic import create_generator
from volary.trainer.pytorch import save_initial_model

CENTRAL, HONEST, TARGETED = "central", "none", "targeted"
"""Under TARGETED, the attackers add records like those of the bank with its own pattern, with the opposite labels."""
ATTACKER_SHARE = 0.25
"""Of K, which is 10% of the trainers."""
TEST_COUNTS = (100_000, 3000)
FOREIGN_FRAUD_COUNT = 100
"""From each of the other banks."""
FALSE_POSITIVE_RATE = 0.01


class DataSet:
    def __init__(self, settings):
        self.settings, self.workload = settings, create_workload(settings)
        self.class_counts = self.workload.streams.class_counts
        self.attackers = build_schedule(settings, self.workload.get_record_counts()).attackers
        unusual_banks = self.workload.streams.unusual_banks
        self.generator = create_generator(
            settings.data, seed=settings.seed, bank_count=settings.bank_count, slow_banks=settings.get_slow_banks()
        )
        banks = [bank for bank in np.argsort(-self.class_counts.sum(axis=1)).tolist() if bank not in self.attackers]
        self.large_banks, self.small_banks = banks[:LARGE_BANK_COUNT], banks[LARGE_BANK_COUNT:]
        self.victim = unusual_banks.own_pattern if unusual_banks.own_pattern in banks else banks[-1]

    def generate_rows(self, rng, bank, row_counts):
        """The `legitimate_weight` of the result restores the bank's fraud rate."""
        generate = functools.partial(self.workload.streams.unusual_banks.generate_rows, self.generator, rng, bank)
        rows = concatenate_datasets([generate(bool(label), int(count)) for label, count in enumerate(row_counts)])
        legitimate_factor, fraud_factor = self.class_counts[bank] / row_counts
        return dataclasses.replace(rows, legitimate_weight=float(legitimate_factor / fraud_factor))

    def poison_workload(self):
        datasets, rng = list(self.workload.trainer_datasets), np.random.default_rng(0)
        for attacker in self.attackers:
            own = datasets[attacker]
            rows = self.generate_rows(rng, self.victim, np.bincount(own.labels)[::-1] // 2)
            rows = concatenate_datasets([own, dataclasses.replace(rows, labels=~rows.labels)])
            datasets[attacker] = dataclasses.replace(rows, legitimate_weight=own.legitimate_weight)
        return dataclasses.replace(self.workload, trainer_datasets=datasets)

    def draw_bank_records(self, bank, max_legitimate_count):
        """Return the records for the adaptation, a test set, and frauds of the patterns that the bank lacks."""
        rng, counts = np.random.default_rng([self.settings.seed, 9, bank]), self.class_counts[bank]
        training, validation = (
            self.generate_rows(rng, bank, np.minimum(share * counts, (min(limits[0], limit), limits[1])).astype(int))
            for share, limits, limit in (
                (1 - DEFAULT_HOLDOUT_FRACTION, MAX_TRAINING_COUNTS, max_legitimate_count),
                (DEFAULT_HOLDOUT_FRACTION, MAX_VALIDATION_COUNTS, max_legitimate_count // 2),
            )
        )
        test = self.generate_rows(rng, bank, np.array(TEST_COUNTS))
        frauds = concatenate_datasets(
            [self.generator.generate_class_rows(rng, other, True, FOREIGN_FRAUD_COUNT) for other in self.small_banks]
        )
        records = BankRecords(training, validation, validation.legitimate_weight, HoldoutSplit(), False)
        return records, test, frauds.select_rows(~np.isin(frauds.patterns, test.patterns))


load_data_set = functools.cache(DataSet)


def get_path(directory, settings, name):
    return directory / f"{settings.data}-{settings.seed}-{name}"


def train_shared_model(directory, settings, condition):
    if (path := get_path(directory, settings, f"{condition}.npy")).exists():
        return
    data = load_data_set(settings)
    workload = data.poison_workload() if condition == TARGETED else data.workload
    if condition == CENTRAL:
        central_settings = msgspec.structs.replace(settings, batch_size=CENTRAL_BATCH_SIZE)
        model_settings = central_settings.create_model_settings(workload.schema)
        values = train_baseline(model_settings, [workload.streams.pool_samples()], workload.test).read_values()
    else:
        model = create_model(settings.create_model_settings(workload.schema))
        values = model.read_values()

        def follow_step(inputs):
            result = run_step(inputs)
            apply_delta(model.layout, values, result.delta)
            return result

        attack = HONEST if condition == TARGETED else condition
        run_simulation(msgspec.structs.replace(settings, attack=attack), follow_step, workload)
    np.save(path, values)


def load_shared_model(directory, settings, condition):
    model = create_model(settings.create_model_settings(load_data_set(settings).workload.schema))
    model.write_values(np.load(get_path(directory, settings, f"{condition}.npy")))
    return model


def adapt_module(model, records):
    """Return the SDK's adaptation of the test bed's PyTorch `model`."""

    def create_features(dataset):
        return model.encode_features(dataset, slice(None))

    training, validation = ((create_features(part), part.labels) for part in (records.training, records.validation))
    with tempfile.TemporaryDirectory() as directory:
        save_initial_model(model.module, shared_path := Path(directory) / "shared")
        options = {"training": training, "validation": validation, "legitimate_weight": records.legitimate_weight}
        torch_adaptation.adapt_model(model.module, shared_path, path := Path(directory) / "adapted", **options)
        adapted = torch_adaptation.load_adapted_model(model.module, path)
    return SimpleNamespace(compute_scores=lambda dataset: adapted(*create_features(dataset)).numpy())


def measure_bank(options, settings, bank):
    """Return (AUPRC, foreign recall) by model."""
    if (path := get_path(options.directory, settings, f"{bank}.json")).exists():
        return json.loads(path.read_text())
    records, test, foreign_frauds = load_data_set(settings).draw_bank_records(bank, options.max_legitimate_count)
    rng = np.random.default_rng(0)
    models = {"own": train_trees(records, rng)}
    for name in (CENTRAL, *options.conditions):
        models[name] = model = load_shared_model(options.directory, settings, name)
        if name != CENTRAL and isinstance(model, TorchModel):
            models[f"adapted {name}"] = adapt_module(model, records)
        elif name != CENTRAL:
            models[f"adapted {name}"] = adapt_model(model.network, models["own"], records, rng)
    figures = {}
    for name, model in models.items():
        scores = model.compute_scores(test)
        threshold = rank_scores(scores, test.labels).find_threshold(FALSE_POSITIVE_RATE)
        figures[name] = measure_auprc(scores, test), float(np.mean(model.compute_scores(foreign_frauds) > threshold))
    path.write_text(json.dumps(figures))
    return figures


def select_banks(data, sample_count):
    """Return how many honest banks each measured bank stands for."""
    others = [bank for bank in data.small_banks if bank != data.victim]
    sample = np.random.default_rng(0).permutation(others)[:sample_count].tolist()
    return dict.fromkeys([data.victim, *data.large_banks], 1) | dict.fromkeys(sample, len(others) / len(sample))


def summarize_model(data, bank_weights, figures, name):
    def list_figures(model_name):
        return np.array([figures[bank][model_name] for bank in bank_weights]).T

    banks, weights = list(bank_weights), np.array(list(bank_weights.values()))
    (auprcs, recalls), (own_auprcs, _), (central_auprcs, _) = map(list_figures, (name, "own", CENTRAL))
    holds_floor = auprcs >= np.maximum(own_auprcs - BANK_LOCAL_MARGIN, BANK_CENTRAL_SHARE * central_auprcs)
    values = {
        "% of banks": np.average(holds_floor, weights=weights),
        "% of records": np.average(holds_floor, weights=weights * data.class_counts[banks].sum(axis=1)),
        "mean AUPRC": np.average(auprcs, weights=weights),
        "ten largest minus own": (auprcs - own_auprcs)[np.isin(banks, data.large_banks)].mean(),
        "worst minus own": (auprcs - own_auprcs).min(),
        "targeted bank": figures[data.victim][name][0],
        "foreign recall": np.average(recalls, weights=weights),
    }
    return {"data": f"{data.settings.data} {data.settings.seed}", "model": name} | {
        key: f"{100 * value:.1f}" for key, value in values.items()
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--data", nargs="+", default=["payments", "issuers"])
    parser.add_argument("--model", default="reference", help="or a PyTorch model of the test bed, such as mlp")
    parser.add_argument("--seeds", nargs="+", type=int, default=[910])
    parser.add_argument("--conditions", nargs="+", default=[HONEST, "sign_flip", TARGETED], help="or other attacks")
    parser.add_argument("--bank-count", type=int, default=100)
    parser.add_argument("--sample-count", type=int, default=20, help="of the smaller banks")
    parser.add_argument("--max-legitimate-count", type=int, default=MAX_TRAINING_COUNTS[0])
    parser.add_argument("--duration-seconds", type=float, default=900)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    common_fields = {"stream": Consortium.UNEVEN, "trainers_per_bank": 1, "attacker_share": ATTACKER_SHARE}
    common_fields |= {"bank_count": options.bank_count, "duration_seconds": options.duration_seconds}
    runs = [
        SimulationSettings(data=data, model=options.model, seed=seed, checkpoint_count=1, **common_fields)
        for seed, data in itertools.product(options.seeds, options.data)
    ]
    rows = []
    with ProcessPoolExecutor(options.jobs, initializer=threadpool_limits, initargs=(1,)) as pool:
        pairs = itertools.product(runs, (CENTRAL, *options.conditions))
        list(pool.map(functools.partial(train_shared_model, options.directory), *zip(*pairs, strict=True)))
        for settings in runs:
            data = load_data_set(settings)
            weights = select_banks(data, options.sample_count)
            figures = dict(
                zip(weights, pool.map(functools.partial(measure_bank, options, settings), weights), strict=True)
            )
            rows += [summarize_model(data, weights, figures, name) for name in figures[data.victim]]
    print(format_table(list(rows[0]), [list(row.values()) for row in rows]))


if __name__ == "__main__":
    main()
