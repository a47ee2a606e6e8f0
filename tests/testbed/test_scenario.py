from pathlib import Path

import pytest

from volary.configuration import load_config
from volary.protocol.errors import InputError
from volary.testbed.output import RunPaths, claim_output_directory
from volary.testbed.reporting.report import CurvePoint, find_time_to_target
from volary.testbed.scenario.spec import Scenario
from volary.testbed.scenario.topology import create_topology

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("path", [*sorted(ROOT.glob("scenarios/*.toml")), ROOT / "benchmarks/time_to_target.toml"])
def test_shipped_scenario_has_enough_honest_trainers(path):
    topology = create_topology(load_config(path, Scenario))
    assert len(topology.trainer_ids) - len(topology.attackers) >= topology.parameters.buffer_size
    assert len(topology.attackers) <= topology.parameters.max_byzantine_count


def test_standin_matches_the_consortium():
    topology = create_topology(load_config(ROOT / "scenarios/standin.toml", Scenario))
    assert (len(topology.trainer_ids), len(topology.trainers_by_bank), len(topology.attackers)) == (1000, 300, 100)
    assert {len(trainers) for trainers in topology.trainers_by_bank.values()} == {2, 3, 4, 5, 6}
    assert (min(topology.link_rates.values()), max(topology.link_rates.values())) == (2, 1000)
    assert (min(topology.work_periods.values()), max(topology.work_periods.values())) == (20, 900)
    slow_trainers = [trainer for bank in topology.slow_banks for trainer in topology.trainers_by_bank[bank]]
    assert min(topology.work_periods[trainer] for trainer in slow_trainers) > 30


@pytest.mark.parametrize(
    ("text", "expected_key"),
    [
        ("duration = 1", "duration"),
        ("seed = -1", "seed"),
        ("[store]\nreplica_count = 2", "store.replica_count"),
        ("[store]\nbackend = 'embedded'", "replica_count"),
        ("[banks]\ncount = 50", "trainer_count"),
        ("[banks]\ntrainer_count = 1000000", "banks.trainer_count"),
        ("[links]\nmin_mbps = 10\nmax_mbps = 5", "max_mbps"),
        ("[work]\nperiods = [{share = 0.5, min_seconds = 1, max_seconds = 2}]", "share"),
        ("[work]\nperiods = [{min_seconds = nan, max_seconds = 2}]", "work.periods[0].min_seconds"),
        ("[data]\ngenerator = 'other'", "generator"),
        ("[parameters]\nrule = 'other'", "rule"),
        ("[parameters]\nbuffer_size = 31", "parameters.buffer_size"),
        ("[parameters]\nmax_byzantine_count = 6", "parameters.max_byzantine_count"),
        ("[attack]\nshare = 2", "attack.share"),
        ("[[faults]]\nkind = 'other'\ntarget = 'replica'\nat_seconds = 1", "faults[0].kind"),
        ("[[faults]]\nkind = 'kill'\ntarget = 'replica'\nat_seconds = 11", "faults[0].at_seconds"),
    ],
)
def test_error_names_the_key(tmp_path, text, expected_key):
    path = tmp_path / "scenario.toml"
    path.write_text(f"duration_seconds = 10\n{text}")
    with pytest.raises(InputError) as error:
        create_topology(load_config(path, Scenario))
    assert expected_key in str(error.value).removeprefix(str(path))


@pytest.mark.parametrize(
    ("values", "expected_seconds"), [([0.1, 0.5, 0.6], 1), ([0.1, 0.6, 0.4, 0.6], 3), ([0.1, 0.6, 0.4], None)]
)
def test_target_must_be_held(values, expected_seconds):
    curve = [CurvePoint(index, index, auprc, 0.5) for index, auprc in enumerate(values)]
    assert find_time_to_target(curve, 0.5) == expected_seconds


def test_output_directory_replaces_only_an_earlier_run(tmp_path):
    paths = RunPaths(tmp_path)
    paths.report.write_text("a user's file")
    with pytest.raises(InputError, match=r"report\.json"), claim_output_directory(paths, keep_state=False):
        pass
    user_path = paths.report.rename(tmp_path / "notes.txt")
    with claim_output_directory(paths, keep_state=False):
        paths.report.write_text("{}")
        with pytest.raises(InputError, match="another run"), claim_output_directory(paths, keep_state=False):
            pass
    assert paths.report.exists() and not paths.state.exists()
    with claim_output_directory(paths, keep_state=False):
        assert not paths.report.exists()
    assert user_path.read_text() == "a user's file"
