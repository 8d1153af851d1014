#!/bin/bash
# Runs a command, and samples it with perf once the relay's writers have started. It prints shares of
# the command's CPU time: by thread, by what the kernel was doing, and by function.
#
#   bench/profile.sh bench/peers/compare.sh cluster --only leasehold --keys reference
#
# The kernel's share needs root. WARMUP (1) and SAMPLED (3) are in seconds.
set -euo pipefail
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT
mkfifo "$folder/control"
exec 3<>"$folder/control"

perf record --quiet --event cpu-clock --freq 499 --call-graph fp --delay -1 --control fd:3 \
  --output "$folder/data" -- "$@" &
perf=$!
until pgrep --exact writer >/dev/null; do kill -0 $perf && sleep 0.2; done
sleep "${WARMUP:-1}" && echo enable >&3
sleep "${SAMPLED:-3}" && echo disable >&3
wait $perf

report() {
  perf report --input "$folder/data" --stdio --quiet --call-graph none "$@" \
    2>/dev/null | sed -E '/^ *$/d; s/leasehold:://g; s/\(anonymous namespace\):://g; s/ +/ /g; s/ - -.*//; s/ $//' |
    cut -c -90
}
echo "By thread" && report --no-children --sort comm,dso --percent-limit 0.4
echo "In the kernel, with what each calls"
report --children --sort symbol --percent-limit 0.4 | grep -E \
  ' (__x64_sys_\w+|tcp_sendmsg|tcp_recvmsg|net_rx_action|try_to_wake_up|schedule|asm_exc_page_fault) *$'
echo "By function" && report --no-children --sort comm,symbol --percent-limit 0.25
