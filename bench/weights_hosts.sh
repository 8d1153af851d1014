#!/bin/bash
# For bench/hosts.sh: runs bench/python/weights_broadcast.py, or else PROGRAM, on every host.
#
#   OPTIONS='--tensors 2' bench/hosts.sh 16 512MiB 500mbit bench/weights_hosts.sh
#
# FAULT=kill or FAULT=slow strikes the last host, FAULT_AFTER seconds into the last of ROUNDS.
# shellcheck disable=SC2154

read -ra options <<<"${OPTIONS:-}"
rounds=${ROUNDS:-3}
program=${PROGRAM:-$(dirname "$0")/python/weights_broadcast.py}
mbit=$(numfmt --from=si --to-unit=1M "$(tr kmg KMG <<<"${link_rate%bit}")")
[[ ${FAULT:-} ]] && options+=(--ignore-host $((HOSTS - 1)))
pids=()
for host in $(seq "$HOSTS"); do
  GLOO_SOCKET_IFNAME=eth0 OMP_NUM_THREADS=1 nsenter --net="/run/net$host" --uts="/run/uts$host" \
    setsid "$(dirname "$0")/../.venv/bin/python" "$program" \
    --addresses "198.18.0.$host:7400" --secret-file /run/secret --hosts "$HOSTS" \
    --host $((host - 1)) --link-mbit "$mbit" --rounds "$rounds" "${options[@]}" \
    2>"/run/weights$host.log" &
  pids[host]=$!
done

if [[ ${FAULT:-} ]]; then
  until grep -qs "begin $((rounds - 1))" /run/weights1.log; do sleep 0.02; done
  sleep "${FAULT_AFTER:-2}"
  if [[ $FAULT == kill ]]; then
    ip link set "port$HOSTS" down
    disown "${node_pids[HOSTS]}" "${pids[HOSTS]}"
    kill -KILL -- "${node_pids[HOSTS]}" "-${pids[HOSTS]}"
  else
    tenth=(root tbf rate "$((mbit * 100))kbit" burst 100kb latency 20ms)
    tc qdisc change dev "port$HOSTS" "${tenth[@]}"
    on "$HOSTS" tc qdisc change dev eth0 "${tenth[@]}"
  fi
fi
# If a process fails, the first host would wait for it.
mapfile -t logs < <(seq -f /run/weights%g.log $((HOSTS - 1)))
while kill -0 "${pids[1]}" 2>/dev/null && ! grep -qs Traceback "${logs[@]}"; do
  sleep 0.2
done
grep -hv '^begin' /run/weights*.log >&2 || true
