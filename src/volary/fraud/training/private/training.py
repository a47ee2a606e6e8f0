"""The loop of `volary train` under a privacy policy: one noisy step on all usable records for each update."""

import contextlib
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import Floats, FraudModel
from volary.fraud.records.loader import DataConfig
from volary.fraud.training.private.gradient import PrivateSampling, apply_noisy_sum, sum_clipped_gradients
from volary.fraud.training.private.records import PrivateRecords
from volary.privacy.accounting import compute_noise_multiplier
from volary.privacy.budget import Claim
from volary.privacy.noise import add_gaussian_noise, draw_uniform
from volary.protocol.errors import InputError, UnavailableError
from volary.trainer.base import WaitCancelledError
from volary.trainer.privacy import get_ledger_paths
from volary.trainer.trainer import Trainer

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.2
_REFRESH_SECONDS = 5.0


def compute_noisy_sum(model: FraudModel, dataset: Dataset, sampling: PrivateSampling, claim: Claim) -> Floats:
    """The noise covers every coordinate. Otherwise the rows that are present would show the records' categories."""
    batch = dataset.select_rows(draw_uniform(len(dataset)) <= sampling.step_rate)
    total = sum_clipped_gradients(model, batch, sampling.legitimate_rate)
    add_gaussian_noise(total, compute_noise_multiplier(claim.policy, claim.share, sampling.step_rate))
    return total


def run_private_training(
    trainer: Trainer,
    model: FraudModel,
    data: DataConfig,
    sampling: PrivateSampling,
    on_ready: Callable[[], None],
    is_running: bool = False,
) -> None:
    """Train until `trainer.stop_event` is set. `trainer` is open, and its parameters are those of `model`.

    An unusable file is an error at the start, unless the process `is_running` and has just adopted the policy.
    """
    if (policy := trainer.privacy_policy) is None:
        paths = " and ".join(str(path) for path in get_ledger_paths(trainer.config) if path.exists())
        raise InputError(f"the privacy ledger is damaged: set `privacy`, or delete {paths} to train without")
    records = PrivateRecords(data, model.specification.schema, policy, sampling.legitimate_rate)
    trainer.pin_time_settings(records.time_settings)
    if (errors := records.refresh_files()) and not is_running:
        raise errors[0]
    on_ready()
    logger.info("training starts with differential privacy", extra={"epsilon": policy.epsilon, "delta": policy.delta})
    with ThreadPoolExecutor(1, "records") as executor, contextlib.suppress(WaitCancelledError):
        refresh, is_paused = executor.submit(_refresh_periodically, records), False
        try:
            while not trainer.stop_event.is_set() and trainer.privacy_policy:  # A closed policy raises InputError.
                if refresh.done():
                    refresh.result()
                try:
                    is_paused = _run_step(trainer, model, records, sampling, is_paused)
                    _report_data_problem(trainer, records, is_paused)
                except UnavailableError as error:
                    logger.warning("the store is unavailable; retrying", extra={"error": str(error)})
        finally:
            records.stop.set()


def _run_step(
    trainer: Trainer, model: FraudModel, records: PrivateRecords, sampling: PrivateSampling, is_paused: bool
) -> bool:
    """Submit one update if it is due. Return whether training pauses for lack of records."""
    trainer.synchronize()
    if not trainer.wait_for_signal(_POLL_SECONDS):
        return is_paused
    if (claim := trainer.claim_budget(is_step_explicit=True)) is None:
        trainer.stop_event.wait(_POLL_SECONDS)
        return is_paused
    if not len(dataset := records.select_records(claim)):
        if not is_paused:
            logger.warning("%s; see docs/privacy.md", claim.describe_pause())
        _report_data_problem(trainer, records, True)
        trainer.stop_event.wait(_REFRESH_SECONDS)
        return True
    trainer.synchronize()
    noisy_sum = compute_noisy_sum(model, dataset, sampling, claim)
    with trainer.open_private_step():
        apply_noisy_sum(model, noisy_sum, claim.step_factor)
    trainer.submit()
    return False


def _report_data_problem(trainer: Trainer, records: PrivateRecords, is_paused: bool) -> None:
    trainer.set_data_problem("refresh_failed" if records.has_errors else "no_records" if is_paused else None)


def _refresh_periodically(records: PrivateRecords) -> None:
    previous_messages: set[str] = set()
    while not records.stop.wait(_REFRESH_SECONDS):
        messages = set(map(str, records.refresh_files()))
        for message in messages - previous_messages:
            logger.error("some data is unusable and left out", extra={"error": message})
        previous_messages = messages
