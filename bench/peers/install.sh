#!/bin/bash
# Installs the peers. memcached comes from Debian. Valkey (from conda-forge, so micromamba must be
# on PATH) and Mooncake Store (its makers' wheel) go into build/peers. With --quick it
# leaves out Mooncake, which `compare.sh cluster sustained` does not use.
set -euo pipefail
cd "$(dirname "$0")/../.."

scripts/install-packages bench/peers/packages.txt
micromamba create --quiet --yes --prefix "$PWD/build/peers/valkey" --channel conda-forge \
  valkey-server=9.1
[[ ${1:-} != --quick ]] || exit 0
/usr/bin/python3 -m venv build/peers/venv
build/peers/venv/bin/pip install --quiet mooncake-transfer-engine-non-cuda==0.3.13.post1
