#!/usr/bin/env bash
# One part of the measurements in journal/runs/peak-of-release-0.3.md, which also says what to build first.
# Usage, from the repository's root: measure.sh peak | pair OLD_CLOCKWORK | rates | peers
# Nothing runs past $UNTIL, in seconds since 1970.
new=target/release/clockwork
peers=(target/peers/release/peers compare --kills 0)
small=(--accounts 20M --gateways 2000 --history-share 0.01)
until=${UNTIL:-$((EPOCHSECONDS + 3600))}

# Drops the progress and the lines that begin with a word in $1, and takes the windows out of a report in JSON.
shorten() {
    python3 -u -c '
import json, re, sys
for line in sys.stdin:
    if line.startswith("{\"setup\""):
        report = json.loads(line)
        windows = report["steps"][0]["windows"]
        print("p99 of each 10 s:", *("%.1f" % min(it["p99_ms"], 9999) for it in windows))
        print("refused while warming:", report["warming"]["refused"], "by window:", {at: it["refused"] for at, it in enumerate(windows) if it["refused"]})
    elif not re.match(r"[a-z ]+: [0-9.]+[kMG]?$|steady (?!.*opened)|.* \| |(%s) " % sys.argv[1], line):
        print(re.sub(" +", " ", line.rstrip())[:260])
' "$1"
}

run() {
    local limit=$1 dropped=$2 left=$((until - EPOCHSECONDS)) began=$SECONDS folder stolen code
    shift 2
    if ((left < 12)); then echo "no time for $*"; return; fi
    folder=$(mktemp -d) && chmod 755 "$folder" || return
    stolen=$(awk 'NR == 1 { print $9 }' /proc/stat)
    TMPDIR=$folder timeout -k 5 $((left < limit ? left : limit)) "$@" 2>&1 | shorten "$dropped"
    code=${PIPESTATUS[0]}
    rm -rf "$folder"
    echo "= exit $code, $((SECONDS - began)) s, $(awk -v was="$stolen" 'NR == 1 { print ($9 - was) / 100 }' /proc/stat) s stolen"
}

details='defaults|threads|of load|by third|routers|core'
case $1 in
peak)
    run 860 'of load' testing/harness/scripts/beside-floor 3000000 600 --accounts 80M --gateways 2000 --history-share 0.01 --json
    ;;
pair)
    echo old
    run 90 "$details" "$2" bench "${small[@]}" --rate 3M --seconds 15 --set feed_bytes=256MiB
    echo new
    run 90 "$details" $new bench "${small[@]}" --rate 3M --seconds 15
    ;;
rates)
    run 120 "$details" $new bench "${small[@]}" --rates 500k,1M,1.5M,2M --seconds 10
    run 80 "$details" $new bench "${small[@]}" --rate 8M --seconds 10
    ;;
peers)
    run 50 none "${peers[@]}" raft --accounts 4000000 --rates 500000,750000
    run 50 none "${peers[@]}" etcd --accounts 100000 --partitions 2 --rates 1000
    run 60 none "${peers[@]}" postgres --accounts 100000 --rates 10000,20000
    run 50 none "${peers[@]}" raft --accounts 4000000 --rates 250000,1000000
    run 30 none target/release/floor --rate 8000000 --seconds 10 --threads 4
    ;;
esac
