#!/bin/bash
# Sources SCRIPT in a network namespace that is joined to one other by a veth pair, and to nothing
# else. The script has `serve near|far ADDRESS OPTION...`, `cap RATE|none`, $run and $NODE_PID.
#
#   NODE=PROGRAM bench/streams/link.sh SCRIPT
set -euo pipefail
[[ $$ == 1 ]] || exec unshare --net --pid --kill-child --mount-proc "$0" "$@"

run=$(mktemp -d)
trap 'umount "$run/far"; rm -r "$run"' EXIT
touch "$run/far"
unshare --net="$run/far" true
far() { nsenter --net="$run/far" "$@"; }
ip link set lo up
ip link add name near0 up type veth peer name far0 netns "$run/far"
ip address add 10.77.0.1/24 dev near0
printf '%s\n' "link set lo up" "link set far0 up" "address add 10.77.0.2/24 dev far0" | far ip -batch -
export LH_TRIALS=$run/trials
truncate -s 128K "$LH_TRIALS"

serve() {
  local entry=() host=$1
  if [[ $1 == near ]]; then host=$(hostname); else entry=(nsenter --net="$run/far"); fi
  "${entry[@]}" "$NODE" serve --memory 6GiB --listen "$2" --host "$host" --allow-unauthenticated \
    --log-level error "${@:3}" >"$run/$2" &
  export NODE_PID=$!
}

cap() {
  echo "#### cap $1"
  far tc qdisc del dev far0 root 2>/dev/null || true
  [[ $1 == none ]] || far tc qdisc add dev far0 root tbf rate "$1" burst 1mb latency 20ms
}

# shellcheck source=/dev/null
source "$1"
