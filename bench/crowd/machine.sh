#!/bin/bash
# One machine's part in the run of a crowd of light clients beside a steady relay, through faults.
# Nodes have default settings and six racks. Run the same command on each, after bench/bundle.sh.
#
#   bench/crowd/machine.sh etcd          on the machine of $ETCD only. It also founds the cluster
#   bench/crowd/machine.sh node
#   bench/crowd/machine.sh fill START    fills the nodes
#   bench/crowd/machine.sh run START     takes 6 minutes
#   bench/crowd/machine.sh stop
#   python3 bench/crowd/check.py FOLDER PROCESSES START      then, with every machine's $RESULTS
#   python3 bench/crowd/timeline.py FOLDER START
#
# START is in seconds since 1970. The clients run from then for 290 s, and the relay from 40 s to
# 200 s. The environment gives HOSTS, INDEX (from 0), ETCD (a URL) and RESULTS, and may give:
#
#   PYTHON      an interpreter that has the package (python3)
#   PROCESSES   clients on each machine (50)
#   RATE        objects that each machine relays a second (400)
#   MIB         each node's memory (1024)
#   PAUSE_AT    when the node a third of the way along is paused for 10 s (110)
#   KILL_AT     when the node half way along is killed, to start again 10 s later (150)
#   STATE       a folder for the node's log and etcd's data (/tmp/leasehold-crowd)
set -euo pipefail

[[ $# -ge 1 ]] || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
here=$(dirname "$0")
bundle=$here/../../build/bundle
state=${STATE:-/tmp/leasehold-crowd} python=${PYTHON:-python3} processes=${PROCESSES:-50}
start=${2:-}
read -ra hosts <<<"${HOSTS:?}"
mkdir -p "$state" "$RESULTS"
install -m 600 "$bundle/secret" "$state/secret"
export LEASEHOLD_SECRET_FILE=$state/secret LEASEHOLD_HOST=${hosts[INDEX]}
export LD_LIBRARY_PATH=$bundle/lib
ulimit -n "$(ulimit -Hn)"

address() { getent ahostsv4 "$1" | awk 'NR == 1 { print $1 }' | grep . || echo "$1"; }
own=$(address "$LEASEHOLD_HOST")
seeds=$own:7500,$(address "${hosts[0]}"):7500,$(address "${hosts[1]}"):7500

at() { while ((EPOCHSECONDS < start + $1)); do sleep 0.1; done; }
signal() { kill "-$1" "$(<"$state/node.pid")"; }

start_node() {
  "$bundle/bin/leasehold" serve --memory "${MIB:-1024}MiB" --listen "$own:7500" --etcd "$ETCD" \
    --host "$LEASEHOLD_HOST" --rack "r$((INDEX % 6))" >>"$state/node.log" 2>&1 </dev/null &
  echo $! >"$state/node.pid"
  disown
}

relay() {
  local host couriers=()
  for host in "${hosts[@]}"; do couriers+=("$(address "$host"):7504"); done
  timeout 185 "$bundle/bin/leasehold" bench relay --json --address "$seeds" \
    --secret-file "$state/secret" --server-pids "$(<"$state/node.pid")" \
    --couriers "$(IFS=, && echo "${couriers[*]}")" --machines ${#hosts[@]} --machine "$INDEX" \
    --loaders 2 --writers 8 --readers 12 --warmup 2s "$@"
}

run() {
  "$python" "$here/watch.py" $((start + 330)) "$state/node.pid" >"$RESULTS/watch.jsonl" &
  if ((INDEX == ${#hosts[@]} / 3)); then
    (at "${PAUSE_AT:=110}" && signal STOP && at $((PAUSE_AT + 10)) && signal CONT) &
  elif ((INDEX == ${#hosts[@]} / 2)); then
    (at "${KILL_AT:=150}" && signal KILL && at $((KILL_AT + 10)) && start_node) &
  fi
  at 0
  for ((process = 0; process < processes; ++process)); do
    "$python" "$here/client.py" "$seeds" "$INDEX" ${#hosts[@]} $process "$processes" \
      $((start + 290)) "$RESULTS" 2>>"$RESULTS/clients.err" &
  done
  at 20
  relay --start-at $((start + 40)) --fill none --duration 158s --rate "${RATE:-400}" \
    --by-reference=true --reads=true >"$RESULTS/relay.json" 2>"$RESULTS/relay.err" || true
  wait
  gzip -c "$state/node.log" >"$RESULTS/node.log.gz"
}

case $1 in
etcd)
  "$bundle/bin/etcd" --data-dir "$state/etcd" --listen-client-urls "$ETCD" \
    --advertise-client-urls "$ETCD" >"$state/etcd.log" 2>&1 </dev/null &
  echo $! >"$state/etcd.pid"
  "$bundle/bin/leasehold" init --etcd "$ETCD" --timeout 60s
  ;;
node) start_node ;;
fill) relay --start-at "$start" --duration 1s --by-reference=true >"$RESULTS/fill.json" ;;
run) run ;;
stop)
  for file in "$state"/*.pid; do
    kill "$(<"$file")" || true
    rm "$file"
  done
  ;;
*) exec "$0" ;;
esac
