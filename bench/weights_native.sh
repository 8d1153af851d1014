#!/bin/bash
# For bench/hosts.sh: `leasehold bench weights`, with one host publishing and the rest fetching.
#
#   bench/hosts.sh 16 512MiB 500mbit bench/weights_native.sh
#   RELAY=1 OPTIONS='--shards 8' FETCHERS=1 bench/hosts.sh 6 8GiB 25gbit bench/weights_native.sh
#
# With RELAY, every host also relays at half of the closed loop's peak, which is measured first, or at
# RATE puts a second in all. Each of ROUNDS then has the relay alone, and beside the weights. A host has
# WRITERS, enough that a call seldom waits for its writer's last one.
# With PUBLISHER_RATE, the publisher is on a host with no node, whose link has that rate. If that is
# low, the nodes' links have room. RELAY_OPTIONS are for the relay.
# shellcheck disable=SC2154

read -ra options <<<"${OPTIONS:---shards 16 --shard-size 16MiB}"
read -ra relay_options <<<"${RELAY_OPTIONS:-}"
[[ ! ${PUBLISHER_RATE:-} ]] ||
  tc qdisc add dev bridge0 root tbf rate "$PUBLISHER_RATE" burst 1mb latency 20ms

# Prints the merged figures.
on_every_host() {
  local start=$(($(date +%s) + 3 + HOSTS / 10)) pids=() role=()
  rm -f /run/report*.json
  if [[ $1 == weights && ${PUBLISHER_RATE:-} ]]; then
    "$leasehold" bench weights "${options[@]}" "${cluster[@]}" --seed "$start" --start-at "$start" \
      --rate 0 --fetchers 0 --fill none --json >/run/report0.json &
    pids+=($!)
  fi
  for host in $(seq "$HOSTS"); do
    if [[ $1 == weights ]]; then
      role=(--seed "$start" --piece 256MiB --publish false --fetchers "${FETCHERS:-4}")
      [[ $host == 1 && ! ${PUBLISHER_RATE:-} ]] && role=(--seed "$start" --fetchers 0)
    fi
    on "$host" "$leasehold" bench "$@" "${role[@]}" --address "198.18.0.$host:7400" \
      --secret-file /run/secret --start-at "$start" --machines "$HOSTS" --fill none \
      --writers "${WRITERS:-8}" --readers 2 "${relay_options[@]}" --json >"/run/report$host.json" &
    pids+=($!)
  done
  wait "${pids[@]}"
  "$leasehold" bench merge --json /run/report*.json | jq -c '.rows[0].figures | {
    slowest_reader_seconds, publish_seconds, puts_per_second, put_wait_p50_us, put_wait_p99_us,
    wrong, failed, lost
  } | del(..|nulls)'
  "$leasehold" rm "${cluster[@]}" --prefix weights/ >/dev/null
}

rate=$((${RATE:-0} / HOSTS))
if [[ ${RELAY:-} && $rate == 0 ]]; then
  peak=$(on_every_host relay --duration 2s)
  echo "peak $peak"
  rate=$(jq ".puts_per_second / 2 / $HOSTS | round" <<<"$peak")
fi
for _ in $(seq "${ROUNDS:-3}"); do
  [[ $rate == 0 ]] || echo "alone $(on_every_host relay --rate "$rate" --duration 2s)"
  echo "weights $(on_every_host weights --rate "$rate" "${options[@]}")"
done
