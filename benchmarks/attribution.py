"""Measure how well a member can tell at which merchants another bank had fraud, from deltas and a merchant list.

Each line gives the share of correct guesses "this bank had fraud at this merchant" among the most confident ones.
Run from the repository root with OPENBLAS_NUM_THREADS=1: python -m benchmarks.attribution
"""

import argparse
import json

import numpy as np

from volary.aggregation.step import run_step
from volary.codec.sparse import apply_delta
from volary.fraud.model.network import EMBEDDING_TENSOR
from volary.protocol.attribution import get_attribution_scope
from volary.protocol.chain import VersionRecord
from volary.protocol.encoding import decode_object
from volary.protocol.roster import Role, get_bank
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.simulator.simulation import run_simulation
from volary.testbed.simulator.workload import create_workload

GUESS_COUNT = 500


def record_versions(settings):
    """Return each version's record, and the norm of each embedding row of each delta."""
    records, row_norms = [], []

    def run_recorded_step(inputs):
        result, delta = run_step(inputs), np.zeros(inputs.layout.size, np.float32)
        apply_delta(inputs.layout, delta, result.delta)
        records.append(decode_object(result.record, VersionRecord))
        row_norms.append(np.linalg.norm(inputs.layout.split(delta)[EMBEDDING_TENSOR], axis=1))
        return result

    run_simulation(settings, run_recorded_step)
    return records, np.array(row_norms)


def describe_banks(settings):
    """Return the merchants' hashes, whether each bank had fraud at each, and each bank's size and home country."""
    workload = create_workload(settings)
    merchant_index, country_index = map(workload.schema.categorical_columns.index, ("merchant", "country"))
    datasets = workload.trainer_datasets
    categories = np.concatenate([dataset.categorical for dataset in datasets])
    labels = np.concatenate([dataset.labels for dataset in datasets])
    banks = np.repeat(np.arange(len(datasets)) // settings.trainers_per_bank, list(map(len, datasets)))
    merchants, merchant_indices = np.unique(categories[:, merchant_index], return_inverse=True)
    has_fraud = np.zeros((settings.bank_count, len(merchants)), bool)
    has_fraud[banks[labels], merchant_indices[labels]] = True
    countries = [np.unique(categories[banks == bank, country_index], return_counts=True) for bank in np.unique(banks)]
    return merchants, has_fraud, np.bincount(banks), np.array([values[counts.argmax()] for values, counts in countries])


def sum_visible_weights(settings, records, role):
    """Return each bank's weight in each version, as a member with `role` at an uninvolved bank sees it."""
    banks = list(dict.fromkeys(map(get_bank, settings.get_trainer_ids())))
    scope, weights = get_attribution_scope("outside/member", role), np.zeros((len(records), len(banks)))
    for index, record in enumerate(records):
        for update in scope.redact_record(record).merged:
            weights[index, banks.index(get_bank(update.trainer))] += update.weight
    return weights


def standardize_columns(values):
    centered = values - values.mean(axis=0)
    return centered / np.maximum(np.linalg.norm(centered, axis=0), 1e-30)


def measure_precision(settings):
    merchants, has_fraud, bank_sizes, home_countries = describe_banks(settings)
    records, row_norms = record_versions(settings)
    row_norms /= np.maximum(np.linalg.norm(row_norms, axis=1, keepdims=True), 1e-30)
    activity, largest_bank = row_norms[:, merchants % row_norms.shape[1]], bank_sizes.argmax()
    peaks = activity.max(axis=0)

    def score_guesses(presence):
        """`presence` estimates each bank's part in each version. Ties go to the largest bank and the largest change."""
        correlations = standardize_columns(presence).T @ standardize_columns(activity)
        correlations[largest_bank] += 1e-6
        banks = correlations.argmax(axis=0)
        selected = np.argsort(-(correlations.max(axis=0).clip(0) ** 2) * peaks)[:GUESS_COUNT]
        return {
            "precision": has_fraud[banks[selected], selected].mean(),
            "largest_bank_precision": has_fraud[largest_bank, selected].mean(),
        }

    return {
        "seed": settings.seed,
        "version_count": len(records),
        "with_records": score_guesses(sum_visible_weights(settings, records, Role.ADMIN)),
        "observer": score_guesses(sum_visible_weights(settings, records, Role.OBSERVER)),
        "observer_with_home_countries": score_guesses(row_norms[:, home_countries % row_norms.shape[1]]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--bank-count", type=int, default=10)
    parser.add_argument("--trainers-per-bank", type=int, default=3)
    parser.add_argument("--buffer-size", type=int)
    parser.add_argument("--duration-seconds", type=float, default=2400.0)
    options = vars(parser.parse_args())
    for seed in options.pop("seeds"):
        settings = SimulationSettings(seed=seed, data="clusters", parameter_count=1_000_000, **options)
        print(json.dumps(measure_precision(settings)), flush=True)


if __name__ == "__main__":
    main()
