import logging
import os
import platform
from importlib.metadata import version

import pytest
from packaging.version import Version

# Training amplifies rounding, so a seeded simulation repeats on another CPU only with the same numeric kernels.
# These need AVX2, and run on Intel and AMD. Each library reads its variable when it is first imported.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
if platform.machine() == "x86_64":
    os.environ.setdefault("OPENBLAS_CORETYPE", "Haswell")
    os.environ.setdefault("ATEN_CPU_CAPABILITY", "avx2")
    os.environ.setdefault("MKL_CBWR", "COMPATIBLE")  # MKL's only reproducible mode on AMD.
    if Version(version("numpy")) >= Version("2.4"):  # Earlier releases have other names, and warn about these.
        os.environ.setdefault("NPY_DISABLE_CPU_FEATURES", "X86_V4 AVX512_ICL AVX512_SPR")


REAL_TIME_FILES = {"test_attack_run.py", "test_faults.py", "test_machines.py", "test_runs.py", "test_walkthrough.py"}
"""Each runs a consortium of processes on a real-time schedule, and can saturate two cores."""
MIN_CORE_COUNT_FOR_CONCURRENT_CONSORTIA = 16
SIMULATION_TIMEOUT_SECONDS = 1200
"""A simulation waits for nothing, so its duration depends only on the machine's load."""


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Keep each file at one worker, so that its fixtures are built once.

    The slowest tiers start first. On a small machine REAL_TIME_FILES share one worker, so that they do not starve
    each other.
    """
    items.sort(key=lambda item: (item.path.name not in REAL_TIME_FILES, *get_tier_order(item)))
    is_small_machine = len(os.sched_getaffinity(0)) < MIN_CORE_COUNT_FOR_CONCURRENT_CONSORTIA
    for item in items:
        is_shared = is_small_machine and item.path.name in REAL_TIME_FILES
        item.add_marker(pytest.mark.xdist_group("real_time" if is_shared else item.path.stem))
        if item.get_closest_marker("simulation"):
            item.add_marker(pytest.mark.timeout(SIMULATION_TIMEOUT_SECONDS))


def get_tier_order(item):
    return [item.get_closest_marker(tier) is None for tier in ("simulation", "integration")]


@pytest.fixture(autouse=True)
def restore_root_logger():
    """A command that runs in this process logs to a captured stream, which is closed when the command ends."""
    root = logging.getLogger()
    handlers, level = list(root.handlers), root.level
    yield
    root.handlers[:] = handlers
    root.setLevel(level)
