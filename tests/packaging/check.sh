#!/bin/bash
# Installs Leasehold as a user would, from a wheel, also into a folder, and from a git URL (of the last commit),
# and runs the main job with each, outside the checkout.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
export CMAKE_CXX_COMPILER_LAUNCHER=ccache

install_and_run() {
  python3 -m venv "$1"
  "$1/bin/pip" install --quiet --disable-pip-version-check "$2"
  "$1/bin/python" -I "$root/tests/packaging/main_job.py"
  "$1/bin/leasehold" bench relay --duration 1s --memory 256MiB --reads true
}

# Nothing of it is in an environment, or on the PATH.
install_in_a_folder_and_run() {
  python3 -m venv --without-pip bare-env
  wheel-env/bin/pip --python bare-env install --quiet --disable-pip-version-check --target folder "$1"
  folder/bin/leasehold --version
  PYTHONPATH=folder bare-env/bin/python "$root/tests/packaging/main_job.py"
}

# The wheel may ask of the system only what every manylinux system has.
check_libraries() {
  local files
  files=$(find "$work/wheel-env" -type f -path '*/site-packages/leasehold*' \
    \( -name '_native*.so' -o -path '*.scripts/leasehold' \))
  [[ $(wc -l <<<"$files") == 2 ]]
  if xargs -n 1 ldd <<<"$files" | grep '=>' | grep -v "$work" |
    grep -Ev '^\s*lib(c|m|z|dl|rt|pthread|gcc_s|stdc\+\+)\.so'; then
    echo "the wheel needs the libraries above, and does not carry them" >&2
    return 1
  fi
}

# Each library in the wheel has the notice of the package that it came from.
check_notices() {
  local site=("$work"/wheel-env/lib/*/site-packages) library name package
  for library in "${site[0]}"/leasehold.libs/*; do
    name=$(basename "$library" | sed -E 's/-[0-9a-f]{8}\.so/.so/')
    package=$(dpkg --search "/usr/lib/*/$name" | cut -d: -f1)
    cmp "/usr/share/doc/$package/copyright" \
      "${site[0]}"/leasehold-*.dist-info/licenses/bundled/"$package.txt"
  done
  grep -q "Wenzel Jakob" "${site[0]}"/leasehold-*.dist-info/licenses/bundled/nanobind.txt
}

CCACHE_BASEDIR=$root "$root/tests/packaging/build-wheel.sh" dist
install_and_run wheel-env dist/*.whl
check_libraries
check_notices
install_in_a_folder_and_run dist/*.whl

# pip clones into TMPDIR. Relative paths there match the checkout's, so the compiler cache serves.
TMPDIR=$work CCACHE_BASEDIR=$work install_and_run git-env "git+file://$root"
echo "3 passed, 0 failed"
