#!/bin/bash
# Usage: build-wheel.sh FOLDER
# Builds a wheel that carries its shared libraries and their licences, with the tools in the active
# environment or .venv.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
PATH=${VIRTUAL_ENV:-$root/.venv}/bin:$PATH
folder=${1:?which folder is the wheel for?}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

pip wheel --quiet --no-deps --no-build-isolation --wheel-dir "$work/plain" "$root"
auditwheel repair --wheel-dir "$work/repaired" "$work"/plain/*.whl
wheel unpack --dest "$work/unpacked" "$work"/repaired/*.whl
python "$root/tests/packaging/add_notices.py" "$work"/unpacked/*
# auditwheel's launcher looks only in site-packages, so it fails after --target or --user.
launcher=("$work"/unpacked/*/*.data/scripts/leasehold)
cat <(echo '#!python') "$root/tests/packaging/launcher.py" >"${launcher[0]}"
mkdir -p "$folder"
wheel pack --dest-dir "$folder" "$work"/unpacked/*
