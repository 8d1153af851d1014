#!/bin/bash
# check_replay.sh SIMULATE: two processes, on different numbers of threads, must see the same events.
set -euo pipefail
for load in --seed=1 --queues; do
  first=$("$1" --seeds 30 --jobs 1 "$load" | grep fingerprint)
  second=$("$1" --seeds 30 --jobs 2 "$load" | grep fingerprint)
  echo "$first, then $second"
  test "$first" = "$second"
done
