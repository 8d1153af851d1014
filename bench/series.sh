#!/bin/bash
# One machine's part in a whole comparison on many: it starts the stores, fills them, runs the shapes
# in turn, and stops the stores. Run the same command on each, with machine.sh's environment.
#
#   bench/series.sh START TURNS SHAPE...      such as: "$START" 3 leasehold,reference memcached
#   python3 bench/peers/breakdown.py FOLDER...      then, with every machine's $OUT, for the tables
#
# START is in seconds since 1970, when the stores start. A SHAPE is a store, as in machine.sh, and
# any of these, separated by commas:
#
#   reference       put by reference; memcached is placed alike. Otherwise keys are named and hashed
#   single          the same with one copy: copies=1, or only the memcached of the writer's host
#   reads           with reads=
#   large           rollouts of about 4 MiB, in batches of 4. These need a series of their own, since
#                   memcached keeps its memory for the sizes that filled it
#   slot=SECONDS    for a run that is longer than the others, such as one with faults
#   --NAME=VALUE    an option of `leasehold bench relay`, such as --rate=300
#
# The clock alone keeps the machines in step, and a run that overruns its slot is ended. So a sick
# machine costs its own reports, and no other's. The environment may also give:
#
#   OUT       the folder for reports (build/series)
#   OPTIONS   more options for every run
#   FORM      seconds for the stores to start (30)
#   FILL      seconds for each store to be filled (40)
#   SLOT      seconds for each run (40), of which the first LEAD (10) are for its clients to connect
set -euo pipefail

[[ $# -ge 3 ]] || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
here=$(dirname "$0")
next=$1 turns=$2 shapes=("${@:3}")
out=${OUT:-$here/../build/series} lead=${LEAD:-10}
read -ra common <<<"--warmup 2s --duration 8s ${OPTIONS:-}"
mapfile -t stores < <(printf '%s\n' "${shapes[@]%%,*}" | awk '!seen[$0]++')

options_of() {
  local word words
  IFS=, read -ra words <<<"$1"
  for word in "${words[@]:1}"; do
    case $word in
      reference) echo --by-reference=true ;;
      single) printf '%s\n' --by-reference=true --one-copy=true ;;
      reads) echo --reads=true ;;
      large) printf '%s\n' '--sizes=100% lognormal 4MiB 0.8' --max-size=64MiB --batch=4 --writers=2 --readers=3 ;;
      slot=*) ;;
      --*=*) echo "$word" ;;
      *) echo "$0: a shape cannot have '$word'" >&2 && exit 2 ;;
    esac
  done
}

# machine SECONDS ACTION STORE...: each store has its own ports and state.
machine() {
  local n=0
  while [[ ${stores[n]} != "$3" ]]; do ((++n)); done
  STATE=${STATE:-/tmp/leasehold-machine}/$3 PORT=$((7400 + 10 * n)) \
    timeout --foreground "$1" "$here/machine.sh" "${@:2}"
}

await_slot() { while ((EPOCHSECONDS < next)); do sleep 0.2; done; }

# in_slot SECONDS ACTION STORE...: from the end of the last slot, unless this one has passed too.
in_slot() {
  await_slot
  ((next += $1))
  ((EPOCHSECONDS < next)) && machine $((next - EPOCHSECONDS)) "${@:2}" && return
  echo "$0: machine $INDEX: $2 on $3 failed or overran" >&2
}

stop() { for store in "${stores[@]}"; do machine 30 stop "$store"; done; }

[[ ${shapes[0]} == *,large* ]] && large=,large || large=
mapfile -t sizes < <(options_of "fill$large")
for shape in "${shapes[@]}"; do
  options_of "$shape" >/dev/null
  [[ $shape == *,large* ]] && kind=,large || kind=
  [[ $kind == "$large" ]] || { echo "$0: all shapes or none must be large" >&2 && exit 2; }
done
mkdir -p "$out"
trap stop EXIT
await_slot
for store in "${stores[@]}"; do machine 30 start "$store"; done
((next += ${FORM:-30}))
for store in "${stores[@]}"; do
  in_slot "${FILL:-40}" relay "$store" 0 --couriers "" --rate 1 --warmup 0s --duration 1ms \
    "${sizes[@]}" >/dev/null
done
for turn in $(seq "$turns"); do
  for shape in "${shapes[@]}"; do
    mapfile -t options < <(options_of "$shape")
    [[ $shape =~ ,slot=([0-9]+) ]] && slot=${BASH_REMATCH[1]} || slot=${SLOT:-40}
    in_slot "$slot" relay "${shape%%,*}" $((next + lead)) --fill none "${common[@]}" \
      "${options[@]}" >"$out/$turn-$shape.json"
  done
done
await_slot # Other machines may still be reading from this one.
