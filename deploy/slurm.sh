#!/bin/bash
# Runs a command beside a cluster that lasts as long as the job, with a node on each machine:
#
#   sbatch --nodes 60 deploy/slurm.sh 400GiB srun --overlap python train.py
#
# leasehold, etcd and openssl must be on PATH, and the working directory on a shared file system.
# The command gets LEASEHOLD_ADDRESS and LEASEHOLD_SECRET_FILE.
#SBATCH --exclusive
#SBATCH --mem=0
set -euo pipefail
memory=${1:?the memory of each node, such as 400GiB}
shift
: "${1:?the command to run}"
port=${CACHE_PORT:-7400} # The next one is etcd's.

mapfile -t machines < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
here=$SLURMD_NODENAME
work=$(mktemp -d "$PWD/leasehold-$SLURM_JOB_ID-XXXXXX")
etcd_data=$(mktemp -d)
services=()
touch "$work/nodes.log"
stop() {
  kill "${services[@]}" 2>/dev/null || true
  wait
  rm -rf "$etcd_data" "$work/secret" "$work/key"
}
trap stop EXIT

# Other users share the network, so etcd admits only this job's certificate.
openssl rand -hex 32 >"$work/secret"
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 366 \
  -subj /CN=leasehold -addext "subjectAltName=DNS:$here" \
  -keyout "$work/key" -out "$work/cert" 2>"$work/etcd.log"
peer=unix://peer:0 # A socket in its folder, since it has no peers.
url=https://$here:$((port + 1))
env -C "$etcd_data" etcd --name job --auto-compaction-retention 1h \
  --listen-client-urls "https://0.0.0.0:$((port + 1))" --advertise-client-urls "$url" \
  --listen-peer-urls "$peer" --initial-advertise-peer-urls "$peer" \
  --initial-cluster "job=$peer" --cert-file "$work/cert" --key-file "$work/key" \
  --trusted-ca-file "$work/cert" --client-cert-auth 2>>"$work/etcd.log" &
services+=($!)

export LEASEHOLD_SECRET_FILE=$work/secret
each=(srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none
  --ntasks="${#machines[@]}" --ntasks-per-node=1 --cpus-per-task="$SLURM_CPUS_ON_NODE")
"${each[@]}" leasehold agent >"$work/agents.log" 2>&1 &
services+=($!)
# A node may take minutes to start, and says nothing if it is killed. So each has a heartbeat.
# shellcheck disable=SC2016 # Each machine puts in its own name.
node='(while kill -0 $$ && [[ ! -e $started ]]; do
    echo "starting $SLURMD_NODENAME"
    sleep 1
  done 2>/dev/null &)
  exec leasehold serve --advertise "$SLURMD_NODENAME:$0" "$@"'
started=$work/started "${each[@]}" bash -c "$node" "$port" \
  --listen "0.0.0.0:$port" --memory "$memory" --socket-dir none \
  --copies $((${#machines[@]} > 1 ? 2 : 1)) --etcd "$url" --etcd-ca-file "$work/cert" \
  --etcd-cert-file "$work/cert" --etcd-key-file "$work/key" >"$work/nodes.log" 2>&1 &
services+=($!)

# Whether a node has had no heartbeat while the others had about 20 each.
one_has_died() {
  local beats=$((20 * ${#machines[@]})) recent
  recent=$(grep '^starting ' "$work/nodes.log" | tail -n "$beats")
  (($(wc -l <<<"$recent") == beats && $(sort -u <<<"$recent" | wc -l) < ${#machines[@]}))
}

until (($(grep -c '^ready ' "$work/nodes.log") == ${#machines[@]})); do
  if grep '^leasehold: ' "$work/nodes.log" >&2 || (($(jobs -pr | wc -l) < 3)) || one_has_died; then
    echo "The cluster did not start. Its logs are in $work." >&2
    exit 1
  fi
  sleep 0.2
done
touch "$work/started"

addresses=$(printf "%s:$port," "${machines[@]}")
LEASEHOLD_ADDRESS=${addresses%,} "$@"
