#!/bin/bash
# A script for hosts.sh: keyed `relay`, with each object read once, and then `queue`. Each host has
# two writers and four readers, so its link carries their bytes as well as its node's.
#
#   bench/hosts.sh 60 256MiB 100mbit bench/queue_hosts.sh
#
# $SECONDS_MEASURED is the length of each run.

# shellcheck disable=SC2154 # hosts.sh sets the variables.
on_every_host() {
  local start=$(($(date +%s) + 4 + HOSTS / 10)) before pids=()
  before=$(bytes_between_hosts)
  for host in $(seq "$HOSTS"); do
    on "$host" "$leasehold" bench "$@" --address "198.18.0.$host:7400" --secret-file /run/secret \
      --memory "$memory" --fill none --machines "$HOSTS" --seed 1 --start-at "$start" \
      --writers 2 --readers 4 --warmup 3s --duration "${SECONDS_MEASURED:-10}s" --json \
      >"/run/report$host.json" &
    pids+=($!)
  done
  wait "${pids[@]}"
  "$leasehold" bench merge --json /run/report*.json | jq -c --arg run "$*" \
    --argjson sent $(($(bytes_between_hosts) - before)) '.rows[0].figures | {$run, relayed_per_second,
      crossings: ($sent / (.objects_put * .put_bytes / .puts)), put_wait_p99_us, read_wait_p99_us,
      wrong, failed, lost, objects_put, objects_done}'
}

on_every_host relay --most-reads 1
on_every_host queue
"$leasehold" queue stat bench/rollouts "${cluster[@]}" | jq -c
on_every_host relay --most-reads 1 --group 64
