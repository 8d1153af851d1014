#!/bin/sh
# check_model.sh MODEL [-DVARIANT]: searches every state of a spin model and prints the outcome.
set -eu
model=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$model" "$work/model.pml"
cd "$work"
spin "$@" -a model.pml
cc -O1 -w -DSAFETY -o pan pan.c
./pan
