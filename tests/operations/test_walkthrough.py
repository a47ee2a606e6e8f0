"""Runs the commands of docs/walkthrough.md, with free ports in place of the documented ones."""

import contextlib
import functools
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.support.etcd import find_etcd
from tests.support.ports import reserve_port_offset
from volary.testbed.network import Network
from volary.trainer.version_mark import delete_marks

pytestmark = pytest.mark.integration

DOCUMENT_PATH = Path(__file__).parents[2] / "docs/walkthrough.md"


def run_script(script, directory):
    path = os.pathsep.join([str(Path(sys.executable).parent), str(find_etcd().parent), os.environ["PATH"]])
    output_path = directory / "output.txt"
    with output_path.open("w") as output:
        process = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=directory,
            env={**os.environ, "PATH": path, "OPENBLAS_NUM_THREADS": "1"},
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(280)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        delete_marks(directory)
    assert process.wait() == 0, output_path.read_text()
    return output_path.read_text()


def test_walkthrough_trains_a_model_that_passes_the_audit(tmp_path):
    script = "".join(re.findall(r"^```bash\n(.*?)^```", DOCUMENT_PATH.read_text(), re.MULTILINE | re.DOTALL))
    with Network(()) as network:
        # etcd's client port is one below its peer port.
        replace_url = functools.cache(lambda _: f"127.0.0.1:{reserve_port_offset(network, (-1, 0))}")
        output = run_script(re.sub(r"127\.0\.0\.1:\d+", lambda match: replace_url(match[0]), script), tmp_path)

    def read_figures(label):
        return [float(value) for value in re.findall(rf"^{label} +([\d.]+)", output, re.MULTILINE)]

    fraud_rate = read_figures("fraud_count")[0] / read_figures("record_count")[0]
    assert read_figures("auprc")[0] > 10 * fraud_rate
    replica_verdict, trainer_verdict = re.findall("^Audit (.*)", output, re.MULTILINE)
    assert replica_verdict.startswith(("passed.", "incomplete: no finding"))
    assert trainer_verdict.startswith(("passed the checks that this role can run.", "incomplete: no finding"))
    assert re.search("^Verified .* as signed by west/aggregator$", output, re.MULTILINE)
    assert max(read_figures("Acknowledgements")) > 0 and read_figures("Recomputed")[0] > 0
    assert re.search("^Verified .* as signed by north/store$", output, re.MULTILINE)
    assert re.search("^(merged into|rejected in) version", output, re.MULTILINE)
    assert "the data was refreshed" in output
    rows = np.loadtxt(tmp_path / "scores.csv", delimiter=",", skiprows=1)
    assert len(rows) == 20_000
    assert int(re.search(r"^Version (\d+) has the parameters of version 20", output, re.MULTILINE)[1]) > 21
    np.testing.assert_array_equal(np.loadtxt(tmp_path / "restored.csv", delimiter=",", skiprows=1), rows[:, :2])
    assert re.search("^Trainers +6 active$", output, re.MULTILINE)
    for label in ("Python", "ONNX"):
        prediction = re.search(rf"^{label} (\S+) (\S+)$", output, re.MULTILINE).groups()
        np.testing.assert_allclose(np.array(prediction, float), rows[0, 1:], atol=1e-4)
