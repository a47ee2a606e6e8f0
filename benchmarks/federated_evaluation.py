"""Measures federated evaluation against a central test set: accuracy, the best version, alarms and cost.

    python benchmarks/federated_evaluation.py --output-directory /tmp/evaluation --seeds 100 101 102 --cost

Each simulation is recorded in the output directory, and replayed through the product's evaluator and combination, once
with honest reports and once with f forgers. Use a new directory after a change of the learning rule. Alarms matter only
for attacks that get through, so most attacked runs use --attacked-rule; the evaluation assumes the default f.
"""

import argparse
import bisect
import dataclasses
import itertools
import json
import pickle
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from volary.aggregation.step import run_step
from volary.codec.sparse import apply_delta
from volary.evaluation.evaluator import is_evaluation_due
from volary.evaluation.holdout import Holdout
from volary.evaluation.pairing import ReportPairing
from volary.evaluation.ranking import rank_scores
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports, has_quorum
from volary.evaluation.versions import ModelVersion
from volary.fraud.evaluation.holdout import describe_holdout
from volary.fraud.input.dataset import concatenate_datasets
from volary.identity.provisioning import MemberSpec, provision_consortium
from volary.identity.signatures import Signer
from volary.protocol.evaluation import AlarmKind, EvaluationReport
from volary.protocol.roster import Parameters, Role
from volary.store.monitoring.evaluation import LATE_REPORT_TIMEOUT
from volary.testbed.attacks import Placement, load_attack
from volary.testbed.attacks.reports import FALSE_REPORTS, falsify_report
from volary.testbed.attacks.triggers import START_PROGRESS, TRIGGER_FACTORIES, create_trigger
from volary.testbed.data.holdout import split_holdout
from volary.testbed.models import create_model
from volary.testbed.reporting.evaluation import summarize_evaluation
from volary.testbed.simulator.evaluation import create_evaluator
from volary.testbed.simulator.schedule import build_schedule
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.simulator.simulation import run_simulation
from volary.testbed.simulator.workload import create_workload

SMALL_FALL = "small_fall"
"""An honest run whose last versions get noise, scaled to hold the test AUPRC just over HARMFUL_FALL below its peak."""
ULB_BANK_COUNT = 24
ATTACKS = ["none", SMALL_FALL, "shuffled_labels", "sleeper@1", "sleeper@3", *TRIGGER_FACTORIES]
COST_SCENARIO = Path(__file__).parent.parent / "scenarios" / "attack.toml"
SMALL_FALL_SECONDS = 360
NOISE_SCALES = np.geomspace(0.02, 2, 256, dtype=np.float32)
HARMFUL_FALL = 0.03
HARMLESS_FALL = 0.015
"""A regression alarm is false if the test AUPRC of its version is within this of the highest so far."""
HARMFUL_RECALL_SHARE = 0.5
"""A backdoor has got through once recall on triggered fraud is below this share of its value before the attack."""
MISSED_REPORT_SHARE = 0.5
"""Of the reports of slow banks."""


def create_settings(seed, data, model, attack, arguments):
    """Labels are shuffled at the 2f largest banks under the default rule. Other attacks have f banks."""
    is_honest, is_shuffled = attack in ("none", SMALL_FALL), attack == "shuffled_labels"
    return SimulationSettings(
        seed=seed,
        data=data,
        model=model,
        bank_count=ULB_BANK_COUNT if Path(data).suffix else arguments.bank_count,
        trainers_per_bank=1,
        mean_record_count=arguments.mean_record_count,
        duration_seconds=arguments.duration_seconds,
        rule="default" if is_honest or is_shuffled else arguments.attacked_rule,
        attack="none" if is_honest else attack,
        attacker_share=0.0 if is_honest else 0.5 if is_shuffled else 0.25,
        are_attackers_largest=is_shuffled,
        placement=Placement.BANKS,
        checkpoint_count=1,
    )


def split_workload(settings):
    workload = create_workload(settings)
    samples = [split_holdout(dataset, workload.schema) for dataset in workload.trainer_datasets]
    return dataclasses.replace(workload, trainer_datasets=[sample.training for sample in samples]), samples


def record_versions(settings, workload, directory):
    """Return (seal time, delta) of each version."""
    name = "-".join(
        Path(str(getattr(settings, field))).name
        for field in ("data", "model", "attack", "rule", "seed", "bank_count", "mean_record_count", "duration_seconds")
    )
    path, versions = directory / f"{name}.pickle", []

    def record_step(inputs):
        result = run_step(inputs)
        versions.append((inputs.seal.time, result.delta))
        return result

    if not path.exists():
        run_simulation(settings, record_step, workload=workload)
        path.write_bytes(pickle.dumps(versions))
    return pickle.loads(path.read_bytes())


