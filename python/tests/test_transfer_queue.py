import subprocess
import sys
from pathlib import Path

import pytest

import offline


@pytest.mark.parametrize("name", ["transfer_queue_cases.py", "transfer_queue_checkpoint_cases.py"])
def test_the_backend_passes_its_cases_with_the_real_package(name):
    """Ray listens on every address, so the cases run in a network namespace of their own."""
    cases = Path(__file__).with_name(name)
    subprocess.run(offline.isolated([sys.executable, "-m", "pytest", "-q", str(cases)]), check=True)
