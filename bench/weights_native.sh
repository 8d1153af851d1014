#!/bin/bash
# For bench/hosts.sh: `leasehold bench weights`, with one host publishing and the rest fetching.
#
#   FETCHERS=4 RELAY_RATE=0 bench/hosts.sh 16 512MiB 500mbit bench/weights_native.sh
# shellcheck disable=SC2154

read -ra options <<<"${OPTIONS:---shards 16 --shard-size 16MiB}"
start=$(($(date +%s) + 4))
pids=()
for host in $(seq "$HOSTS"); do
  role=(--publish false --fetchers "${FETCHERS:-4}")
  [[ $host == 1 ]] && role=(--fetchers 0)
  on "$host" "$leasehold" bench weights --address "198.18.0.$host:7400" --secret-file /run/secret \
    --seed 1 --start-at "$start" --machines "$HOSTS" --fill none --rate "${RELAY_RATE:-0}" \
    --piece 256MiB "${role[@]}" "${options[@]}" --json >"/run/weights$host.json" &
  pids+=($!)
done
wait "${pids[@]}"
"$leasehold" bench merge /run/weights*.json
