"""The parts of the peer benchmark that need neither peer's environment."""

from pathlib import Path
from types import SimpleNamespace

import pytest

import benchmarks.peers
from benchmarks.peers.selection import select_trainers
from benchmarks.peers.trial import AppflTrial, FlowerTrial, VolaryTrial, format_trial, read_trials
from volary.configuration import load_config
from volary.protocol.errors import InputError
from volary.testbed.scenario.spec import Scenario
from volary.testbed.scenario.topology import create_topology

DIRECTORY = Path(benchmarks.peers.__file__).parent


@pytest.mark.parametrize("path", sorted(DIRECTORY.glob("trials/*.txt")), ids=lambda path: path.name)
def test_trial_file_survives_formatting(path, tmp_path):
    trials = read_trials(path)
    (tmp_path / "copy.txt").write_text("\n".join(map(format_trial, trials)))
    assert trials
    assert read_trials(tmp_path / "copy.txt") == trials


def test_setting_of_another_system_is_refused_with_its_line(tmp_path):
    (tmp_path / "trials.txt").write_text("volary\nflower buffer_size=4\n")
    with pytest.raises(InputError, match=r"trials.txt:2.*buffer_size"):
        read_trials(tmp_path / "trials.txt")


@pytest.mark.parametrize(("name", "attacker_count"), [("1m", 6), ("50m", 3)])
def test_only_a_trial_with_an_attack_has_attackers(name, attacker_count):
    scenario = load_config(DIRECTORY / f"{name}.toml", Scenario)
    assert not create_topology(VolaryTrial().adapt_scenario(scenario, 1)).attackers
    assert len(create_topology(FlowerTrial(attack="sign_flip").adapt_scenario(scenario, 1)).attackers) == attacker_count


@pytest.mark.parametrize(
    ("trial", "expected_ids"),
    [
        (FlowerTrial(), ["a/2", "a/1", "b/1", "c/1"]),
        (FlowerTrial(max_trainers_per_bank=1), ["a/2", "b/1", "c/1"]),
        (FlowerTrial(max_cycle_seconds=4), ["a/2"]),
        (FlowerTrial(max_cycle_seconds=4, max_work_seconds=3), ["a/2", "c/1"]),
        (AppflTrial(max_cycle_seconds=4, is_compressed=True), ["a/2", "a/1"]),
    ],
)
def test_selection_counts_work_and_the_shared_link(trial, expected_ids):
    periods = {"a/1": 2, "a/2": 1, "b/1": 1, "c/1": 60}
    plans = {trainer_id: SimpleNamespace(work_period_seconds=seconds) for trainer_id, seconds in periods.items()}
    topology = SimpleNamespace(
        trainers_by_bank={"a": ["a/1", "a/2"], "b": ["b/1"], "c": ["c/1"]}, link_rates={"a": 32, "b": 2, "c": 1000}
    )
    assert select_trainers(trial, plans, topology, parameter_count=1_000_000) == expected_ids
