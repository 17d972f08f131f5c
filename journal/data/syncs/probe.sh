#!/bin/bash
# Usage: probe.sh FOLDER peak|top. Runs ./probe with one cause after another, at 3 or at 8 million a second.
peak=("" DEPTH=2 DSYNC=1 DSYNC=2 SLOT=500 "SLOT=500 DEPTH=2" LAP=1 LAP=2 BULK=30 FEED=65 "FEED=65 OLD=1" "FEED=65 OLD=2"
  "FEED=65 DIRECT=1 FSYNC=8192" "FEED=65 DIRECT=1 FSYNC=8192 OLD=2" "FEED=65 DIRECT=1 FSYNC=8192 OLD=2 DEPTH=2"
  "FEED=65 DIRECT=1 FSYNC=8192 OLD=2 CHUNK=64" "LAP=1 FEED=65 OLD=1 BULK=30" "LAP=1 FEED=65 OLD=1 BULK=30 DEPTH=2")
top=("" DEPTH=2 LAP=1 LAP=2 FEED=90 "FEED=90 OLD=1" "FEED=90 OLD=2" "FEED=90 DIRECT=1 FSYNC=8192" "FEED=90 DIRECT=1 FSYNC=8192 OLD=2"
  "FEED=90 DIRECT=1 FSYNC=8192 OLD=2 DEPTH=2" "FEED=90 DIRECT=1 FSYNC=8192 OLD=2 BULK=25" BULK=2000 "FEED=2000 DIRECT=1 FSYNC=8192")
declare -n cases=$2
[ "$2" = top ] && export SHARDS=2 KB=84
mkdir -p "$1"
for case in "${cases[@]}"; do
  echo "$case: $(env $case timeout 20 ./probe "$1")"
  rm -f "$1"/feed-* "$1"/log-*
  sync
done
