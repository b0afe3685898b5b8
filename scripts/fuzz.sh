#!/usr/bin/env bash
# Usage: fuzz.sh SECONDS FUZZER
# The corpus, the log and any failing input stay next to the fuzzer, so a later run continues.
set -euo pipefail
seconds=$1
fuzzer=$2

mkdir -p "$fuzzer.corpus"
if ! "$fuzzer" -max_total_time="$seconds" -max_len=1024 -len_control=0 -use_value_profile=1 \
  -timeout=60 -malloc_limit_mb=64 -artifact_prefix="$fuzzer." "$fuzzer.corpus" &>"$fuzzer.log"; then
  tail -n 60 "$fuzzer.log"
  # The seed is random, and CI keeps only this output, so it includes the input for a replay.
  sed -n 's/.*Test unit written to //p' "$fuzzer.log" | xargs --no-run-if-empty base64
  exit 1
fi
echo "$(basename "$fuzzer"): $(grep -w DONE "$fuzzer.log")"
