import inspect
import os
import signal
import subprocess
import sys
import time

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import safetensors.numpy

from tests.support import models
from tests.support.testbed import create_command, create_environment, read_lines, read_report, run_testbed
from volary.fraud.evaluation.metrics import evaluate_model
from volary.fraud.input.tabular import read_dataset
from volary.fraud.model.files import load_model
from volary.testbed.synthetic import create_generator

pytestmark = pytest.mark.integration

SMALL_CONSORTIUM = """
banks = { count = 4, trainer_count = 10 }
model = { parameter_count = 30_000 }
data = { mean_record_count = 5_000, test_record_count = 20_000 }
work = { periods = [{ min_seconds = 0.3, max_seconds = 0.6 }] }
"""
EMBEDDED_STORE = 'store = { backend = "embedded", replica_count = 1, aggregator_count = 0 }\n'
CRASHES = """
faults = [
    { kind = "kill", target = "replica", at_seconds = 3, duration_seconds = 3 },
    { kind = "kill", target = "trainer", count = 3, at_seconds = 4, duration_seconds = 1 },
]
"""
USER_ATTACK = """
import pathlib

import numpy as np


def send_nan(own_update, colluder_updates, model, rng):
    assert own_update.dtype == model.dtype == np.float32 and own_update.shape == model.shape
    pathlib.Path(f"colluders-{len(colluder_updates)}").touch()
    return np.where(rng.random(len(model)) < 0.5, np.nan, np.inf).astype(np.float32)


def raise_error(own_update, colluder_updates, model, rng):
    raise RuntimeError("error in the attack")
"""
USER_LOOP = """
class LoopModel(LinearModel):
    def run_loop(self, trainer, optimizer, pace):
        open("loop-started", "w").close()
        trainer.synchronize()
        for step in pace.iterate_steps(trainer):
            optimizer.run_steps(1)
            if step % pace.step_count == 0:
                trainer.submit()
"""


def write_data_directory(directory):
    generator = create_generator(seed=1, bank_count=4, mean_record_count=4000)
    for bank, bank_name in enumerate(["bank0", "Crédit Agricole", "bank=2", "testbed"]):
        (directory / bank_name).mkdir(parents=True)
        for trainer in range(5):
            columns, _ = generator.generate_trainer_columns(bank, trainer)
            pq.write_table(pa.table(columns), directory / bank_name / f"site{trainer}.parquet")
    pq.write_table(pa.table(generator.generate_test_columns(20_000)[0]), directory / "test.parquet")


def test_shaped_replicated_run_accounts_for_every_update(tmp_path):
    links = "links = { min_mbps = 2, max_mbps = 100, store_mbps = 100 }\n"
    scenario = f"duration_seconds = 14\n{SMALL_CONSORTIUM}{links}{CRASHES}"
    report = read_report(tmp_path, run_testbed(tmp_path, scenario))
    history, chain = (read_lines(tmp_path / "output" / name) for name in ("history.jsonl", "chain.jsonl"))

    outcomes = [update["update_id"] for entry in chain for update in entry["merged"] + entry["rejected"]]
    outcomes += report["pending_update_ids"]
    acknowledged_ids = {event["update_id"] for event in history if event["event"] == "ack"}
    assert len(outcomes) == len(set(outcomes))
    assert acknowledged_ids and acknowledged_ids <= set(outcomes)
    assert [entry["parent"] for entry in chain] == [None, *(entry["hash"] for entry in chain[:-1])]
    assert all(chain[event["version"]]["hash"] == event["hash"] for event in history if event["event"] == "read")
    assert (report["trainer_count"], report["fault_count"]) == (10, 4)
    assert report["auprc"] > 5 * report["curve"][0]["auprc"]
    assert report["central_auprc"] > report["best_single_bank_auprc"]
    for name in ("auprc", "central_auprc"):
        bank_auprcs = [bank[name] for bank in report["banks"].values()]
        assert len(set(bank_auprcs)) > 1
        assert min(bank_auprcs) - 0.1 < report[name] < max(bank_auprcs) + 0.1
    assert all(link["sent_bytes"] and link["received_bytes"] for link in report["links"].values())
    assert (tmp_path / "output/auprc.png").read_bytes().startswith(b"\x89PNG")
    assert not (tmp_path / "output/state").exists()


def test_data_directory_with_user_attack(tmp_path):
    write_data_directory(tmp_path / "data")
    (tmp_path / "user_attack.py").write_text(USER_ATTACK)
    options = ["--data-directory", "data", "--attack", "user_attack:send_nan", "--seed", 3]
    result = run_testbed(tmp_path, f"duration_seconds = 8\n{SMALL_CONSORTIUM}{EMBEDDED_STORE}", *options)
    report = read_report(tmp_path, result)

    assert (report["trainer_count"], report["bank_count"], report["seed"]) == (20, 4, 3)
    assert len(report["attackers"]) == 2 and (tmp_path / "colluders-2").exists()
    assert report["attacker_update_share"] > 0
    assert report["auprc"] > 5 * report["curve"][0]["auprc"]
    model, version = load_model(tmp_path / "output/model.safetensors")
    test_data = read_dataset(tmp_path / "data/test.parquet", model.specification.schema)
    assert version == report["version_count"]
    assert evaluate_model(model, test_data).auprc == pytest.approx(report["auprc"], abs=1e-4)


