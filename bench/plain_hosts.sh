#!/bin/bash
# For bench/hosts.sh: runs bench/python/plain_links.py on every host. Puts are timed alone, and
# beside each of the BULK patterns, which are separated by commas and may have options.
#
#   BULK='chain,mesh,chain --pace 0.8' bench/hosts.sh 16 64MiB 500mbit bench/plain_hosts.sh
#
# PUTS has options for the puts. The bulk must outlast them, which take 2 s.
# shellcheck disable=SC2154

mbit=$(numfmt --from=si --to-unit=1M "$(tr kmg KMG <<<"${link_rate%bit}")")
read -ra addresses <<<"$(seq -s ' ' -f 198.18.0.%g "$HOSTS")"
IFS=, read -ra patterns <<<"${BULK:-chain,mesh}"

# Prints the worst host's figures, and the median host's.
on_every_host() {
  for host in $(seq "$HOSTS"); do
    # shellcheck disable=SC2086
    on "$host" "$(dirname "$0")/../.venv/bin/python" "$(dirname "$0")/python/plain_links.py" $1 \
      --addresses "${addresses[@]}" --host $((host - 1)) --link-mbit "$mbit" "${@:2}" &
  done | jq -sc 'map(to_entries[]) | group_by(.key) | map({
    (.[0].key): (map(.value) | sort | {median: .[length / 2 | floor], worst: .[-1]})}) | add'
}

for bulk in "" "${patterns[@]}"; do
  start=$(($(date +%s) + 2))
  echo "${bulk:-alone} $(
    [[ ! $bulk ]] || on_every_host "$bulk" --start-at "$start" --seconds "${BULK_SECONDS:-6}" &
    on_every_host "puts ${PUTS:-}" --start-at "$start.5" --seconds 2 --port 7501
    wait
  )" | xargs
done
