"""Keeps a bank's deployed model current.

Invariants: the deployed file changes only by one rename, to a model that is already in the history directory. Over
any run of promotions, the fitted part's losses of AUPRC on the bank's records, less its gains, stay within chance, and
ties lower the shared version's by at most _MAX_SHARED_LOSS more.

A version that adds only another bank's pattern shows no gain, neither here nor in the consortium's holdouts, so a newer
version also wins a tie (journal/adaptation.md).
"""

import contextlib
import fcntl
import logging
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Protocol, TypeVar

import numpy as np

from volary.aggregator.recomputation import fetch_manifest
from volary.client.lineage import is_version_in_chain
from volary.client.store_client import StoreClient
from volary.evaluation.blending import MAX_SHARED_ODDS_COST, estimate_auprc_error
from volary.evaluation.tracking import ALARM_EVALUATION_COUNT
from volary.files import write_file_atomically, write_output_file
from volary.fraud.adaptation.adaptation import adapt_file, measure_model
from volary.fraud.adaptation.records import BankRecords, sample_records, warn_of_unknown_maturity
from volary.fraud.input.discovery import FileRevision, list_files
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.adapted import AdaptedModel
from volary.fraud.model.trained_frauds import TrainedFraudCheck
from volary.fraud.records.loader import DataConfig
from volary.fraud.records.split_state import SPLIT_FILE_NAME
from volary.fraud.scoring.scorer import Scorer
from volary.model_origin import CONSORTIUM_KEY, HASH_KEY
from volary.operations.certified_exports import export_certified_version, load_earlier_export
from volary.operations.status import fetch_mismatches
from volary.protocol.chain import Manifest
from volary.protocol.encoding import decode_object
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.evaluation import MAX_CANDIDATE_FALL, EvaluationStatus

logger = logging.getLogger(__name__)

T = TypeVar("T")

LOSS_KEYS = {"fitted": "accumulated_loss", "shared": "accumulated_shared_loss"}
"""In the deployed file's metadata: how far that part's AUPRC is below the highest of the earlier promotions."""

_MIN_TIE_MARGIN = 0.005
"""Two fine-tunings differ this much on any holdout."""
_MAX_SHARED_LOSS = 0.05
"""Beyond chance. The bank's own models can make up for a ruined version, but not for its foreign patterns."""
_RECENT_MODEL_COUNT = 24


class StoreCaller(Protocol):
    def __call__(self, operation: Callable[[StoreClient], Awaitable[T]], /) -> T: ...


@dataclass(frozen=True)
class StoreState:
    candidate_version: int | None
    """None while no version qualifies."""
    rollback_version: int
    """The newest, or 0."""
    alarms: tuple[str, ...]
    epoch: int
    """After a restore, a version's number may name other parameters."""


def find_confirmed_best(best_version: int, evaluation: EvaluationStatus, oldest_version: int) -> int | None:
    """Return the newest best version in which an alarm had time to start, if it is retained."""
    recent = evaluation.versions[1 - ALARM_EVALUATION_COUNT :]
    if not recent or best_version < recent[0].version:
        return best_version
    earlier_version = recent[0].baseline_version
    return earlier_version if earlier_version is not None and earlier_version >= oldest_version else None


def select_candidate(best_version: int, evaluation: EvaluationStatus, oldest_version: int) -> int:
    """Return the newest retained version that was measured near the best, and in which an alarm had time to start.

    No version before the end of an alarm qualifies, since a backdoor does not lower the AUPRC.
    """
    min_version = max([oldest_version, *(alarm.end_version or 0 for alarm in evaluation.alarms)])
    versions = [
        quality.version
        for quality in evaluation.versions[: 1 - ALARM_EVALUATION_COUNT]
        if quality.baseline_version == best_version and quality.version >= min_version
        if quality.change is not None and quality.change > -MAX_CANDIDATE_FALL
    ]
    return max([best_version, *versions])


def select_expired_models(paths: Sequence[Path], history_count: int | None) -> list[Path]:
    """`paths` are the history's, oldest first. Without `history_count`, each day's last model remains."""
    if history_count is not None:
        return list(paths[:-history_count])
    last_by_day = {path.name.partition("T")[0]: path for path in paths}
    return [path for path in paths[:-_RECENT_MODEL_COUNT] if path not in last_by_day.values()]