def test_user_model_trains_with_its_own_loop_under_attack(tmp_path):
    (tmp_path / "user_model.py").write_text(inspect.getsource(models) + USER_LOOP)
    options = ["--model", "user_model:LoopModel", "--attack", "label_flip"]
    result = run_testbed(tmp_path, f"duration_seconds = 5\n{SMALL_CONSORTIUM}{EMBEDDED_STORE}", *options)
    report = read_report(tmp_path, result)
    assert report["model"] == "user_model:LoopModel" and (tmp_path / "loop-started").exists()
    assert min(report["auprc"], report["central_auprc"]) > 2 * report["curve"][0]["auprc"]
    assert report["attacker_update_share"] > 0
    assert safetensors.numpy.load_file(tmp_path / "output/model.safetensors")["weights"].any()


def test_delayed_fault_extends_the_run(tmp_path):
    fault = 'kind = "pause", target = "trainer", count = 10, duration_seconds = 1'
    faults = f"faults = [{{ {fault}, at_seconds = 0.2 }}, {{ {fault}, at_seconds = 0.3 }}]"
    consortium = SMALL_CONSORTIUM.replace("5_000", "500").replace("20_000", "3_000").replace("30_000", "20_000")
    result = run_testbed(tmp_path, f"duration_seconds = 1.5\n{consortium}{EMBEDDED_STORE}{faults}")
    assert [bool(fault["evidence"]) for fault in read_report(tmp_path, result)["faults"]] == [True, True]


def test_error_in_user_attack_fails_the_run(tmp_path):
    (tmp_path / "user_attack.py").write_text(USER_ATTACK)
    scenario = f"duration_seconds = 1000\n{SMALL_CONSORTIUM}{EMBEDDED_STORE}"
    result = run_testbed(tmp_path, scenario, "--attack", "user_attack:raise_error")
    assert result.returncode == 1
    assert "RuntimeError: error in the attack" in result.stderr


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (["--attack", "other"], "sign_flip"),
        (["--model", "builtins:repr"], "returned a str"),
        (["--data-directory", "missing"], "<bank>/<trainer>.parquet"),
    ],
)
def test_bad_option_is_refused_before_any_output(tmp_path, options, expected_text):
    result = run_testbed(tmp_path, f"duration_seconds = 1\n{EMBEDDED_STORE}", *options)
    assert result.returncode == 1
    assert expected_text in result.stderr and "Traceback" not in result.stderr
    assert not (tmp_path / "output").exists()


def test_scenario_beyond_the_machines_memory_is_refused(tmp_path):
    sizes = "banks = { count = 2000, trainer_count = 10_000 }\nmodel = { parameter_count = 200_000_000 }\n"
    result = run_testbed(tmp_path, f"duration_seconds = 1\n{EMBEDDED_STORE}{sizes}")
    assert result.returncode == 1
    assert "banks.trainer_count" in result.stderr and not (tmp_path / "output").exists()


def wait_for_acknowledgement(launcher, output_directory):
    history_path = output_directory / "history.jsonl"
    while not (history_path.exists() and b'"ack"' in history_path.read_bytes()):
        assert launcher.poll() is None
        time.sleep(0.1)


def find_survivors(processes, timeout):
    _, alive = psutil.wait_procs(processes, timeout)
    return [process for process in alive if process.status() != psutil.STATUS_ZOMBIE]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_signal_to_launcher_leaves_no_process(tmp_path, signal_number):
    command = create_command(tmp_path, f"duration_seconds = 1000\n{SMALL_CONSORTIUM}")
    with subprocess.Popen(command, env=create_environment(), start_new_session=True) as launcher:
        try:
            wait_for_acknowledgement(launcher, tmp_path / "output")
            processes = psutil.Process(launcher.pid).children(recursive=True)
            assert sum(process.name() == "etcd" for process in processes) == 3
        finally:
            os.killpg(launcher.pid, signal_number)
    assert launcher.returncode != 0
    assert find_survivors(processes, 10 if signal_number == signal.SIGKILL else 0) == []


def test_demo_without_etcd_says_so_and_stops_on_interrupt(tmp_path):
    command = [sys.executable, "-m", "volary", "demo", "--output-directory", tmp_path]
    with subprocess.Popen(command, env=os.environ | {"PATH": ""}, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            wait_for_acknowledgement(launcher, tmp_path)
            processes = psutil.Process(launcher.pid).children(recursive=True)
        finally:
            launcher.send_signal(signal.SIGINT)
        output = launcher.communicate()[0]
    assert "embedded" in output and "exited unexpectedly" not in output
    assert launcher.returncode == 130
    assert len(processes) > 24
    assert find_survivors(processes, 0) == []
    assert not (tmp_path / "state").exists()
