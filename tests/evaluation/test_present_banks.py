"""The best version is judged by the trainers that report now: late, large, slow and harmed ones count."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.evaluation import test_continuity
from tests.support.cluster import Cluster, wait_until
from tests.support.evaluation import Combiner, evaluate_next_version
from volary.evaluation.combination import RobustMean
from volary.evaluation.compared_versions import ComparedVersions
from volary.evaluation.downloads import select_downloading_trainers
from volary.evaluation.holdout import Holdout
from volary.evaluation.rollbacks import apply_rollbacks
from volary.evaluation.tracking import RECENT_EVALUATION_COUNT
from volary.evaluation.versions import ModelVersion
from volary.identity.signatures import Signer
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.evaluation import AlarmKind, EvaluationReport


class Consortium(Combiner):
    """Trainers keep versions as real ones do, and download the best version when the store selects them."""

    def __init__(self, fraud_counts, max_byzantine_count=1):
        super().__init__(max_byzantine_count)
        self.fraud_counts, self.holdout_id = list(fraud_counts), 0
        self.compared = [ComparedVersions() for _ in self.fraud_counts]
        self.receipts, self.newest_reports, self.auprcs, self.rollbacks = {}, {}, {}, {}
        self.downloads, self.stalled_indices = [], set()

    def create_report(self, index, version):
        compared, receipt = self.compared[index], self.receipts.get(index)
        versions = compared.select_versions(self.holdout_id, version, receipt)
        for scored_version in [*versions, version]:
            compared.add_auprc(scored_version, self.auprcs[scored_version][index] - 0.1 * (self.holdout_id % 2))
        compared.add_model(ModelVersion(version, None))
        [(_, auprc)] = compared.list_auprcs([version])
        report = EvaluationReport(version, self.holdout_id, self.fraud_counts[index], auprc)
        return replace(
            report, earlier_auprcs=compared.list_auprcs(versions), peak_auprc=compared.update_peak(receipt) or 0.0
        )

    def select_downloads(self):
        return select_downloading_trainers(self.state, self.newest_reports, {}, self.max_byzantine_count)

    def evaluate_versions(self, auprcs, count=1, indices=None):
        indices = range(len(self.fraud_counts)) if indices is None else indices
        for _ in range(count):
            version = self.state.version + 1
            self.auprcs[version] = np.broadcast_to(auprcs, len(self.fraud_counts)).tolist()
            reports = {f"bank{index}/a": self.create_report(index, version) for index in indices}
            receipt, selected = self.state.create_receipt(self.rollbacks), self.select_downloads()
            for index in indices:
                self.receipts[index] = receipt
                is_selected = f"bank{index}/a" in selected and index not in self.stalled_indices
                if is_selected and not self.compared[index].can_report(receipt.best_version):
                    self.compared[index].add_model(ModelVersion(receipt.best_version, None))
                    self.downloads.append(index)
            self.newest_reports |= reports
            status = self.apply_reports(reports)
        return status


@pytest.mark.parametrize(("founder_count", "late_count", "max_byzantine_count"), [(4, 3, 1), (4, 2, 1), (30, 8, 3)])
def test_large_banks_that_join_late_replace_the_best_version(founder_count, late_count, max_byzantine_count):
    consortium = Consortium([40] * founder_count + [400] * late_count, max_byzantine_count)
    founders, is_late = range(founder_count), np.arange(founder_count + late_count) >= founder_count
    consortium.evaluate_versions(np.where(is_late, 0.2, 0.4), indices=founders)
    assert consortium.evaluate_versions(np.where(is_late, 0.2, 0.33), 10, founders).active_alarms
    status = consortium.evaluate_versions(np.where(is_late, 0.5, 0.33), 10)
    assert status.best.version > 11 and not status.active_alarms
    assert set(consortium.downloads) <= set(np.flatnonzero(is_late))


@pytest.mark.parametrize(("bank_count", "harmed_count", "max_byzantine_count"), [(7, 2, 1), (7, 3, 1), (30, 4, 3)])
def test_change_includes_the_fall_of_more_than_f_trainers(bank_count, harmed_count, max_byzantine_count):
    consortium, is_harmed = Consortium([200] * bank_count, max_byzantine_count), np.arange(bank_count) < harmed_count
    consortium.evaluate_versions(0.6)
    for step in range(1, 16):
        changes = step * np.where(is_harmed, -0.02, 0.0002)
        status = consortium.evaluate_versions(0.6 + changes)
        assert status.versions[-1].change == pytest.approx(changes.mean(), abs=1e-4)
    assert status.best.version == 1 and status.active_alarms


@pytest.mark.parametrize("has_new_holdouts", [False, True])
@pytest.mark.parametrize("step_size", [0.002, 0.02, 0.2])
def test_gains_of_the_others_do_not_outweigh_harm_to_more_than_f_trainers(step_size, has_new_holdouts):
    consortium, is_harmed = Consortium([400] * 7), np.arange(7) < 2
    for fall in [*np.arange(0, 0.3, step_size), 0.3, 0.3, 0.3]:
        consortium.holdout_id += has_new_holdouts
        status = consortium.evaluate_versions(0.6 + np.where(is_harmed, -fall, fall))
    assert consortium.auprcs[status.best.version][0] > 0.5
    assert [alarm.kind for alarm in status.active_alarms] == [AlarmKind.REGRESSION]


def test_harm_to_f_trainers_does_not_stop_the_best_version():
    consortium = Consortium([400] * 7)
    for step in range(20):
        status = consortium.evaluate_versions(0.6 + step * np.where(np.arange(7) < 1, -0.02, 0.01))
    assert (status.best.version, status.alarms) == (20, ())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="f + 1 harmed trainers send the same reports")
def test_f_false_reports_and_one_honest_fall_raise_no_alarm():
    consortium = Consortium([400] * 7)
    for step in range(20):
        false_auprc = 1.0 if step < 2 else 0.0
        status = consortium.evaluate_versions([false_auprc, 0.6 - 0.02 * step, *[0.6 + 0.01 * step] * 5])
    assert not status.alarms


def test_lucky_peak_of_a_tiny_holdout_does_not_complete_f_false_reports():
    consortium = Consortium([400, 3] + [400] * 5)
    for step, lucky_auprc in enumerate([0.2, 1.0, 0.6, 0.2, 0.2, 0.2, 0.2]):
        status = consortium.evaluate_versions([1.0 if step < 2 else 0.0, lucky_auprc, *[0.5 + step / 20] * 5])
    assert (status.best.version, status.alarms) == (7, ())


def test_peak_of_an_undone_version_raises_no_alarm():
    consortium = Consortium([400] * 7)
    consortium.evaluate_versions(0.3, 3)
    consortium.evaluate_versions(0.8, 3)
    consortium.rollbacks = {7: 0}
    consortium.state = apply_rollbacks(consortium.state, consortium.rollbacks)
    for step in range(8):
        status = consortium.evaluate_versions(0.2 + step / 100)
    assert (status.best.version, status.alarms) == (14, ())


def test_peak_outlasts_a_restart(tmp_path):
    consortium = test_continuity.Consortium(tmp_path)
    for bank in consortium.banks[:2]:
        features = bank.holdout.matrix[:, :2]
        features = np.column_stack([features[:, 1], features[:, 0]]), np.zeros((len(features), 1), int)
        bank.holdout = Holdout(features, bank.holdout.labels, bank.compute_scores)
    for signal in (0.5, 0.6, 0.7, 0.7, 0.7):
        consortium.evaluate_versions((signal, 0.0))
    report = consortium.reports["bank0/trainer"]
    consortium.refresh_holdouts(is_restarted=True)
    consortium.evaluate_versions((0.7, 0.0), 2)
    later_report = consortium.reports["bank0/trainer"]
    assert later_report.peak_auprc - later_report.auprc == pytest.approx(report.peak_auprc - report.auprc)
    assert report.peak_auprc > report.auprc


@pytest.mark.parametrize(("fraud_counts", "max_byzantine_count"), [([1] + [500] * 6, 2), ([1] + [500] * 3, 1)])
def test_tiny_holdout_does_not_suppress_an_alarm(fraud_counts, max_byzantine_count):
    consortium = Consortium(fraud_counts, max_byzantine_count)
    consortium.evaluate_versions(0.6)
    assert consortium.evaluate_versions(0.57, 3).active_alarms


def test_version_with_a_negative_change_is_not_the_best():
    consortium = Consortium([200] * 7)
    consortium.evaluate_versions(0.5)
    status = consortium.evaluate_versions(0.5 + np.array([-0.05, -0.05, 0.01, 0.01, 0.01, 0.01, 0.01]))
    assert status.versions[-1].change < 0 and status.best.version == 1


@pytest.mark.parametrize("seed", range(20))
def test_attackers_move_the_change_only_within_the_stated_bound(seed):
    rng, attacker_count = np.random.default_rng(seed), seed // 2 + 1
    honest = rng.choice([-0.01, 0.02], attacker_count + rng.choice([1, 2, 10, 80]))
    slack = max(0.25, attacker_count / (attacker_count + len(honest))) * np.ptp(honest) + 1e-12
    for false_value in (-1, 1):
        for claimed_count in (1, 50, 2**53):
            counts = [*np.ceil(rng.lognormal(2, 2, len(honest))), *[claimed_count] * attacker_count]
            mean = RobustMean([*honest, *[false_value] * attacker_count], counts, attacker_count)
            assert honest.min() - slack <= mean.winsorized_value <= honest.max() + slack


@pytest.mark.parametrize(("slow_change", "fast_change"), [(-0.03, 0.003), (0.03, -0.005)])
def test_trainers_that_score_every_fourth_version_count(slow_change, fast_change):
    consortium, is_slow = Consortium([50] * 4 + [500] * 3), np.arange(7) >= 4
    for step in range(13):
        auprcs = 0.5 + step * np.where(is_slow, slow_change, fast_change)
        status = consortium.evaluate_versions(auprcs, indices=range(4) if step % 4 else None)
    assert (status.best.version, bool(status.alarms)) == ((1, True) if slow_change < 0 else (13, False))
    assert not consortium.downloads


def test_fast_trainer_that_stops_causes_no_download():
    consortium = Consortium([100] * 14)
    for step in range(24):
        indices = range(step > 5, 14 if step % 4 == 0 else 3)
        if len(indices) >= 3:
            status = consortium.evaluate_versions(0.5 + step / 100, indices=indices)
    assert status.best.version == status.versions[-1].version and not consortium.downloads


def test_best_version_advances_after_many_trainers_have_left():
    consortium = Consortium([100] * 14)
    consortium.evaluate_versions(0.5)
    assert consortium.evaluate_versions(0.6, RECENT_EVALUATION_COUNT + 1, range(5)).best.version > 1


@pytest.mark.parametrize("missing_count", [1, 5])
def test_downloads_are_in_proportion_to_the_missing_pairs(missing_count):
    consortium = Consortium([100] * 300, 30)
    consortium.evaluate_versions(0.5, indices=range(61))
    status = consortium.evaluate_versions(0.6, 5, range(missing_count, 300))
    assert status.best.version > 1 and len(consortium.downloads) == 2 * missing_count


def test_trainers_that_never_finish_their_download_do_not_block_the_others():
    consortium = Consortium([100] * 90 + [10**9] * 10, 10)
    consortium.stalled_indices = set(range(90, 100))
    consortium.evaluate_versions(0.5, indices=range(21))
    assert consortium.evaluate_versions(0.6, 16, range(1, 100)).best.version > 1


def test_report_without_the_new_fields_has_the_bytes_of_release_0_8_0():
    fields = decode_object(encode_object(EvaluationReport(1, 0, 10, 0.5)), dict)
    assert sorted(fields) == "auprc earlier_auprcs fraud_count holdout_id split trigger_loss type version".split()  # noqa: SIM905


@pytest.mark.integration
async def test_store_asks_only_the_trainer_without_a_pair(tmp_path):
    async with Cluster(tmp_path) as cluster:
        for _ in range(9):
            await evaluate_next_version(cluster, 0.5)
        version, expected = (await cluster.commit_versions()).head.version, {0: False, 3: True}
        for index, needs_pairs in expected.items():
            trainer = cluster.trainer_ids[index]
            signed = Signer(cluster.consortium.credentials[trainer]).sign(EvaluationReport(version, 0, 500, 0.5))
            client = await cluster.connect(trainer)
            await client.send_evaluation_report(signed)
            if needs_pairs:
                evaluations = [replica.evaluations for replica in cluster.replicas.values()]
                await wait_until(lambda: all(trainer in item._downloading_trainers for item in evaluations))  # noqa: B023
            assert (await client.send_evaluation_report(signed)).needs_pairs == needs_pairs