async def fetch_store_state(client: StoreClient, needs_gain: bool) -> StoreState:
    head, state = await client.poll_head(), await client.get_state()
    if not (status := await client.get_status()).is_current:
        raise UnavailableError(f"{status.replica} may not know the alarms: {status.explanation}")
    alarms = [str(alarm.kind) for alarm in state.evaluation.active_alarms] + ["mismatch"] * bool(
        await fetch_mismatches(client)
    )
    version: int | None = head.head.version
    # Under a privacy policy nothing is evaluated, so a best version precedes all private training.
    if state.best_version is not None and not (await client.get_roster())[0].privacy:
        oldest_version = head.response.oldest_version
        version = find_confirmed_best(state.best_version, state.evaluation, oldest_version)
        if version is not None and not needs_gain:
            version = select_candidate(version, state.evaluation, oldest_version)
        if head.response.rollback_version >= max(1, oldest_version):  # An admin chose its parameters.
            version = head.response.rollback_version if version is None else version
    return StoreState(version, head.response.rollback_version, tuple(alarms), head.head.epoch)


async def fetch_is_undone(client: StoreClient, version: int, rollback_version: int) -> bool:
    """Return whether the parameters of `rollback_version`, the newest rollback, do not descend from `version`."""
    if rollback_version <= version or (rollback := (await fetch_manifest(client, rollback_version)).rollback) is None:
        return False
    ancestor, rollbacks = rollback.version, []
    async for page in client.iterate_manifests(version + 1, ancestor, is_confirmed=True):
        manifests = (decode_object(encoded, Manifest) for encoded in page)
        rollbacks += [(item.version, item.rollback.version) for item in manifests if item.rollback]
    for own_version, restored_version in reversed(rollbacks):
        ancestor = restored_version if own_version <= ancestor else ancestor
    return ancestor < version


def get_history_directory(deployed_path: Path) -> Path:
    return deployed_path.with_name(f"{deployed_path.name}.history")


