#!/bin/bash
# Runs cases.py with no network. verl needs an older tensordict than the other tests, so it has an
# environment of its own.
set -euo pipefail
cd "$(dirname "$0")/../.."
python=build/verl/bin/python
test -x $python || .venv/bin/python -m venv build/verl
$python -m pip install --quiet verl==0.10.0 TransferQueue==0.1.11 torch==2.13.0 fastapi uvicorn \
  pytest pytest-timeout
.venv/bin/pip wheel --quiet --no-deps --no-build-isolation --wheel-dir build/verl/wheel .
$python -m pip install --quiet --no-deps --force-reinstall build/verl/wheel/*.whl
PYTHONPATH=$PWD/bench/python:$PWD/tests/verl $python -c '
import offline, pytest, sys
offline.restart_isolated()
sys.exit(pytest.main(["-q", "tests/verl/cases.py"]))'
