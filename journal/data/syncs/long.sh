#!/bin/bash
# Usage: long.sh FOLDER 1..5. Runs ./probe for long enough that the host's own cache shows. Case 1 removes a large file.
mkdir -p "$1"
if [ "$2" = 1 ]; then
  S=1 ./probe "$1" >/dev/null
  for step in 2048 1 2048 1; do
    dd if=/dev/zero of="$1/large" bs=4M count=512 oflag=direct conv=fsync status=none
    S=3 ./probe "$1" &
    python3 -c "
import os, time
time.sleep(0.2); began = time.time()
for mib in reversed(range(0, 2048, $step)): os.truncate('$1/large', mib << 20)
print(f'2 GiB freed in steps of $step MiB: {time.time() - began:.2f} s')"
    wait
  done
  exit
fi
export SHARDS=2 LAP=1 SPARSE=1 DEPTH=2 TURNS=1 SEG=16
case $2 in
  2) S=70 KB=32 FEED=33 BULK=10 OLD=2 ./probe "$1" ;;
  3) S=60 KB=32 FEED=33 BULK=10 OLD=0 ./probe "$1" ;;
  4) S=80 KB=84 FEED=90 BULK=25 OLD=2 ./probe "$1" ;;
  5) S=50 KB=84 FEED=90 BULK=25 OLD=0 DIRECT=1 FSYNC=8192 ./probe "$1" ;;
esac
rm -f "$1"/feed-* "$1"/log-*
