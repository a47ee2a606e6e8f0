"""Selects, for each setting, the branch of rosters whose value applies. No I/O.

Invariant: the latest change applies, also if it returns to the value at the fork. Epochs order the changes; within one,
the base wins. A change that does not apply is a conflict, unless a later branch has repeated it or it had no effect.
"""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence

from volary.protocol.roster import Roster
from volary.store.recovery.roster_fields import (
    SettingKey,
    describe_setting,
    get_setting,
    has_setting,
    list_changed_settings,
)


class SettingMerge:
    def __init__(self, rosters: Mapping[str, Roster], list_ancestors: Callable[[str], list[str]], base: str) -> None:
        """`rosters` is by hash, and `base` is the hash of the roster that the branches are merged into."""
        self._rosters, self._list_ancestors, self._base_name = rosters, list_ancestors, base
        self._merged_names = [base]
        self._compare_branches = functools.cache(self._find_changes)
        self.source_names: dict[SettingKey, str] = {}
        """For each setting that is not taken from `base`."""

    def _find_changes(self, name: str, other_name: str) -> tuple[Roster, dict[SettingKey, list[Roster]]]:
        """Return the fork of both, and the rosters after it up to `name` that changed each setting, newest first."""
        names = self._list_ancestors(name)
        rosters = [self._rosters[item] for item in names[: len(set(names) - set(self._list_ancestors(other_name))) + 1]]
        changes = defaultdict(list)
        for roster, parent in itertools.pairwise(rosters):
            for key in list_changed_settings(parent, roster):
                changes[key].append(roster)
        return rosters[-1], changes

    def _list_changes(self, name: str, other_name: str, key: SettingKey) -> list[Roster]:
        return self._compare_branches(name, other_name)[1].get(key, [])

    def add_branch(self, name: str, keys: Sequence[SettingKey]) -> list[str]:
        """Merge `keys` of the branch that ends at `name`, and return the conflicts. Add the newest branch first."""
        conflicts = [self._merge_setting(name, key) for key in keys if not self._is_outdated(name, key)]
        self._merged_names.append(name)
        return list(filter(None, conflicts))

    def _is_outdated(self, name: str, key: SettingKey) -> bool:
        """Return whether a merged branch has inherited the value, or has repeated its change since."""
        for other_name in self._merged_names:
            if not (changes := self._list_changes(name, other_name, key)) or any(
                item.epoch_number >= changes[0].epoch_number and has_setting(item, self._rosters[name], key)
                for item in self._list_changes(other_name, name, key)
            ):
                return True
        return False

    def _merge_setting(self, name: str, key: SettingKey) -> str | None:
        """Return the description of the value that is lost, if there is a conflict."""
        selected_name = self.source_names.get(key, self._base_name)
        branch, selected = self._rosters[name], self._rosters[selected_name]
        changes = self._list_changes(name, selected_name, key)
        if not (selected_changes := self._list_changes(selected_name, name, key)):
            self.source_names[key] = name
            return None
        has_replaced_selected = any(has_setting(item, selected, key) for item in changes)
        # A merge repeats an old change in a later epoch, so a value that the other branch has replaced may be older.
        is_replaced = any(has_setting(branch, item, key) for item in selected_changes)
        if changes[0].epoch_number > selected_changes[0].epoch_number and (has_replaced_selected or not is_replaced):
            self.source_names[key] = name
            return None if has_replaced_selected else describe_setting(selected, key)
        fork, _ = self._compare_branches(name, selected_name)
        value = get_setting(branch, key)
        if value == get_setting(selected, key) or (value == get_setting(fork, key) and not has_replaced_selected):
            return None
        return describe_setting(branch, key)
