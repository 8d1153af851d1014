#!/bin/bash
# Runs compare.py in a network namespace that has only loopback. Run install.sh once first.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

# Leasehold turns TCP pacing off on loopback, so the peers get the same.
setup='ip link set lo up && echo reno >/proc/sys/net/ipv4/tcp_congestion_control'
# Addresses for nodes that stand for hosts. This range is reserved for tests of networks.
setup+=' && ip address add 198.18.0.254/24 dev lo'
python=$here/../../build/peers/venv/bin/python
[[ -x $python ]] || python=python3 # Enough without Mooncake.
exec unshare --net --map-root-user bash -c "$setup"' && exec "$@"' compare \
  "$python" "$here/compare.py" "$@"
