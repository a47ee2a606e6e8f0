"""The earlier versions that a trainer scores beside the evaluated one: each that may be the best by then."""

from volary.evaluation.peak import Peak, update_peak
from volary.evaluation.versions import ModelVersion
from volary.protocol.evaluation import MAX_EARLIER_VERSION_COUNT, EvaluationReceipt

_MAX_UNDECIDED_COUNT = 3
_MAX_AUPRC_COUNT = 256


class ComparedVersions:
    """One thread changes it. Another may read `models` and call `can_report`."""

    def __init__(self) -> None:
        self.models: dict[int, ModelVersion] = {}
        """The best version, and those that the store had not yet evaluated at the last receipt."""
        self.peak = Peak()
        self._holdout_id: int | None = None
        self._auprcs: dict[int, float] = {}
        """By version, on that holdout."""

    def add_model(self, model: ModelVersion) -> None:
        self.models = self.models | {model.version: model}

    def add_auprc(self, version: int, auprc: float) -> None:
        self._auprcs[version] = auprc

    def update_peak(self, receipt: EvaluationReceipt | None) -> float | None:
        """Return the peak on the current holdout, or None without a figure of the best version."""
        if (
            receipt is None
            or self._holdout_id is None
            or (auprc := self._auprcs.get(receipt.best_version or 0)) is None
        ):
            return None
        self.peak = update_peak(self.peak, receipt, self._holdout_id, auprc)
        return self.peak.auprc

    def can_report(self, version: int) -> bool:
        return version in self.models or version in self._auprcs

    def select_versions(self, holdout_id: int, version: int, receipt: EvaluationReceipt | None) -> list[int]:
        """Return the versions for a report on `version`, and release those that can no longer become the best."""
        self.update_peak(receipt)  # The holdout may change together with the best version.
        best_version, evaluated_version = (receipt.best_version, receipt.evaluated_version) if receipt else (None, 0)
        auprcs = sorted(self._auprcs.items()) if holdout_id == self._holdout_id else []
        kept_auprcs = [item for item in auprcs if item[0] == best_version] + auprcs[-_MAX_AUPRC_COUNT:]
        self._holdout_id, self._auprcs = holdout_id, dict(kept_auprcs)
        undecided = sorted((key for key in self.models if key > evaluated_version), reverse=True)[:_MAX_UNDECIDED_COUNT]
        self.models = {key: model for key, model in self.models.items() if key == best_version or key in undecided}
        versions = [best_version, *undecided] if best_version is not None else undecided
        return [key for key in dict.fromkeys(versions) if key < version and self.can_report(key)][
            :MAX_EARLIER_VERSION_COUNT
        ]

    def list_unscored_models(self, versions: list[int]) -> list[ModelVersion]:
        return [self.models[version] for version in versions if version not in self._auprcs]

    def list_auprcs(self, versions: list[int]) -> tuple[tuple[int, float], ...]:
        return tuple((version, self._auprcs[version]) for version in versions)
