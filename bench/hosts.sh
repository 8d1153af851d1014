#!/bin/bash
# Runs a script against a cluster whose hosts are namespaces of this machine. Each host has a node,
# a name and a link to one bridge. Nothing reaches the machine's network or outlives the script.
#
#   bench/hosts.sh HOSTS MEMORY LINK_RATE SCRIPT      such as: 6 2GiB 10gbit ./weights.sh
#
# The script is sourced. It has $HOSTS, $leasehold, $cluster (the options that reach the nodes),
# ${node_pids[N]}, `on N COMMAND...` and `bytes_between_hosts`. Hosts count from 1. A MEMORY of
# `none` leaves it to the script to start servers. The environment may make hosts uneven:
#
#   SLOW_LINKS   the hosts whose links have half the rate, separated by spaces
#   CORE_SHARE   pins that many hosts to each core, for what they run through `on`
#   SLOW_CORES   the hosts that are pinned twice as many to a core; give enough to fill one
set -euo pipefail

if [[ $$ != 1 ]]; then
  [[ $# == 4 ]] || { echo "usage: $0 HOSTS MEMORY LINK_RATE SCRIPT" >&2 && exit 2; }
  exec unshare --map-root-user --net --pid --kill-child --mount-proc "$0" "$@"
fi

HOSTS=$1 memory=$2 link_rate=$3 script=$4
leasehold=$(dirname "$0")/../build/leasehold
PATH=$PATH:/usr/sbin
etcd_url=http://198.18.0.254:2379 # This range is reserved for tests of networks.
cluster=(--address 198.18.0.1:7400 --secret-file /run/secret)
node_pids=()
core_of=()

on() {
  local pin=()
  if [[ ${core_of[$1]:-} ]]; then pin=(taskset --cpu-list "${core_of[$1]}"); fi
  "${pin[@]}" nsenter --net="/run/net$1" --uts="/run/uts$1" "${@:2}"
}

is_among() { [[ " $2 " == *" $1 "* ]]; }

# Slow hosts take cores from the last one down.
pin_hosts() {
  local cores fast=0 slow=0
  read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
  for host in $(seq "$HOSTS"); do
    if is_among "$host" "${SLOW_CORES:-}"; then
      core_of[host]=${cores[-1 - slow++ / (2 * CORE_SHARE)]}
    else
      core_of[host]=${cores[fast++ / CORE_SHARE]:-}
    fi
  done
  if (((fast + CORE_SHARE - 1) / CORE_SHARE + (slow + 2 * CORE_SHARE - 1) / (2 * CORE_SHARE) > ${#cores[@]})); then
    echo "$0: ${#cores[@]} cores are too few for CORE_SHARE=$CORE_SHARE" >&2 && exit 2
  fi
}

bytes_between_hosts() { awk '/^ *port/ { sum += $10 } END { printf "%.0f\n", sum }' /proc/net/dev; }

# The kernel's table of learnt neighbours is too small for 60 hosts, so they are fixed.
add_host() {
  local rate=$link_rate
  if is_among "$1" "${SLOW_LINKS:-}"; then
    rate=$(($(numfmt --from=si "$(tr kmg KMG <<<"${rate%bit}")") / 2))bit
  fi
  touch "/run/net$1" "/run/uts$1"
  unshare --net="/run/net$1" --uts="/run/uts$1" hostname "host$1"
  ip link add "port$1" up master bridge0 type veth peer eth0 address "2:0:0:0:0:$1" netns "/run/net$1"
  tc qdisc add dev "port$1" root tbf rate "$rate" burst 1mb latency 20ms
  on "$1" tc qdisc add dev eth0 root tbf rate "$rate" burst 1mb latency 20ms
  {
    printf '%s\n' "link set lo up" "link set eth0 up" "address add 198.18.0.$1/24 dev eth0"
    for peer in $(seq "$HOSTS"); do
      echo "neighbour add 198.18.0.$peer lladdr 2:0:0:0:0:$peer dev eth0"
    done
  } | on "$1" ip -batch -
}

start_cluster() {
  etcd --data-dir /run/etcd --listen-client-urls $etcd_url --advertise-client-urls $etcd_url \
    2>/run/etcd.log &
  "$leasehold" init --etcd $etcd_url --timeout 60s >/dev/null
  # The hosts share /dev/shm, so a socket there would let clients go round the links.
  for host in $(seq "$HOSTS"); do
    nsenter --net="/run/net$host" --uts="/run/uts$host" "$leasehold" serve --memory "$memory" \
      --listen "198.18.0.$host:7400" --secret-file /run/secret --etcd $etcd_url \
      --threads 2 --fetch-threads 2 --segment none --socket-dir none \
      >"/run/node$host.out" 2>"/run/node$host.log" &
    node_pids[host]=$!
  done
  for _ in $(seq 60); do
    [[ $(cat /run/node*.out | wc -l) == "$HOSTS" ]] && break
    sleep 0.5
  done
  "$leasehold" stat "${cluster[@]}" >/dev/null
}

mount -t tmpfs hosts /run
(umask 077 && head -c 32 /dev/urandom | base64 >/run/secret)
ip link set lo up
ip link add bridge0 up address 2:0:0:0:1:0 type bridge
ip address add 198.18.0.254/24 dev bridge0
for host in $(seq "$HOSTS"); do add_host "$host"; done
if [[ ${CORE_SHARE:-} ]]; then pin_hosts; fi
if [[ $memory != none ]]; then start_cluster; fi

: "${node_pids[@]}" # For the script.
# shellcheck source=/dev/null
source "$script"
