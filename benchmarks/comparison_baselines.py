"""Run a published algorithm in virtual time, on a simulation's model, data, work periods, crashes and local steps.

    python benchmarks/comparison_baselines.py fedadam data=payments model=mlp --server-learning-rate 0.01

Each KEY=VALUE sets a field of SimulationSettings; `learning_rate` is the clients' rate and `buffer_size` is FedBuff's.
Transfers are dense and free, nobody attacks, and the output is one JSON line.

fedbuff    Adds the mean of each buffer, with every update divided by sqrt(1 + staleness).
fedavg     Synchronous rounds that end at a deadline. A client sends the steps that it has finished by then.
fedadam    The same rounds, with Adam on the server.
yardstick  Adam on the pooled data at the median trainer's step rate, with all trainers' rows of that time as one batch.
"""

import argparse
import heapq
import itertools
import statistics
import time

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from volary.fraud.input.dataset import concatenate_datasets
from volary.testbed.models import create_model
from volary.testbed.simulator import SimulationResult, SimulationSettings
from volary.testbed.simulator.central import evaluate_central_model
from volary.testbed.simulator.results import CheckpointEvaluator
from volary.testbed.simulator.schedule import build_schedule
from volary.testbed.simulator.workload import create_workload

SECOND_MOMENT_DECAY = 0.99
TARGET_PERCENTAGES = (80, 90, 95)


class Client:
    def __init__(self, settings, schema, timing, dataset, record_count, options):
        self.timing = timing
        self.step_count = settings.count_local_steps(timing.work_period_seconds)
        self.weight = record_count if options.weighting == "rows" else 1
        self._settings, self._dataset, self._is_stateless = settings, dataset, options.reset_optimizer
        self._rng = np.random.default_rng([settings.seed, timing.index, 3, settings.batch_seed])
        self._model, self._optimizer = create_model(settings.create_model_settings(schema)), None

    def compute_update(self, base, step_count, start_time, end_time):
        """Return None if the client is down at any time of the interval."""
        if any(start_time - self._settings.restart_seconds < time < end_time for time in self.timing.crash_times):
            self._optimizer = None
            return None
        if self._optimizer is None or self._is_stateless:
            self._optimizer = self._model.create_optimizer(self._dataset, self._rng)
        self._model.write_values(base)
        self._optimizer.run_steps(step_count)
        return self._model.read_values() - base


def create_clients(settings, workload, options):
    trainers = build_schedule(settings).trainers, workload.trainer_datasets, workload.get_record_counts()
    return [Client(settings, workload.schema, *fields, options) for fields in zip(*trainers, strict=True)]


def find_running_statistics(layout):
    """Return a mask of BatchNorm's statistics, which are averaged without the server's optimizer."""
    return np.repeat(layout.is_state, np.diff(layout.offsets))


def run_fedbuff(settings, workload, model, options):
    """Yield the time and values of each version, like the next two functions."""
    clients, values = create_clients(settings, workload, options), model.read_values()
    rates = np.where(find_running_statistics(model.layout), 1, options.server_learning_rate)
    buffer_size = settings.derive_parameters().buffer_size
    arrivals = sorted((client.timing.start_seconds, index, 0, None) for index, client in enumerate(clients))
    version, total, weights = 0, np.zeros_like(values), []
    while arrivals[0][0] <= settings.duration_seconds:
        now, index, base_version, update = heapq.heappop(arrivals)
        client = clients[index]
        if update is not None:
            total += update * (client.weight / (1 + version - base_version) ** 0.5)
            weights.append(client.weight)
        if len(weights) == buffer_size:
            values += rates * total / sum(weights)
            version, total, weights = version + 1, np.zeros_like(values), []
            yield now, values
        end_time = now + client.timing.work_period_seconds
        update = client.compute_update(values, client.step_count, now, end_time)
        heapq.heappush(arrivals, (end_time, index, version, update))


def run_rounds(settings, workload, model, options):
    clients, values = create_clients(settings, workload, options), model.read_values()
    is_statistic = find_running_statistics(model.layout)
    seconds = min(options.round_seconds, max(client.timing.work_period_seconds for client in clients))
    first_moment, second_moment = np.zeros_like(values), np.full_like(values, options.epsilon**2)
    for start_time in itertools.count(0.0, seconds):
        total, total_weight = np.zeros_like(values), 0
        for client in clients:
            step_count = int(client.step_count * min(1, seconds / client.timing.work_period_seconds))
            if step_count < (client.step_count if options.drop_stragglers else 1):
                continue
            if (update := client.compute_update(values, step_count, start_time, start_time + seconds)) is not None:
                total += update * client.weight
                total_weight += client.weight
        step = mean = total / max(1, total_weight)
        if options.algorithm == "fedadam":
            first_moment += (1 - options.momentum) * (mean - first_moment)
            second_moment += (1 - SECOND_MOMENT_DECAY) * (mean * mean - second_moment)
            step = first_moment / (np.sqrt(second_moment) + options.epsilon)
        values += np.where(is_statistic, mean, options.server_learning_rate * step)
        yield start_time + seconds, values


