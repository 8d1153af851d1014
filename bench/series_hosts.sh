#!/bin/bash
# A script for hosts.sh: series.sh on every host, as on separate machines. Run bundle.sh first.
#
#   SHAPES='leasehold leasehold,reference memcached' bench/hosts.sh 60 none 200mbit bench/series_hosts.sh
#
# TURNS is how often each shape runs (1). Reports stay in $OUT, if that is given. With SLOW_LINKS or
# SLOW_CORES, compare the rate of the other hosts with that of a run without.

# shellcheck disable=SC2154 # hosts.sh sets the variables.
here=$(dirname "$0") reports=${OUT:-/run/reports} start=$((EPOCHSECONDS + 2)) pids=()
addresses=$(seq -s ' ' -f 198.18.0.%g "$HOSTS")
read -ra shapes <<<"${SHAPES:-leasehold leasehold,reference memcached memcached,reference}"
for host in $(seq "$HOSTS"); do
  # In a session of its own, a host gets a fair share of its core, however many processes it has.
  on "$host" setsid --wait env HOSTS="$addresses" INDEX=$((host - 1)) STATE="/run/state$host" \
    OUT="$reports/$host" "$here/series.sh" "$start" "${TURNS:-1}" "${shapes[@]}" &
  pids+=($!)
done
wait "${pids[@]}" || true
slow=$(for host in ${SLOW_LINKS:-} ${SLOW_CORES:-}; do echo "--slow=$((host - 1))"; done)
# shellcheck disable=SC2086
python3 "$here/peers/breakdown.py" $slow "$reports"/*