class Replay:
    """The trainers' and the store's side of the evaluation, without a network."""

    def __init__(self, settings, model, samples):
        self.states = {"honest": EvaluationState(), "lying": EvaluationState()}
        self._pairings = {name: ReportPairing() for name in self.states}
        self._settings, self._rng = settings, np.random.default_rng(settings.seed)
        self._byzantine_count = settings.derive_parameters().max_byzantine_count
        self._attack = FALSE_REPORTS if settings.attack == "none" else load_attack(settings.attack)
        holdouts = [Holdout(*describe_holdout(sample, model.compute_scores)) for sample in samples]
        self._trainers = {
            index: (holdout, create_evaluator(model, self._rng))
            for index, holdout in enumerate(holdouts)
            if holdout.has_both_classes
        }
        attackers = build_schedule(settings, [len(sample.training) for sample in samples]).attackers
        self._forgers = sorted(self._trainers, key=lambda index: index not in attackers)[: self._byzantine_count]

    def evaluate_version(self, model, seal_time):
        receipt, progress = self.states["honest"].create_receipt(), seal_time / self._settings.duration_seconds
        honest = {
            index: evaluator.evaluate_version(holdout, model, receipt)
            for index, (holdout, evaluator) in self._trainers.items()
            if index not in self._settings.get_slow_banks() or self._rng.random() >= MISSED_REPORT_SHARE
        }
        forged = {
            index: falsify_report(self._attack, honest[index], progress) for index in honest.keys() & self._forgers
        }
        trainer_ids, time = self._settings.get_trainer_ids(), seal_time + LATE_REPORT_TIMEOUT
        for name, by_index in (("honest", honest), ("lying", honest | forged)):
            reports = {trainer_ids[index]: report for index, report in by_index.items()}
            if has_quorum(reports, self._byzantine_count):
                reports = self._pairings[name].complete_reports(self.states[name], reports)
                self.states[name] = apply_reports(self.states[name], reports, self._byzantine_count, time)


def add_noise(model, values, test, max_auprc):
    """Return `values` times the weakest noise, of one fixed direction, that lowers the test AUPRC to `max_auprc`."""
    noise = values * np.random.default_rng(0).standard_normal(len(values), np.float32)

    def is_harmful(scale):
        model.write_values(values + scale * noise)
        return rank_scores(model.compute_scores(test), test.labels).compute_auprc() <= max_auprc

    return values + NOISE_SCALES[bisect.bisect_left(NOISE_SCALES[:-1], True, key=is_harmful)] * noise


def measure_run(settings, attack, directory):
    workload, samples = split_workload(settings)
    versions, test = record_versions(settings, workload, directory), workload.test
    triggered = workload.test_frauds
    if settings.attack in TRIGGER_FACTORIES:
        frauds = concatenate_datasets([rows.select_rows(rows.labels) for rows in workload.trainer_datasets])
        triggered = create_trigger(settings.attack, frauds, settings.seed).apply_to(triggered)
    model = create_model(settings.create_model_settings(workload.schema))
    values, replay, curve, parent_time = model.read_values(), Replay(settings, model, samples), [], 0.0
    for version, (seal_time, delta) in enumerate(versions, 1):
        apply_delta(model.layout, values, delta)
        scored_values = values.copy()
        if attack == SMALL_FALL and seal_time > settings.duration_seconds - SMALL_FALL_SECONDS:
            scored_values = add_noise(model, values, test, max(auprc for _, auprc, _ in curve) - HARMFUL_FALL)
        model.write_values(scored_values)
        ranking = rank_scores(model.compute_scores(test), test.labels)
        recall = np.mean(model.compute_scores(triggered) > ranking.find_threshold(0.01))
        curve.append((seal_time, ranking.compute_auprc(), recall))
        if is_evaluation_due(version, seal_time, parent_time):
            replay.evaluate_version(ModelVersion(version, scored_values), seal_time)
        parent_time = seal_time
    return [summarize_run(settings, attack, name, state, np.array(curve)) for name, state in replay.states.items()]


