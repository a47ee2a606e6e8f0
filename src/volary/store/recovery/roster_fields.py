"""Compares rosters, and merges the privacy policies and the settings of their branches. No I/O."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, TypeAlias

from msgspec.structs import asdict, replace

from volary.identity.roster import scale_parameters
from volary.protocol.privacy import PrivacyPolicy
from volary.protocol.roster import Role, Roster, get_bank

SettingKey: TypeAlias = tuple[str | None, tuple[str, ...]]
"""A member ID, or None for `Parameters`, with the names of fields that are valid only together."""

_BUFFER_FIELDS = ("buffer_size", "max_byzantine_count", "minimum")
BUFFER_KEY: SettingKey = None, _BUFFER_FIELDS
_CHAIN_FIELDS = ("number", "parent", "epoch")
_ROSTER_FIELD_TITLES = {"privacy": "privacy policy", "requires_certificates": "requirement of certificates"}
_MEMBER_FIELD_TITLES = {"fingerprints": "certificates", "record_count": "record count"}


def list_differences(old: Roster, new: Roster) -> list[str]:
    """Describe the change of every field but those that link a roster into its chain."""
    lines = [
        f"changed the {_ROSTER_FIELD_TITLES.get(name, name)}"
        for name, value in asdict(old).items()
        if name not in (*_CHAIN_FIELDS, "members") and (value or None) != (getattr(new, name) or None)
    ]
    for member_id in sorted(old.members.keys() | new.members.keys()):
        before, after = old.members.get(member_id), new.members.get(member_id)
        if before is None or after is None:
            lines.append(f"{'added' if after else 'revoked'} {member_id}")
        elif before != after:
            lines += [
                f"changed the {_MEMBER_FIELD_TITLES.get(name, name)} of {member_id}"
                for name, value in asdict(before).items()
                if (set(value) != set(after.fingerprints) if name == "fingerprints" else value != getattr(after, name))
            ]
    return lines


def list_setting_keys(roster: Roster, member_ids: Iterable[str]) -> Iterator[SettingKey]:
    yield BUFFER_KEY
    yield from ((None, (name,)) for name in asdict(roster.parameters) if name not in _BUFFER_FIELDS)
    yield from ((member_id, names) for member_id in member_ids for names in (("record_count",), ("url",)))


def get_setting(roster: Roster, key: SettingKey) -> tuple[Any, ...]:
    """Each field of an absent member is None."""
    member_id, names = key
    owner = roster.parameters if member_id is None else roster.members.get(member_id)
    return tuple(getattr(owner, name, None) for name in names)


def list_changed_settings(old: Roster, new: Roster) -> list[SettingKey]:
    member_ids = (key for key in old.members | new.members if old.members.get(key) != new.members.get(key))
    return [key for key in list_setting_keys(new, member_ids) if get_setting(old, key) != get_setting(new, key)]


def has_setting(roster: Roster, source: Roster, key: SettingKey) -> bool:
    """Return whether `roster` has the value of `source`, or the value that a merge derives from it."""
    candidates = [source]
    if key == BUFFER_KEY:
        candidates.append(_scale_buffer(replace(roster, parameters=source.parameters), source))
    return any(get_setting(roster, key) == get_setting(candidate, key) for candidate in candidates)


def describe_setting(roster: Roster, key: SettingKey) -> str:
    values = ", ".join(f"{name}={value}" for name, value in zip(key[1], get_setting(roster, key), strict=True))
    return f"{values}{f' for {key[0]}' if key[0] else ''} in roster {roster.number}"


def copy_settings(roster: Roster, sources: Mapping[SettingKey, Roster]) -> Roster:
    """Return `roster` with each setting from its source."""
    parameters, members = roster.parameters, dict(roster.members)
    for key, source in sources.items():
        member_id, values = key[0], dict(zip(key[1], get_setting(source, key), strict=True))
        if member_id is None:
            parameters = replace(parameters, **values)
        else:
            members[member_id] = replace(members[member_id], **values)
    return replace(roster, parameters=parameters, members=members)


def merge_policies(policies: Sequence[PrivacyPolicy]) -> PrivacyPolicy:
    """Return the strictest terms of all `policies`, with the schedule of the first, which no roster can change."""
    return replace(
        policies[0],
        epsilon=min(policy.epsilon for policy in policies),
        delta=min(policy.delta for policy in policies),
        is_closed=any(policy.is_closed for policy in policies),
    )


def _scale_buffer(roster: Roster, source: Roster) -> Roster:
    """Raise K and f, which are those of `source`, as an addition of the trainers that `source` lacks would."""
    trainer_ids = roster.select_members(Role.TRAINER).keys()
    previous_count = len(trainer_ids & source.members.keys())
    return replace(roster, parameters=scale_parameters(roster.parameters, previous_count, len(trainer_ids)))


def merge_additions(roster: Roster, buffer_source: Roster, branches: Iterable[Roster], added_ids: set[str]) -> Roster:
    """Return `roster` with the K, f and enrolments for the trainers `added_ids`, which come from `branches`."""
    scaled = _scale_buffer(roster, buffer_source)
    others = [enrolment for branch in branches for enrolment in branch.enrolments or ()]
    if scaled.parameters != roster.parameters and len(set(map(get_bank, added_ids))) > 1:
        others.append(frozenset(added_ids))
    enrolments = list(roster.enrolments or ())
    for enrolment in others:
        if member_ids := enrolment.intersection(added_ids).difference(*enrolments):
            enrolments.append(member_ids)
    return replace(scaled, enrolments=tuple(enrolments)) if enrolments else scaled
