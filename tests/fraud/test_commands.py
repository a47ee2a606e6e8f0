"""`volary train`, `evaluate` and `score` as processes, and the training loop, against a real store."""

import contextlib
import json
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow
import pyarrow.csv
import pyarrow.parquet
import pytest
from typer.testing import CliRunner

from tests.support.cluster import run_cluster, wait_until
from volary.cli.main import create_app
from volary.configuration import save_config
from volary.evaluation.ranking import compute_auprc
from volary.fraud.model.files import save_model
from volary.fraud.model.network import FraudModel, design_model, encode_specification
from volary.fraud.records.loader import DataConfig
from volary.fraud.training.loop import WorkSchedule, run_training
from volary.fraud.training.node import TrainConfig
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError
from volary.protocol.roster import Parameters
from volary.testbed.synthetic import create_generator
from volary.trainer.trainer import Trainer

pytestmark = pytest.mark.integration

GENERATOR = create_generator(seed=0, bank_count=1)
SPECIFICATION = design_model(GENERATOR.schema, 200_000)


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(
        tmp_path,
        trainer_ids=["bank0/trainer", "bank1/trainer", "bank2/trainer"],
        parameters=Parameters(buffer_size=2, max_byzantine_count=0, max_staleness=4),
        tensors=FraudModel(SPECIFICATION).tensors,
        application=encode_specification(SPECIFICATION),
    ) as cluster:
        yield cluster


def write_records(path, columns):
    write_table = pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table
    write_table(pyarrow.table(columns), path)
    return path


def create_config(cluster, index, suffix=".parquet", **options):
    client = cluster.get_client_config(cluster.trainer_ids[index])
    path = write_records(cluster.directory / f"data{index}{suffix}", GENERATOR.generate_trainer_columns(0, index)[0])
    return TrainConfig(
        credentials=client.credentials,
        replica_urls=client.replica_urls,
        state_directory=cluster.directory / f"state{index}",
        data=DataConfig(path=path),
        **options,
    )


@contextlib.contextmanager
def start_trainer(config):
    config_path = config.state_directory.with_suffix(".toml")
    save_config(config_path, config)
    with subprocess.Popen([sys.executable, "-m", "volary", "train", config_path]) as process:
        try:
            yield process
        finally:
            process.kill()


def run_command(*arguments):
    return CliRunner().invoke(create_app(arguments[0]), list(map(str, arguments)), catch_exceptions=False).stdout


def test_train_then_evaluate_and_score(cluster, tmp_path):
    with (
        start_trainer(create_config(cluster, 0, final_version=30)) as finite_trainer,
        start_trainer(create_config(cluster, 1, ".csv")) as endless_trainer,
    ):
        assert finite_trainer.wait(120) == 0
        endless_trainer.send_signal(signal.SIGTERM)
        assert endless_trainer.wait(60) == 0
    run_command("export", tmp_path / "state0.toml", model_path := tmp_path / "model.safetensors")
    columns, _ = GENERATOR.generate_test_columns(10_000)
    report = json.loads(run_command("evaluate", model_path, write_records(tmp_path / "test.csv", columns), "--json"))
    labels = columns.pop("is_fraud")
    assert (report["record_count"], report["fraud_count"]) == (10_000, labels.sum())
    assert report["auprc"] > 0.5

    output = run_command("score", model_path, write_records(tmp_path / "unlabelled.parquet", columns))
    numbers, scores = np.loadtxt(output.splitlines(), np.float32, delimiter=",", skiprows=1, unpack=True)
    assert numbers.tolist() == list(range(1, 10_001))
    assert compute_auprc(scores, labels) == pytest.approx(report["auprc"], abs=1e-4)
    assert np.mean(scores[labels] > report["threshold"]) == pytest.approx(report["recall"], abs=1e-4)


def test_score_never_overwrites_its_input(tmp_path):
    save_model(tmp_path / "model", FraudModel(SPECIFICATION), 0)
    path = write_records(tmp_path / "data.csv", GENERATOR.generate_test_columns(5)[0])
    with pytest.raises(InputError, match="overwrite"):
        run_command("score", tmp_path / "model", path, "--output", path)
    run_command("score", tmp_path / "model", path, "--output", tmp_path / "scores.csv")
    assert len((tmp_path / "scores.csv").read_text().splitlines()) == 6


@pytest.mark.parametrize("name", ["authority.key", "authority.crt"])
def test_scoring_commands_never_overwrite_a_key_or_certificate(tmp_path, name):
    save_model(model_path := tmp_path / "model", FraudModel(SPECIFICATION), 0)
    data_path = write_records(tmp_path / "data.csv", GENERATOR.generate_test_columns(5)[0])
    (output_path := tmp_path / name).write_text("PEM")
    for arguments in (("score", model_path, data_path, "--output"), ("export-onnx", model_path)):
        with pytest.raises(InputError, match="overwrite a private key"):
            run_command(*arguments, output_path)
    assert output_path.read_text() == "PEM"


def test_slow_trainer_submits_partial_work_before_it_is_stale(cluster):
    stop = threading.Event()

    def train(index, work_period_seconds):
        model = FraudModel(SPECIFICATION)
        optimizer = LocalOptimizer(model, GENERATOR.generate_trainer_data(0, index), np.random.default_rng(index))
        with Trainer(create_config(cluster, index), model.tensors) as trainer:
            run_training(
                trainer, optimizer, WorkSchedule(step_count=32, work_period_seconds=work_period_seconds), stop=stop
            )

    def is_slow_update_merged():
        versions = cluster.replicas[0].chain.get_recent_versions(100)
        return any(update.trainer == "bank2/trainer" for _, record in versions for update in record.merged)

    with ThreadPoolExecutor(3) as executor:
        futures = [executor.submit(train, index, period) for index, period in enumerate([0.3, 0.3, 100_000])]
        try:
            assert cluster.call(wait_until(is_slow_update_merged))
        finally:
            stop.set()
    for future in futures:
        future.result()


def test_export_never_overwrites_its_configuration_or_credentials(cluster, tmp_path):
    save_config(path := tmp_path / "trainer.toml", config := create_config(cluster, 0))
    (key_path := tmp_path / "other.key").write_bytes(config.credentials.private_key.read_bytes())
    for output_path in (path, config.credentials.private_key, key_path):
        with pytest.raises(InputError, match="overwrite"):
            run_command("export", path, output_path)
    (model_path := tmp_path / "model.safetensors").touch()
    assert "Wrote version 0" in run_command("export", path, model_path)