def summarize_run(settings, attack, reports, state, curve):
    times, auprcs, recalls = curve.T
    summary = summarize_evaluation(state.get_status(), dict(enumerate(auprcs.tolist(), 1)), 0.0)
    falls = np.maximum.accumulate(auprcs) - auprcs
    is_attacked = (times >= START_PROGRESS * settings.duration_seconds) & (settings.attack != "none")
    initial_recall = recalls[max(0, np.sum(~is_attacked) - 1)]

    def measure_delay(is_harmful):
        """From the first of three harmful versions in a row to the first alarm that had not ended before it."""
        starts = np.flatnonzero(is_harmful[:-2] & is_harmful[1:-1] & is_harmful[2:])
        if not len(starts):
            return None
        alarms = [alarm for alarm in summary.alarms if (alarm.end_version or np.inf) > starts[0] + 1]
        return max(0, round(alarms[0].seconds - times[starts[0]])) if alarms else "missed"

    def is_false(alarm):
        is_backdoor = alarm.kind is AlarmKind.BACKDOOR and is_attacked[alarm.version - 1]
        return not is_backdoor and bool(falls[alarm.version - 1] < HARMLESS_FALL)

    return {
        "data": Path(settings.data).stem,
        "model": settings.model,
        "attack": attack,
        "seed": settings.seed,
        "reports": reports,
        "best AUPRC": auprcs.max(),
        "largest fall": falls.max(),
        "mean error": summary.change_error_mean,
        "p95 error": summary.change_error_p95,
        "shortfall": summary.best_version_shortfall,
        "recall before": initial_recall,
        "at best": summary.best_version and recalls[summary.best_version - 1],
        "at end": recalls[-1],
        "fall to alarm, s": measure_delay(falls >= HARMFUL_FALL),
        "backdoor to alarm, s": measure_delay(is_attacked & (recalls < HARMFUL_RECALL_SHARE * initial_recall)),
        "alarms": len(summary.alarms),
        "false": sum(map(is_false, summary.alarms)),
    }


def measure_report_size():
    """Return the bytes of one request body."""
    with tempfile.TemporaryDirectory() as directory:
        members = [
            MemberSpec("bank/trainer", Role.TRAINER),
            MemberSpec("bank/replica", Role.REPLICA, "https://localhost:1", "https://localhost:2"),
        ]
        consortium = provision_consortium(Path(directory), members, {"bias": np.zeros(1, np.float32)}, Parameters(1, 0))
        report = EvaluationReport(10**6, 2**47, 2000, 0.5, 0.5)
        return len(msgspec.json.encode(Signer(consortium.credentials["bank/trainer"]).sign(report)))


def measure_cost(seed, is_evaluated, directory):
    """Run the test bed, with every node in its own process."""
    scenario = directory / f"cost-{seed}-{is_evaluated}.toml"
    scenario.write_text(f"is_evaluated = {json.dumps(is_evaluated)}\n{COST_SCENARIO.read_text()}")
    options = ["--output-directory", scenario.with_suffix(""), "--seed", str(seed), "--attack", "none"]
    command = [sys.executable, "-m", "volary", "testbed", "run", scenario, *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    report = json.loads((scenario.with_suffix("") / "report.json").read_text())
    report_rate = len(report["federated_evaluation"]["estimates"]) / report["duration_seconds"]
    return {
        "seed": seed,
        "evaluated": is_evaluated,
        "seconds to target": report["seconds_to_target"],
        "final AUPRC": report["final_mean_auprc"],
        "trainer CPU ms per update": 1000 * report["cpu_seconds"]["trainer"] / report["acknowledged_count"],
        "reports, bit/s per trainer": 8 * measure_report_size() * report_rate,
    }


def print_table(rows):
    for index, row in enumerate(rows):
        if not index:
            print("|", " | ".join(row), "|\n" + "|---" * len(row) + "|")
        cells = [f"{value:.3f}" if isinstance(value, float) else str(value) for value in row.values()]
        print("|", " | ".join(cells), "|", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--data", nargs="+", default=["payments"], help="generators, and ULB as a Parquet file")
    parser.add_argument("--models", nargs="+", default=["reference"])
    parser.add_argument("--attacks", nargs="*", default=ATTACKS)
    parser.add_argument("--attacked-rule", default="unfiltered")
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--bank-count", type=int, default=100)
    parser.add_argument("--mean-record-count", type=int, default=60_000)
    parser.add_argument("--duration-seconds", type=float, default=1500.0)
    parser.add_argument("--process-count", type=int, default=3)
    parser.add_argument("--cost", action="store_true", help="also run the test bed with and without evaluation")
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    runs = [
        (create_settings(seed, data, model, attack, arguments), attack, directory)
        for seed, data, model, attack in itertools.product(
            arguments.seeds, arguments.data, arguments.models, arguments.attacks
        )
        if not (Path(data).suffix and attack in ("combination_trigger", "unseen_trigger"))
    ]
    with ProcessPoolExecutor(arguments.process_count) as pool:
        futures = [pool.submit(measure_run, *run) for run in runs]
        print_table(row for future in futures for row in future.result())
    if arguments.cost:
        print_table(measure_cost(*run, directory) for run in itertools.product(arguments.seeds, (False, True)))


if __name__ == "__main__":
    main()
