#!/bin/bash
# Usage: build-wheel.sh FOLDER
# Builds a wheel that carries its shared libraries, with the tools in the active environment or .venv.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
PATH=${VIRTUAL_ENV:-$root/.venv}/bin:$PATH
plain=$(mktemp -d)
trap 'rm -rf "$plain"' EXIT

pip wheel --quiet --no-deps --no-build-isolation --wheel-dir "$plain" "$root"
auditwheel repair --wheel-dir "${1:?which folder is the wheel for?}" "$plain"/*.whl
