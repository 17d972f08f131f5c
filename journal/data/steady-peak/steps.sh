#!/bin/sh
# Three steps up from a lull. Prints p99 for each 100 ms after each step, with ! where something was refused.
# Usage: steps.sh CLOCKWORK [flags of bench]
program=$1
shift
"$program" bench --shards 1 --accounts 2M --gateways 1000 --rates 15k,1.5M,15k,1.5M,15k,1.5M --seconds 2 --warm-seconds 0 \
    --history-share 0.003 --dir /dev/shm --set log_bytes=1GiB --set id_memory=1GiB --json "$@" 2>/dev/null | python3 -c '
import json, sys
ticks = json.load(sys.stdin)["ticks"]
for at in (20, 60, 100):
    print(*("%.0f%s" % (min(it["p99_ms"], 999), "!" * bool(it["refused"])) for it in ticks[at : at + 20]))'
