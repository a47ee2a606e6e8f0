"""Each instruction set gives the installed module's results, with no invalid access or undefined behavior."""

import os
import platform
import subprocess
import sys
import sysconfig
import tomllib
from pathlib import Path

import pytest

from tests.codec.fuzz_build import compute_digest

pytestmark = pytest.mark.integration

ROOT = Path(__file__).parents[2]
ROUND_COUNT = int(os.environ.get("FUZZ_ROUND_COUNT", "26"))
SANITIZER_FLAGS = ["-O1", "-g1", "-fsanitize=address,undefined,float-cast-overflow", "-fno-sanitize-recover=all"]


def run_command(*command, **environment):
    process = subprocess.run(command, cwd=ROOT, env=os.environ | environment, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    return process.stdout.strip()


@pytest.fixture(scope="module")
def expected_digest():
    return compute_digest(ROUND_COUNT)


@pytest.mark.skipif(sys.platform != "linux", reason="preloads the sanitizer runtime of GCC")
@pytest.mark.parametrize("vector_width", [0, 256, 512] if platform.machine() == "x86_64" else [0])
def test_sanitized_build_matches_the_installed_module(vector_width, expected_digest, tmp_path):
    extensions = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["setuptools"]["ext-modules"]
    (extension,) = (extension for extension in extensions if extension["name"] == "volary.codec._native")
    library = tmp_path / "native.so"
    flags = [*extension["extra-compile-args"], *SANITIZER_FLAGS, f"-DVECTOR_WIDTH={vector_width}"]
    include_flag = f"-I{sysconfig.get_path('include')}"
    run_command(
        "gcc", "-shared", "-fPIC", "-Wall", "-Werror", include_flag, *flags, *extension["sources"], "-o", library
    )
    digest = run_command(
        *(sys.executable, "-m", "tests.codec.fuzz_build", str(ROUND_COUNT), library),
        LD_PRELOAD=run_command("gcc", "-print-file-name=libasan.so"),
        ASAN_OPTIONS="detect_leaks=0",
        PYTHONMALLOC="malloc",
    )
    assert digest == expected_digest
