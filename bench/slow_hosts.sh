#!/bin/bash
# A script for hosts.sh: every host relays, and some become slow part of the way through. It prints
# the median of the other hosts' waits in each second, and what the cluster did about it.
#
#   LOAD='--rate 100' LINK=16mbit bench/hosts.sh 12 128MiB 100mbit bench/slow_hosts.sh
#
#   LOAD     options of each host's `bench relay`. With no --rate the loop is closed
#   SLOWED   the hosts that become slow (the last). Empty for none
#   LINK     the rate that their links then have, each way
#   RUNS     or else the percentage of each 10 ms for which their nodes run
#   AT, FOR  the second at which that begins (4), and for how many it lasts (to the end)
#   LENGTH   of the run, in seconds (14)

# shellcheck disable=SC2154 # hosts.sh sets the variables.
slowed=${SLOWED-$HOSTS} length=${LENGTH:-14} at=${AT:-4}
start=$((EPOCHSECONDS + 3 + HOSTS / 10)) pids=()
lasts=${FOR:-$((length - at))}

set_links() {
  for host in $slowed; do
    tc qdisc change dev "port$host" root tbf rate "$1" burst 64kb latency 50ms
    on "$host" tc qdisc change dev eth0 root tbf rate "$1" burst 64kb latency 50ms
  done
}

starve() {
  local nodes=()
  for host in $slowed; do nodes+=("${node_pids[host]}"); done
  python3 - "$RUNS" "$lasts" "${nodes[@]}" <<'END'
import os, signal, sys, time
share, end = int(sys.argv[1]) / 100, time.monotonic() + int(sys.argv[2])
while time.monotonic() < end:
    for how, part in (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share):
        for node in sys.argv[3:]:
            os.kill(int(node), how)
        time.sleep(0.01 * part)
END
}

slow_down() {
  sleep $((start + at - EPOCHSECONDS))
  echo "Slow from $(date +%T.%3N)"
  if [[ ${RUNS:-} ]]; then starve; else set_links "$LINK" && sleep "$lasts" && set_links "$link_rate"; fi
}

for host in $(seq "$HOSTS"); do
  # shellcheck disable=SC2086
  on "$host" "$leasehold" bench relay --address "198.18.0.$host:7400" --secret-file /run/secret \
    --memory "$memory" --fill none --machines "$HOSTS" --machine $((host - 1)) --seed 1 \
    --start-at "$start" --writers "${WRITERS:-4}" --readers 4 --warmup 0s --duration "${length}s" --timeline true \
    --json ${LOAD:-} >"/run/report$host.json" 2>"/run/report$host.log" &
  pids+=($!)
done
if [[ $slowed ]]; then slow_down & fi
wait "${pids[@]}" || true

others=()
for host in $(seq "$HOSTS"); do is_among "$host" "$slowed" || others+=("/run/report$host.json"); done
jq -cs '[.[].rows[0].figures] | {
  puts_per_second: (map(.puts_per_second) | add / length | round),
  put_p99_ms_each_second: (map(.put_wait_p99_us_each_second) | transpose | map(sort | .[length / 2 | floor] // 0 | . / 1000 | round)),
  read_p99_ms_each_second: (map(.read_wait_p99_us_each_second) | transpose | map(sort | .[length / 2 | floor] // 0 | . / 1000 | round)),
  wrong: (map(.wrong) | add), failed: (map(.failed) | add), lost: (map(.lost) | add)}' "${others[@]}"
grep -h 'epoch [0-9]*: node' /run/node1.log || true
"$leasehold" stat "${cluster[@]}" | grep -i slow || true
