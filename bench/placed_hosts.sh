#!/bin/bash
# A script for hosts.sh: every host relays by reference at 70% of the closed loop's rate, while the
# last host's node fails. It prints each host's slowest put, in ms.
#
#   FAULT=pause bench/hosts.sh 6 256MiB 10gbit bench/placed_hosts.sh
#
# FAULT is none, kill, pause or silence. RATE is the puts a second of each host, if that is known.
# PROGRAM is the build whose clients run.

# shellcheck disable=SC2154 # hosts.sh sets the variables.
couriers=$(seq -s , -f 198.18.0.%g:7404 "$HOSTS")

# relay START OPTION...: leaves a report for each host.
relay() {
  local pids=()
  for host in $(seq "$HOSTS"); do
    on "$host" "${PROGRAM:-$leasehold}" bench relay --json "${cluster[@]}" --by-reference true \
      --couriers "$couriers" --machines "$HOSTS" --machine $((host - 1)) --fill none \
      --writers 4 --readers 3 --start-at "$@" >"/run/report$host" &
    pids+=($!)
  done
  wait "${pids[@]}" || true
}

figures() { jq -r "[.rows[0].figures.$1][0] // 0 | $2 | round" /run/report*; }

strike() {
  case ${FAULT:-pause} in
    kill) kill -KILL "${node_pids[HOSTS]}" ;;
    pause) kill -STOP "${node_pids[HOSTS]}" && sleep 3 && kill -CONT "${node_pids[HOSTS]}" ;;
    silence) ip link set "port$HOSTS" nomaster && sleep 3 && ip link set "port$HOSTS" master bridge0 ;;
  esac
}

if [[ -z ${RATE:-} ]]; then
  relay $((EPOCHSECONDS + 3)) --duration 4s
  RATE=$(figures puts_per_second '. * 0.7' | sort -n | sed -n "$((HOSTS / 2))p")
fi
(sleep 7 && strike) &
relay $((EPOCHSECONDS + 3)) --duration 8s --rate "$RATE"
echo "${FAULT:-pause} at $RATE a second"
echo "slowest put: $(figures put_wait_max_us '. / 1000' | xargs)"
echo "put p99: $(figures put_wait_p99_us '. / 1000' | xargs)"
echo "failed: $(figures failed . | xargs); wrong: $(figures wrong . | xargs)"
