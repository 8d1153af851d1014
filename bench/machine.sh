#!/bin/bash
# One machine's part in a benchmark on many. Run the same command on each, after bench/bundle.sh.
# bench/series.sh runs a whole comparison with it.
#
#   bench/machine.sh start STORE                    the server, and on the first host etcd
#   bench/machine.sh relay STORE START [OPTION...]  prints a report, for `leasehold bench merge`
#   bench/machine.sh queue STORE START [OPTION...]  the same; give every machine one --seed
#   bench/machine.sh crash STORE START SECONDS      kills the server, and starts it that much later
#   bench/machine.sh stall STORE START SECONDS      lets it run for 50 ms in each 500
#   bench/machine.sh roll STORE START SECONDS       restarts it that long after the host before is ready
#   bench/machine.sh stop
#
# STORE is memcached, leasehold or another build in the bundle. START is in seconds since 1970, and
# must leave time to fill the store, unless the options have --fill none. The environment gives:
#
#   HOSTS   the cluster's machines, separated by spaces; an even number, for memcached's pairs
#   INDEX   this machine's place among them, from 0
#   MIB     each server's memory (512)
#   PORT    the first of 8 ports that it uses (7400), so that stores can run side by side
#   STATE   a folder for logs and process ids (/tmp/leasehold-machine)
#   ETCD    the URL of an etcd that runs already, if the first host is not to have one
#   EXTRA   more options for the server
#
# The relay's objects are always read on other machines than wrote them.
set -euo pipefail

[[ $# -ge 1 ]] || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
action=$1 store=${2:-}
bundle=$(cd "$(dirname "$0")/../build/bundle" && pwd)
export LD_LIBRARY_PATH=$bundle/lib
state=${STATE:-/tmp/leasehold-machine} mib=${MIB:-512} port=${PORT:-7400}
metrics_port=$((port + 1)) etcd_port=$((port + 2)) courier_port=$((port + 4))
read -ra hosts <<<"${HOSTS:-}"
read -ra extra <<<"${EXTRA:-}"
mkdir -p "$state"
ulimit -n "$(ulimit -Hn)"

address_of() { getent ahostsv4 "${hosts[$1]}" | awk 'NR == 1 { print $1 }'; }

# A list for each of HOSTS. Looking up hundreds of names takes seconds, so it is kept.
all_addresses() {
  local file
  file=$state/addresses-$(cksum <<<"$HOSTS" | cut -d ' ' -f 1)
  if [[ ! -f $file ]]; then
    for n in "${!hosts[@]}"; do address_of "$n"; done >"$file.new"
    mv "$file.new" "$file"
  fi
  cat "$file"
}

launch() {
  "$bundle/bin/$2" "${@:3}" >>"$state/$1.log" 2>&1 </dev/null &
  echo $! >"$state/$1.pid"
}

running() { [[ -f $state/$1.pid ]] && grep -qsa "$bundle/bin/" "/proc/$(<"$state/$1.pid")/cmdline"; }

start() {
  local own etcd
  own=$(address_of "$INDEX") etcd=${ETCD:-http://$(address_of 0):$etcd_port}
  all_addresses >/dev/null
  if [[ $store == memcached ]]; then # As in peers/cluster.py.
    launch server memcached --user="$(id -un)" --listen="$own:$port" --memory-limit="$mib" --threads=1 \
      --max-item-size="$((mib / 4 < 128 ? mib / 4 : 128))m" --max-reqs-per-event=1000 \
      --conn-limit=16384 --enable-largepages --disable-cas \
      --extended=hashpower=17,hash_algorithm=xxh3,no_lru_maintainer,no_lru_crawler,slab_automove=0 \
      "${extra[@]}"
    return
  fi
  if [[ $INDEX == 0 && -z ${ETCD:-} ]] && ! running etcd; then
    launch etcd etcd --data-dir "$state/etcd" --listen-client-urls "$etcd" \
      --advertise-client-urls "$etcd" --listen-peer-urls "http://127.0.0.1:$((etcd_port + 1))"
  fi
  if [[ $INDEX == 0 && $action == start ]]; then launch init "$store" init --etcd "$etcd" --timeout 60s; fi
  install --mode 600 "$bundle/secret" "$state/secret"
  launch server "$store" serve --memory "${mib}MiB" --listen "$own:$port" --host "${hosts[INDEX]}" \
    --secret-file "$state/secret" --etcd "$etcd" --metrics "$own:$metrics_port" \
    --segment none --socket-dir none "${extra[@]}"
}

relay() {
  local program=$store all address options=(--secret-file "$state/secret")
  mapfile -t all < <(all_addresses)
  if [[ $store == memcached ]]; then
    address=$(printf "%s:$port+%s:$port," "${all[@]}")
    program=leasehold options=(--store memcached --memory "$((mib * ${#hosts[@]} / 2))MiB")
  else
    address="${all[INDEX]}:$port,${all[0]}:$port,"
  fi
  if [[ $action == relay ]]; then
    options+=(--couriers "$(printf "%s:$courier_port\n" "${all[@]}" | paste -sd ,)")
  fi
  if running server; then options+=(--server-pids "$(<"$state/server.pid")"); fi
  LEASEHOLD_HOST=${hosts[INDEX]} exec "$bundle/bin/$program" bench "$action" --json \
    --address "${address%,}" "${options[@]}" --machines "${#hosts[@]}" --machine "$INDEX" \
    --start-at "$1" --loaders 2 --writers 4 --readers 6 --warmup 2s --duration 12s "${@:2}"
}

end() {
  if running "$1"; then kill "-$2" "$(<"$state/$1.pid")"; fi
  while running "$1"; do sleep 0.02; done
}

sleep_until() { sleep "$(awk "BEGIN { left = $1 - $EPOCHREALTIME; print (left > 0 ? left : 0) }")"; }

# Whether the server at an address is ready, and was started after a given time.
ready_since() {
  (exec 3<>"/dev/tcp/$1/$metrics_port" && printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3 && cat <&3) 2>/dev/null |
    awk -v since="$2" -v now="$EPOCHREALTIME" '
      /^leasehold_cluster_caught_up / { ready = $2 }
      /^leasehold_uptime_seconds / { fresh = now - $2 > since - 1 }
      END { exit !(ready && fresh) }'
}

await_ready() {
  local address
  address=$(address_of "$1")
  until ready_since "$address" "$2"; do sleep "$3"; done
}

crash() {
  sleep_until "$1"
  end server KILL
  sleep "$2"
  start
}

stall() {
  local pid
  pid=$(<"$state/server.pid")
  sleep_until "$1"
  for _ in $(seq $((2 * $2))); do
    kill -STOP "$pid" && sleep 0.45 && kill -CONT "$pid" && sleep 0.05
  done
}

# Prints when it stopped the server, and when that was ready again.
roll() {
  sleep_until "$1"
  # Asking takes time from the clients, so it asks often only when its turn is near.
  if ((INDEX >= 3)); then await_ready $((INDEX - 3)) "$1" 5; fi
  if ((INDEX >= 1)); then await_ready $((INDEX - 1)) "$1" 0.3; fi
  sleep "$2"
  local stopped=$EPOCHREALTIME
  end server TERM
  start
  await_ready "$INDEX" "$1" 0.3
  echo "$stopped $EPOCHREALTIME"
}

stop() {
  end server KILL
  end etcd KILL
  rm -rf "$state/etcd"
}

case $action in
  start | stop) "$action" ;;
  crash | stall | roll) "$action" "${@:3}" ;;
  relay | queue) relay "${@:3}" ;;
  *) echo "$0: there is no action '$action'" >&2 && exit 2 ;;
esac
