"""The results of federated evaluation, as `volary status` and `volary export --best` present them."""

import time

from volary.client.store_client import StoreClient
from volary.evaluation.tracking import MIN_BANK_COUNT, MIN_FRAUD_COUNT
from volary.protocol.errors import VolaryError
from volary.protocol.messages import Status

_SHOWN_VERSION_COUNT = 6
_BEST_VERSION_RULE = (
    "a gain must be measured on the same holdouts by nearly all trainers, hold without its f most favourable reports,"
    " and harm at most f trainers"
)
_FEW_FRAUDS_EXPLANATION = (
    f"not shown, since it is based on fewer than {MIN_FRAUD_COUNT} held-out frauds, so an alarm needs a large fall"
    " (enlarge the holdouts)"
)


def describe_quality(status: Status) -> dict[str, str]:
    versions, best = status.evaluation.versions, status.evaluation.best
    if status.age_seconds is None and not status.is_current:
        return {"Holdout AUPRC": f"unknown until {status.replica} has caught up"}
    if not versions:
        return {"Holdout AUPRC": _explain_absence(status)}
    source = f"from {versions[-1].reporter_count} trainers, {max(0, time.time() - versions[-1].time):.0f} s ago"
    source += "" if status.is_evaluation_confirmed else f"; only {status.replica} states this, and no quorum"
    if status.evaluation.has_few_frauds:
        return {
            "Holdout AUPRC": f"{_FEW_FRAUDS_EXPLANATION}; reports on version {versions[-1].version} {source}",
            "Holdouts": versions[-1].describe_split(),
            "Best": f"version {best.version}" if best else "",
        }
    newest, shown = versions[-1], [quality for quality in versions if not quality.has_few_frauds]
    figures = ", ".join(f"{quality.auprc:.3f} (v{quality.version})" for quality in shown[-_SHOWN_VERSION_COUNT:])
    change = (
        ""
        if newest.change is None
        else f"{newest.change:+.3f} from version {newest.baseline_version} to {newest.version}, on the same holdouts"
    )
    remark = f"; {_BEST_VERSION_RULE}" if best and best.auprc < versions[-1].auprc else ""
    return {
        "Holdout AUPRC": f"{figures}; the last {source}",
        "Margin": f"{newest.auprc_margin:.2f} for sampling noise and false reports" if newest.auprc_margin else "",
        "Holdouts": newest.describe_split(),
        "Change": change,
        "Best": f"version {best.version}, AUPRC {best.auprc:.3f}{remark}" if best else "",
    }


async def fetch_best_version(client: StoreClient) -> int:
    """A quorum confirms the version. One replica's status only explains why there is none.

    Under a privacy policy no report ends an alarm, and every later version has its harm, so the best one still holds.
    """
    state = await client.get_state()
    if (version := state.best_version) is None:
        raise VolaryError(f"no best version: {_explain_absence(await client.get_status())}")
    if (await client.get_roster())[0].privacy and not state.evaluation.active_alarms:
        raise VolaryError(
            f"no best version: trainers evaluate nothing under the roster's privacy policy, and version {version} was"
            " the best before it; name a version instead"
        )
    return version


def _explain_absence(status: Status) -> str:
    if status.evaluation.versions:
        return "no evaluated version is both retained and free of suspicion; the next such version becomes the best"
    count = max(MIN_BANK_COUNT, 2 * status.parameters.max_byzantine_count + 1) if status.parameters else "2f + 1"
    period = "since the last reset or rollback" if status.evaluation.recent_times else "yet"
    return f"not evaluated {period}; that needs reports from {count} trainers of at least {MIN_BANK_COUNT} banks"