@contextlib.contextmanager
def lock_history(deployed_path: Path) -> Iterator[None]:
    with (get_history_directory(deployed_path) / "lock").open("ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"another `volary follow` keeps {deployed_path} current") from error
        yield


class _DeployedModel(NamedTuple):
    auprcs: Mapping[str, float] | None = None
    """Those of `measure_model`. None if any candidate may replace it."""
    losses: Mapping[str, float] = dict.fromkeys(LOSS_KEYS, 0.0)
    version: int = -1

    def compute_loss(self, name: str, auprcs: Mapping[str, float]) -> float:
        return 0.0 if self.auprcs is None else max(0.0, self.losses[name] + self.auprcs[name] - auprcs[name])

    def is_beaten(self, version: int, auprcs: Mapping[str, float], margin: float) -> bool:
        """An older or a ruined version may lack foreign patterns, so it must gain more than chance."""
        min_gain = 0.0 if version >= self.version and self.is_tied(auprcs, margin) else margin
        return self.auprcs is None or all(auprcs[name] > self.auprcs[name] + min_gain for name in ("adapted", "fitted"))

    def is_tied(self, auprcs: Mapping[str, float], margin: float) -> bool:
        """Losses of `adapted` do not add up, since the shared odds cost AUPRC if a version knows foreign patterns."""
        max_losses = {"fitted": margin, "shared": margin + _MAX_SHARED_LOSS}
        return (self.auprcs or auprcs)["adapted"] - auprcs["adapted"] <= margin + MAX_SHARED_ODDS_COST and all(
            self.compute_loss(name, auprcs) <= max(max_loss, self.losses[name]) for name, max_loss in max_losses.items()
        )


class ModelFollower:
    """The caller must hold `lock_history`. `find_trainer_directory` returns None unless a trainer holds records out."""

    def __init__(
        self,
        call_store: StoreCaller,
        data_config: DataConfig,
        find_trainer_directory: Callable[[], Path | None],
        deployed_path: Path,
        needs_gain: bool,
        history_count: int | None = None,
    ) -> None:
        self._history_count = history_count
        self._call_store = call_store
        self._data_config = data_config
        self._find_trainer_directory = find_trainer_directory
        self._deployed_path = deployed_path
        self._needs_gain = needs_gain
        self._directory = get_history_directory(deployed_path)
        self._candidate_path = self._directory / "candidate"
        self._downloaded_candidate: tuple[int, int] | None = None
        """Its epoch and version."""
        self._last_inputs: tuple[StoreState, list[FileRevision]] | None = None

    def update_deployment(self) -> str:
        """Return `unchanged`, `alarm`, `waiting`, `not_better` or `promoted`."""
        state = self._fetch_state()
        if state.alarms:
            return self._log_outcome("alarm", alarms=state.alarms)
        inputs, version = (state, list_files(self._data_config.path)), state.candidate_version
        if version is None:
            return self._log_outcome("waiting", cause="too few evaluations have followed the best version")
        if inputs == self._last_inputs and self._deployed_path.exists():
            return "unchanged"
        if (state.epoch, version) != self._downloaded_candidate:
            path = self._candidate_path
            self._call_store(
                lambda client: export_certified_version(client, version, path, None, load_earlier_export(path))
            )
            self._downloaded_candidate = state.epoch, version
        candidate, rng = Scorer(self._candidate_path), np.random.default_rng(0)
        records = self._sample_records(candidate.schema, rng)
        deployed_scorer = self._load_deployed_model(candidate)
        is_calibrated = deployed_scorer is not None and deployed_scorer.calibration is not None
        adaptation = adapt_file(self._candidate_path, records, rng, is_calibrated)
        auprcs, deployed = adaptation.auprcs, self._measure_deployed_model(deployed_scorer, adaptation.records, state)
        fields = {
            "version": version,
            "auprcs": auprcs,
            "deployed_auprcs": deployed.auprcs,
            "is_trainer_split": records.is_trainer_split,
        }
        wins_tie = version > deployed.version and not self._needs_gain
        margin = max(_MIN_TIE_MARGIN, estimate_auprc_error(records.validation.labels))
        if not (deployed.is_beaten(version, auprcs, margin) or (wins_tie and deployed.is_tied(auprcs, margin))):
            self._last_inputs = inputs
            return self._log_outcome("not_better", **fields)
        adaptation.metadata.update({key: str(deployed.compute_loss(name, auprcs)) for name, key in LOSS_KEYS.items()})
        state = self._fetch_state()
        if state.alarms or self._is_undone(version, state):
            return self._log_outcome("alarm", alarms=state.alarms or ("rollback",))
        self._promote_model(version, adaptation.encode_file())
        self._last_inputs = inputs
        return self._log_outcome("promoted", **fields, split="time" if records.is_split_by_time else "random")

    def _fetch_state(self) -> StoreState:
        return self._call_store(lambda client: fetch_store_state(client, self._needs_gain))

    def _sample_records(self, schema: FeatureSchema, rng: np.random.Generator) -> BankRecords:
        if (directory := self._find_trainer_directory()) is not None and not (directory / SPLIT_FILE_NAME).exists():
            directory = None
        records = sample_records(self._data_config, schema, rng, directory, self._directory / "state")
        warn_of_unknown_maturity(self._data_config, records)
        return records

    def _is_undone(self, version: int, state: StoreState) -> bool:
        return self._call_store(lambda client: fetch_is_undone(client, version, state.rollback_version))

    def _is_lost(self, version: int, version_hash: str | None) -> bool:
        async def fetch_is_lost(client: StoreClient) -> bool:
            return not await is_version_in_chain(client, await client.poll_head(), version, version_hash or "")

        return version_hash is not None and self._call_store(fetch_is_lost)

    def _load_deployed_model(self, candidate: Scorer) -> Scorer | None:
        if not self._deployed_path.exists():
            return None
        deployed = Scorer(self._deployed_path)
        if (deployed.schema, deployed.metadata.get(CONSORTIUM_KEY)) != (
            candidate.schema,
            candidate.metadata[CONSORTIUM_KEY],
        ):
            raise InputError(f"{self._deployed_path} is a model of another consortium or schema; choose another file")
        return deployed

    def _measure_deployed_model(
        self, deployed: Scorer | None, records: BankRecords, state: StoreState
    ) -> _DeployedModel:
        if deployed is None:
            return _DeployedModel()
        version = deployed.metadata.get("parent_version") or deployed.metadata.get("version", "")
        version_hash = deployed.metadata.get(f"parent_{HASH_KEY}") or deployed.metadata.get(HASH_KEY)
        if version.isdecimal() and (self._is_lost(int(version), version_hash) or self._is_undone(int(version), state)):
            return _DeployedModel()
        trained_check = TrainedFraudCheck(self._deployed_path, deployed.model)
        trained_check.add_records(records.validation)
        model, losses = deployed.model, {name: float(deployed.metadata.get(key, 0)) for name, key in LOSS_KEYS.items()}
        if isinstance(model, AdaptedModel) and trained_check.find_problem():
            logger.warning("the holdout has training records of the deployed model, so only its version is measured")
            model, losses = model.shared, losses | {"fitted": 0.0}
        auprcs = measure_model(model, records)
        return _DeployedModel(auprcs, losses, int(version) if version.isdecimal() else -1)

    def _promote_model(self, version: int, content: bytes) -> None:
        name = f"{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}-version-{version}.safetensors"
        write_file_atomically(self._directory / name, content)
        write_output_file(self._deployed_path, content)
        earlier_paths = sorted(set(self._directory.glob("*Z-version-*.safetensors")) - {self._directory / name})
        for path in select_expired_models([*earlier_paths, self._directory / name], self._history_count):
            path.unlink()

    def _log_outcome(self, outcome: str, **fields: object) -> str:
        logger.log(logging.WARNING if outcome == "alarm" else logging.INFO, outcome, extra=fields)
        return outcome
