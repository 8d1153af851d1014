#!/bin/bash
# Gathers what bench/machine.sh needs into build/bundle, to be copied to machines that have the same
# system and no packages: the programs, their libraries, and a fresh secret.
#
#   bench/bundle.sh [NAME=PROGRAM...]      such as: leasehold-old=../old/build/leasehold
set -euo pipefail
bundle=$(dirname "$0")/../build/bundle

mkdir -p "$bundle"/{bin,lib}
for entry in "leasehold=$bundle/../leasehold" "etcd=$(command -v etcd)" \
  "memcached=$(command -v memcached)" "$@"; do
  install --strip "${entry#*=}" "$bundle/bin/${entry%%=*}"
  # The C library has to match the machine's loader.
  ldd "${entry#*=}" | awk '$2 == "=>" && $1 !~ /^lib[cm]\.so/ { print $3 }' |
    xargs --no-run-if-empty install --target-directory "$bundle/lib"
done
[[ -f $bundle/secret ]] || (umask 077 && head -c 32 /dev/urandom | base64 >"$bundle/secret")
