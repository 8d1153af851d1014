#!/bin/bash
# each_test.sh PROGRAM FILTER PART PARTS: runs one part of the tests that match, counted from 1.
# Each has a process of its own, and so its own network namespaces.
set -euo pipefail
program=$1 filter=$2 part=$3 parts=$4
listing=$("$program" --gtest_list_tests --gtest_filter="$filter")
mapfile -t tests < <(awk '/^[^ ]/ { suite = $1 } /^  / { print suite $1 }' <<<"$listing")
((${#tests[@]})) || { echo "No test matches $filter" && exit 1; }

# Failures are printed again at the end, which is the part of a log that is shown.
failures=()
output=$(mktemp)
trap 'rm "$output"' EXIT
for ((i = part - 1; i < ${#tests[@]}; i += parts)); do
  "$program" --gtest_filter="${tests[i]}" &>"$output" ||
    failures+=("$(<"$output")" "FAILED: ${tests[i]}")
  cat "$output"
done
((${#failures[@]} == 0)) || { printf '%s\n' "${failures[@]}" && exit 1; }
