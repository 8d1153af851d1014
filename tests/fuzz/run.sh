#!/bin/sh
# run.sh SECONDS [TARGET...]: builds the fuzz targets with clang, and runs them side by side.
# Corpora, logs and any input that fails stay in build/fuzz.
set -eu
cd "$(dirname "$0")/../.."
seconds=$1
shift
targets=${*:-decoders packing recovery requests}
build=build/fuzz

# With all 4,096 partitions, most of an input's time would go into starting its node.
cmake -S . -B $build -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_CXX_FLAGS_RELEASE="-O1 -DLEASEHOLD_PARTITIONS=16 -DLEASEHOLD_SHARDS=4" \
  -DLEASEHOLD_SANITIZE=fuzzer-no-link,address,undefined
for target in $targets; do cmake --build $build --target "fuzz_$target"; done

pids=
for target in $targets; do
  mkdir -p "$build/$target"
  "$build/tests/fuzz/fuzz_$target" -max_total_time="$seconds" -timeout=60 -len_control=0 \
    -max_len=1024 -artifact_prefix="$build/$target-" "$build/$target" >"$build/$target.log" 2>&1 &
  pids="$pids $!"
done
status=0
for pid in $pids; do wait "$pid" || status=1; done
for target in $targets; do
  grep -H '^Done' "$build/$target.log" || grep -v '^#[0-9]' "$build/$target.log" | tail -n 60
done
exit $status
