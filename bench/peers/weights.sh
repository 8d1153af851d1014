#!/bin/bash
# Times a model from one host to a reader on each other, by Leasehold and by Mooncake Store. It needs
# root, and install.sh.
#
#   bench/peers/weights.sh HOSTS MBIT MODEL_MIB      such as: 16 500 256
#
# Mooncake listens on every address, so all runs in a namespace that has only loopback. A host is a
# user there, with an address of its own, and what it sends is limited. What it receives is not.
set -euo pipefail

if [[ $$ != 1 ]]; then
  [[ $# == 3 ]] || { echo "usage: $0 HOSTS MBIT MODEL_MIB" >&2 && exit 2; }
  exec unshare --net --pid --kill-child --mount-proc "$0" "$@"
fi
hosts=$1 mbit=$2 mib=$3
cd "$(dirname "$0")/../.."
PATH=$PATH:/usr/sbin

mount -t tmpfs hosts /run
ip link set lo up
echo reno >/proc/sys/net/ipv4/tcp_congestion_control # As Leasehold picks on loopback.
ip rule add priority 9 table local
ip rule delete priority 0
tc qdisc add dev lo root handle 1: htb
for host in $(seq "$hosts"); do
  ip route add local 127.0.1.0/24 dev lo src "127.0.1.$host" table $((1000 + host))
  ip rule add priority 1 uidrange $((60000 + host))-$((60000 + host)) table $((1000 + host))
  tc class add dev lo parent 1: classid "1:$host" htb rate "${mbit}mbit" burst 1mb cburst 1mb quantum 65536
  tc qdisc add dev lo parent "1:$host" bfifo limit $((mbit * 2500 + 2 ** 20)) # As in hosts.sh.
  tc filter add dev lo parent 1: priority 1 u32 match ip src "127.0.1.$host" flowid "1:$host"
  cat /proc/sys/kernel/random/uuid >"/run/boot$host"
done

# With one boot id, Leasehold's clients would go round the links by shared memory.
on() {
  # shellcheck disable=SC2016
  LEASEHOLD_HOST=host$1 unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' \
    "/run/boot$1" setpriv --reuid $((60000 + $1)) "${@:2}"
}

sent() { tc -s class show dev lo | awk '/Sent/ { sum += $2 } END { printf "%.0f\n", sum }'; }

# Runs a function for every host, with a common start, and says how many models crossed the links.
round() {
  local start=$(($(date +%s) + 6)) before pids=()
  before=$(sent)
  for host in $(seq "$hosts"); do
    "$1" "$host" "$start" "${@:2}" >"/run/report$host" &
    pids+=($!)
  done
  wait "${pids[@]}"
  cat /run/report* | jq -sc --arg run "$*" --argjson sent $(($(sent) - before)) "(map(.seconds) | max) as \$s |
    {\$run, seconds: \$s, passes: (\$s * $mbit * 1e6 / 8 / $mib / 1048576),
     models_sent: (\$sent / $mib / 1048576), bad: map(.bad) | add}"
}

leasehold() {
  local role=(--publish false --fetchers 1)
  [[ $1 == 1 ]] && role=(--fetchers 0)
  on "$1" build/leasehold bench weights --address "127.0.1.$1:7400" --seed "$2" --start-at "$2" \
    --machines "$hosts" --fill none --rate 0 --shards 1 --shard-size "${mib}MiB" --piece "${mib}MiB" \
    --duration 15s "${role[@]}" --json |
    jq '.rows[0].figures | {seconds: .slowest_reader_seconds, bad: (.wrong + .failed + .lost)}'
}

mooncake() { on "$1" build/peers/venv/bin/python bench/peers/mooncake_weights.py "$1" "$2" "$mib" "${@:3}"; }

etcd --data-dir /run/etcd 2>/run/etcd.log &
build/leasehold init --etcd http://127.0.0.1:2379 --timeout 60s >/dev/null
for host in $(seq "$hosts"); do
  on "$host" build/leasehold serve --memory $((2 * mib))MiB --listen "127.0.1.$host:7400" \
    --etcd http://127.0.0.1:2379 --threads 2 --fetch-threads 2 --segment none --socket-dir none &>"/run/node$host" &
done
"$(find build/peers/venv/lib -name mooncake_master)" --rpc_address=127.0.0.1 \
  --rpc_port=7100 --metrics_host=127.0.0.1 --enable_metric_reporting=false \
  --default_kv_lease_ttl=30s &>/run/master &
timeout 30 sh -c "until [ \$(cat /run/node* | grep -c ^ready) = $hosts ]; do sleep 0.5; done"

for _ in $(seq "${ROUNDS:-3}"); do
  round leasehold
  for copies in 1 2; do
    for part_kib in ${PARTS:-1024}; do round mooncake "$copies" "$part_kib"; done
  done
done
