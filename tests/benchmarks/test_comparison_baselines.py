import dataclasses

import numpy as np
import pytest

from benchmarks.comparison_baselines import ALGORITHMS, create_clients, measure_curve, parse_arguments, run_rounds
from tests.support.models import LINEAR_MODEL
from volary.testbed.models import create_model
from volary.testbed.simulator.workload import create_workload

pytestmark = pytest.mark.simulation

FIELDS = [f"model={LINEAR_MODEL}", "bank_count=4", "mean_record_count=2000", "duration_seconds=120"]


@pytest.fixture(scope="module")
def workload():
    workload = create_workload(parse_arguments(["fedavg", *FIELDS])[0])
    return dataclasses.replace(workload, test=workload.test.select_rows(slice(10_000)), test_banks=None)


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_algorithm_learns_despite_crashes(workload, algorithm):
    settings, options = parse_arguments([algorithm, *FIELDS, "mean_uptime_seconds=300"])
    assert measure_curve(settings, workload, options)[-1].auprc > 2 * workload.test.labels.mean()


def test_round_is_the_mean_by_rows_of_the_clients_that_meet_the_deadline(workload):
    settings, options = parse_arguments(["fedavg", *FIELDS, "--drop-stragglers"])
    model = create_model(settings.create_model_settings(workload.schema))
    fast_count = settings.get_slow_banks().start * settings.trainers_per_bank
    clients = create_clients(settings, workload, options)[:fast_count]
    updates = [client.compute_update(model.read_values(), settings.local_step_count, 0, 30) for client in clients]
    expected = np.average(updates, axis=0, weights=list(map(len, workload.trainer_datasets[:fast_count])))
    time, values = next(run_rounds(settings, workload, model, options))
    assert time == 30
    np.testing.assert_allclose(values, expected, atol=1e-6)
