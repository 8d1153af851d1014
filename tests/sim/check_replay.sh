#!/bin/bash
# check_replay.sh SIMULATE: two processes, on different numbers of threads, must see the same events.
set -euo pipefail
first=$("$1" --seeds 30 --jobs 1 | grep fingerprint)
second=$("$1" --seeds 30 --jobs 2 | grep fingerprint)
echo "$first, then $second"
test "$first" = "$second"
