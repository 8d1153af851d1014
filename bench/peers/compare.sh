#!/bin/bash
# Runs compare.py in a network namespace that has only loopback. Run install.sh once first.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

exec unshare --net --map-root-user bash -c 'ip link set lo up && exec "$@"' compare \
  "$here/../../build/peers/venv/bin/python" "$here/compare.py" "$@"
