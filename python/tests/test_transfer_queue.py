import subprocess
import sys
from pathlib import Path

import offline


def test_the_backend_passes_its_cases_with_the_real_package():
    """Ray listens on every address, so the cases run in a network namespace of their own."""
    cases = Path(__file__).with_name("transfer_queue_cases.py")
    subprocess.run(offline.isolated([sys.executable, "-m", "pytest", "-q", str(cases)]), check=True)