def run_yardstick(settings, workload, model, options):
    periods = [timing.work_period_seconds for timing in build_schedule(settings).trainers]
    median_period = statistics.median(periods)
    batch_size = round(settings.batch_size * sum(median_period / period for period in periods))
    model = create_model(
        msgspec.structs.replace(settings, batch_size=batch_size).create_model_settings(workload.schema)
    )
    dataset = workload.streams.pool_samples() if workload.streams else concatenate_datasets(workload.trainer_datasets)
    optimizer = model.create_central_optimizer(dataset, np.random.default_rng(settings.seed))
    optimizer.scale_learning_rate(options.server_learning_rate)
    for step in itertools.count(1):
        optimizer.run_steps(1)
        yield step * median_period / settings.count_local_steps(median_period), model.read_values()


ALGORITHMS = {"fedbuff": run_fedbuff, "fedavg": run_rounds, "fedadam": run_rounds, "yardstick": run_yardstick}


def measure_curve(settings, workload, options):
    """Evaluations are at most a tenth of the elapsed time apart, where versions are that frequent."""
    model = create_model(settings.create_model_settings(workload.schema))
    evaluator, curve, due_time = CheckpointEvaluator(model, workload, []), [], 0.0
    for version, (now, values) in enumerate(ALGORITHMS[options.algorithm](settings, workload, model, options), 1):
        if now > settings.duration_seconds:
            break
        if now >= due_time:
            due_time = now + min(now / 10, settings.duration_seconds / settings.checkpoint_count)
            model.write_values(values)
            curve.append(evaluator.evaluate_checkpoint(now, version))
    return [
        *curve[:-1],
        *(msgspec.structs.replace(last, bank_auprcs=evaluator.evaluate_banks()) for last in curve[-1:]),
    ]


def summarize_run(settings, options):
    workload, start_seconds = create_workload(settings), time.process_time()
    curve = measure_curve(settings, workload, options)
    if not curve:
        raise SystemExit(f"no version was completed within duration_seconds = {settings.duration_seconds}")
    result = SimulationResult(settings, curve, [], [], {}, [], 0, round(time.process_time() - start_seconds, 1))
    central_settings = msgspec.structs.replace(settings, learning_rate=None).create_model_settings(workload.schema)
    central_auprc = options.central_auprc or evaluate_central_model(central_settings, workload).auprc
    return {
        **vars(options),
        "settings": settings,
        "central_auprc": central_auprc,
        "final_auprc": round(result.average_metric("auprc", "final"), 4),
        "final_slow_recall": round(result.average_metric("slow_recall", "final"), 4),
        **{f"seconds_to_{item}": result.find_time_to_target(central_auprc, item / 100) for item in TARGET_PERCENTAGES},
        "cpu_seconds": result.cpu_seconds,
        "curve": [(point.time, point.auprc) for point in curve],
    }


def parse_arguments(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("algorithm", choices=ALGORITHMS)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE")
    parser.add_argument(
        "--server-learning-rate", type=float, help="default 1, for fedadam 0.01; yardstick: a factor of Adam's rate"
    )
    parser.add_argument("--weighting", choices=["rows", "equal"], help="default rows, for fedbuff equal")
    parser.add_argument("--round-seconds", type=float, default=30.0, help="the deadline of a round")
    parser.add_argument("--drop-stragglers", action="store_true", help="a round takes no partial work")
    parser.add_argument("--reset-optimizer", action="store_true", help="clients keep no state between updates")
    parser.add_argument("--momentum", type=float, default=0.9, help="of fedadam")
    parser.add_argument("--epsilon", type=float, default=0.001, help="of fedadam")
    parser.add_argument("--central-auprc", type=float, help="default: the central model's, at its default rate")
    options = parser.parse_intermixed_args(arguments)
    options.server_learning_rate = options.server_learning_rate or (0.01 if options.algorithm == "fedadam" else 1.0)
    options.weighting = options.weighting or ("equal" if options.algorithm == "fedbuff" else "rows")
    fields = dict(field.partition("=")[::2] for field in options.settings)
    try:
        settings = msgspec.convert(fields, SimulationSettings, strict=False)
    except msgspec.ValidationError as error:
        parser.error(str(error))
    if settings.attacker_share or options.round_seconds <= 0:
        parser.error("expected attacker_share = 0 and --round-seconds above 0")
    return settings, options


if __name__ == "__main__":
    with threadpool_limits(1), np.errstate(over="ignore", invalid="ignore"):
        print(msgspec.json.encode(summarize_run(*parse_arguments())).decode())
