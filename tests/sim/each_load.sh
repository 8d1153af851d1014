#!/bin/bash
# each_load.sh SEEDS: a short simulation of each load, too short to reach every probe.
set -euo pipefail
for load in --seed=1 --large-puts --queues --parts --reserving --pipeline --placed --one-copy --saves --time-limits --merges --moves --etcd-losses --hosts --racks --readers; do
  build/tests/sim/simulate --seeds "$1" "$load"
done
