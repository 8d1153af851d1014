#!/bin/bash
# Runs a command beside a cluster that lasts as long as the job, with a node on each machine:
#
#   sbatch --nodes 60 deploy/slurm.sh 400GiB srun --overlap --no-kill python train.py
#
# leasehold, etcd and openssl must be on PATH, and the working directory on a shared file system.
# The command gets LEASEHOLD_ADDRESS and LEASEHOLD_SECRET_FILE.
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
set -euo pipefail
memory=${1:?the memory of each node, such as 400GiB}
shift
: "${1:?the command to run}"
port=${CACHE_PORT:-7400} # The next one is etcd's.
# For how many seconds a machine may begin after the first, as behind a slow Prolog.
start_wait=${CACHE_START_WAIT:-300}

mapfile -t machines < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
here=$SLURMD_NODENAME
work=$(mktemp -d "$PWD/leasehold-$SLURM_JOB_ID-XXXXXX")
etcd_data=$(mktemp -d)
services=()
touch "$work/nodes.log" "$work/init.log"
# shellcheck disable=SC2317 # The trap calls it.
stop() {
  kill "${services[@]}" 2>/dev/null || true
  wait
  rm -rf "$etcd_data" "$work/secret" "$work/key"
}
trap stop EXIT
give_up() {
  echo "The cluster did not start. Its logs are in $work." >&2
  exit 1
}

# Other users share the network, so etcd admits only this job's certificate.
openssl rand -hex 32 >"$work/secret"
# It is valid at any date, whatever a machine's clock says. Only `openssl ca` can set both dates.
cat >"$etcd_data/ca.conf" <<END
[job]
database = issued
serial = serial
new_certs_dir = .
policy = names
copy_extensions = copy
[names]
commonName = supplied
END
touch "$etcd_data/issued"
openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=leasehold \
  -addext "subjectAltName=DNS:$here" -addext basicConstraints=critical,CA:TRUE \
  -keyout "$work/key" -out "$etcd_data/request" 2>"$work/etcd.log" || give_up
env -C "$etcd_data" openssl ca -config ca.conf -name job -batch -selfsign -notext -create_serial \
  -md sha256 -startdate 19700101000000Z -enddate 99991231235959Z \
  -in request -keyfile "$work/key" -out "$work/cert" 2>>"$work/etcd.log" || give_up
peer=unix://peer:0 # A socket in its folder, since it has no peers.
url=https://$here:$((port + 1))
env -C "$etcd_data" etcd --name job --auto-compaction-retention 1h \
  --listen-client-urls "https://0.0.0.0:$((port + 1))" --advertise-client-urls "$url" \
  --listen-peer-urls "$peer" --initial-advertise-peer-urls "$peer" \
  --initial-cluster "job=$peer" --cert-file "$work/cert" --key-file "$work/key" \
  --trusted-ca-file "$work/cert" --client-cert-auth 2>>"$work/etcd.log" &
services+=($!)
reach_etcd=(--etcd "$url" --etcd-ca-file "$work/cert" --etcd-cert-file "$work/cert"
  --etcd-key-file "$work/key")
leasehold init "${reach_etcd[@]}" --wait >"$work/init.log" 2>&1 &
init=$!
services+=("$init")

export LEASEHOLD_SECRET_FILE=$work/secret
each=(srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none
  --ntasks="${#machines[@]}" --ntasks-per-node=1 --whole --job-name=leasehold-nodes)
# A leaf switch stands for a rack. But the machines outside a rack hold half of the copies or more,
# so racks are used only if none has over half of the machines.
racks_are_even() {
  timeout "$start_wait" "${each[@]}" printenv SLURM_TOPOLOGY_ADDR | awk -v all="${#machines[@]}" '
    { sub(/\.[^.]*$/, ""); if (++size[$0] > most) most = size[$0] }
    END { exit !(NR == all && 2 * most <= all) }'
}
racks=
if [[ ${SLURM_TOPOLOGY_ADDR_PATTERN-} == *switch.node ]]; then
  racks_are_even && racks=yes || echo "Most machines share a switch, so racks are not used." >&2
fi
# A node may take minutes to start, and says nothing if it is killed. So each has a heartbeat.
# Slurm's warnings go to every step of the job, and are not meant for the nodes.
# shellcheck disable=SC2016 # Each machine puts in its own name.
node='trap "" HUP USR1 USR2
  (while kill -0 $$ && [[ ! -e $started ]]; do
    echo "starting $SLURMD_NODENAME"
    sleep 1
  done 2>/dev/null &)
  exec leasehold serve --advertise "$SLURMD_NODENAME:$0" \
    ${racks:+--rack "${SLURM_TOPOLOGY_ADDR%.*}"} "$@"'
racks=$racks started=$work/started "${each[@]}" bash -c "$node" "$port" \
  --listen "0.0.0.0:$port" --memory "$memory" --segment none --socket-dir none \
  --copies $((${#machines[@]} > 1 ? 2 : 1)) "${reach_etcd[@]}" >"$work/nodes.log" 2>&1 &
services+=($!)

# Names the machines that have died, or never begun. It tells the time by the others' heartbeats.
silent_machines() {
  awk -v machines="${machines[*]}" -v start_wait="$start_wait" '
    /^starting / { if (++beats[$2] > now) now = beats[$2]; heard[$2] = now }
    END {
      for (n = split(machines, names); n > 0; n--) {
        name = names[n]
        if (name in heard) { if (now - heard[name] > 20) print name ": its node has died" }
        else if (now > start_wait) print name ": its task has not begun; see CACHE_START_WAIT"
      }
    }' "$work/nodes.log"
}

# A node's last words, or those of srun for a task that has ended.
ended='^leasehold: | Killed| Exited with exit code| Node failure'
until (($(grep -c '^ready ' "$work/nodes.log") == ${#machines[@]})); do
  if grep -hE "$ended" "$work/nodes.log" "$work/init.log" || silent_machines | grep . ||
    (($(jobs -pr | grep -cvx "$init") < 2)); then
    give_up
  fi >&2
  sleep 0.2
done
touch "$work/started"

addresses=$(printf "%s:$port," "${machines[@]}")
LEASEHOLD_ADDRESS=${addresses%,} env --default-signal=INT,QUIT "$@" <&0 &
command=$!
# Slurm's warning of the time limit is for the command, which needs the cluster to save.
# srun itself answers some signals by killing its tasks, so they go straight to those.
program=${1##*/}
# shellcheck disable=SC2317 # The traps call it.
pass_on() {
  local steps=()
  [[ $program != srun ]] || mapfile -t steps < <(
    squeue --steps --jobs "$SLURM_JOB_ID" --noheader --format '%i %j' |
      awk '$1 ~ /\.[0-9]+$/ && $2 != "leasehold-nodes" { print $1 }'
  )
  if ((${#steps[@]})); then scancel --signal "$1" "${steps[@]}"; else kill "-$1" "$command"; fi
}
for signal in HUP INT TERM USR1 USR2; do
  # shellcheck disable=SC2064 # Each trap has its own signal.
  trap "interrupted=yes; pass_on $signal 2>/dev/null || true" $signal
done
interrupted=yes
while [[ $interrupted ]]; do
  interrupted='' code=0
  wait "$command" || code=$?
done
exit "$code"
