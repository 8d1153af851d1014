import importlib.metadata
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import offline

# The cases of checkpoints take minutes, so they run in two halves.
HALF = "save or copy or take_over"


@pytest.fixture(autouse=True)
def actors_at_the_usual_priority(monkeypatch):
    """Ray lowers theirs, and they then starve beside other suites."""
    monkeypatch.setenv("RAY_worker_niceness", "0")


@pytest.mark.parametrize(
    ("name", "chosen"),
    [
        ("cases", ""),
        ("checkpoint_cases", HALF),
        ("checkpoint_cases", f"not ({HALF})"),
        ("release_cases", ""),
    ],
)
def test_the_backend_passes_its_cases_with_the_real_package(name, chosen):
    """Ray listens on every address, so the cases run in a network namespace of their own."""
    cases = Path(__file__).with_name(f"transfer_queue_{name}.py")
    command = [sys.executable, "-m", "pytest", "-q", "-k", chosen, str(cases)]
    subprocess.run(offline.isolated(command), check=True)


@pytest.mark.parametrize(
    "name", ["checkpoint_e2e", "e2e_lifecycle_consistency", "kv_interface_e2e"]
)
def test_the_backend_passes_the_packages_own_tests(name, tmp_path):
    source = importlib.metadata.distribution("TransferQueue").locate_file(
        f"tests/e2e/test_{name}.py"
    )
    cases = shutil.copy(source, tmp_path)
    folders = [str(Path(each).parent) for each in (__file__, offline.__file__)]
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join(folders),
        "TQ_TEST_BACKEND": "SimpleStorage",
    }
    command = [sys.executable, "-m", "pytest", "-q", "-p", "transfer_queue_upstream", cases]
    subprocess.run(offline.isolated(command), check=True, cwd=tmp_path, env=environment)
