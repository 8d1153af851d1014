#!/bin/bash
# A script for hosts.sh: the closed-loop `relay` rate of a cluster, with one writer and two readers
# for each node. The clients sit on the bridge, so only the nodes' links are limited.
#
#   bench/hosts.sh 60 512MiB 300mbit bench/scale_out.sh
#
# Divide `relayed_per_second` by the number of hosts.

# shellcheck disable=SC2154 # hosts.sh sets the variables.
"$leasehold" bench relay "${cluster[@]}" --memory "$memory" --transport tcp \
  --writers "$HOSTS" --readers $((HOSTS * 2)) --warmup 10s --duration 20s --json
