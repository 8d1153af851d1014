#!/bin/bash
# On 60 nodes of this machine: how soon an item on any node reaches one of two takers, and then
# what 3,000 waiting takers cost each node, as a share of a core.
set -euo pipefail
leasehold=$(dirname "$0")/../build/leasehold

coproc cluster { exec "$leasehold" up --nodes 60 --memory 64MiB --threads 1 --log-level warn; }
# shellcheck disable=SC2154 # coproc sets it.
trap 'kill "$cluster_PID"; wait' EXIT
read -r _ addresses <&"${cluster[0]}"
reach=(--address "${addresses%%,*}" --transport tcp)
queue() { "$leasehold" bench queue "${reach[@]}" --fill none --single-share 1 --json "$@"; }
cpu() { "$leasehold" stat --json "${reach[@]}" | jq '[.[].cpu_seconds] | add / length'; }
share() {
  local before
  before=$(cpu) && sleep 10
  jq -n "($(cpu) - $before) * 10" | xargs printf "%s: %.2f%% of a core on each node\n" "$1"
}

share "No takers"
queue --writers 8 --readers 2 --rate 200 --duration 8s |
  jq -c '.rows[0].figures | {put_wait_p99_us, read_wait_p50_us, read_wait_p99_us, lost}'
queue --name idle --writers 0 --readers 3000 --duration 18s --take-wait 10s >/dev/null &
takers=$!
until [[ $("$leasehold" queue stat idle "${reach[@]}" | jq .takers) == 3000 ]]; do sleep 1; done
share "3,000 takers"
wait "$takers"
