import contextlib
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.numpy

from tests.support.cluster import run_cluster
from tests.support.trainers import create_trainer_config
from volary.configuration import save_config
from volary.protocol.roster import Parameters

pytestmark = pytest.mark.integration

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


@pytest.mark.parametrize("script_name", ["numpy_trainer.py", "pytorch_trainer.py"])
def test_example_trains_a_global_model(tmp_path, script_name):
    command = [sys.executable, "-W", "error", EXAMPLES_DIRECTORY / script_name]
    subprocess.run([*command, "init", tmp_path / "model.safetensors"], check=True)
    tensors = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    parameters = Parameters(buffer_size=3, max_byzantine_count=1)
    with run_cluster(tmp_path, tensors=tensors, parameters=parameters) as cluster, contextlib.ExitStack() as stack:
        processes = []
        for index in range(parameters.buffer_size):
            save_config(config_path := tmp_path / f"trainer{index}.toml", create_trainer_config(cluster, index))
            process = subprocess.Popen([*command, "train", config_path], stdout=subprocess.PIPE, text=True)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        for process in processes:
            output = process.communicate()[0]
            print(output)
            assert process.returncode == 0
            assert float(output.split()[-1]) > 0.8, output
