#!/usr/bin/env bash
# Upgrades half of a cluster under checked load, takes it back, upgrades all, and finalizes. Prints what the load saw.
# Usage: measure.sh PROGRAM FOLDER RATE SECONDS ACCOUNTS [OPTIONS OF dev...]
set -u
program=$(realpath "$1") folder=$2 rate=$3 seconds=$4 ledger="--accounts $5 --opening-balance 1000000000 --limit 0"
shift 5
mkdir "$folder" && cd "$folder" || exit 1
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; cd - >/dev/null; rm -rf "$folder"' EXIT
old() { "$program" "$@"; }
new() { CLOCKWORK_TRIAL_RELEASE=1 "$program" "$@"; }
say() { echo -n "$(( ($(date +%s%N) - began) / 100000000 ))ds:$* "; }
"$program" dev --dir . --no-archive "$@" >dev.out 2>&1 &
dev=$!
until [ -e cluster.toml ]; do kill -0 $dev || { cat dev.out; exit 1; }; sleep 0.1; done
old wait --seconds 120 >/dev/null || exit 1
declare -A pids
while read -r name _ pid _; do pids[$name]=$pid; done < <(old status | grep -E '^(r[0-9]+s|spare|arbiter|router)[0-9]+ ')
kill "$(pgrep -P $dev -f " edge ")"
switch() {
    local release=$1 name role variable=()
    [ "$release" = new ] && variable=(CLOCKWORK_TRIAL_RELEASE=1)
    for name in $(printf '%s\n' "${!pids[@]}" | sort | grep -E "$2"); do
        say "$name>$release"
        kill "${pids[$name]}"
        timeout 60 tail -s 0.02 --pid "${pids[$name]}" -f /dev/null
        role=${name%%[0-9]*}
        [ "$role" = r ] && role=node
        env "${variable[@]}" "$program" "$role" --name "$name" 2>>"$name.log" &
        pids[$name]=$!
        new wait --seconds 60 >/dev/null
    done
}
"$program" load $ledger --gateways "${GATEWAYS:-2000}" --rate "$rate" --seconds "$seconds" ${HISTORY:+--history history} --json >load.json 2>load.out &
load=$!
until grep -q 'load started' load.out; do kill -0 $load || { cat load.out; exit 1; }; sleep 0.05; done
began=$(date +%s%N)
sleep "${CALM:-10}"
half='^(r0s|arbiter[01]|router0)'
switch new "$half"; switch old "$half"; switch new .
say finalize; new upgrade --finalize --seconds 30; say done
wait $load; echo
tail -1 load.json | python3 -c '
import json, sys
r = json.load(sys.stdin)
print({k: r[k] for k in ("offered_per_s", "refused", "unknown", "p50_ms", "p99_ms", "p999_ms", "max_ms")})
each = next(v for v in r.values() if isinstance(v, list) and v and isinstance(v[0], dict) and "max_ms" in v[0])
print("p99/max in each second:", *("%.0f/%.0f" % (s["p99_ms"] or -1, s["max_ms"] or -1) for s in each))'
[ -z "${HISTORY:-}" ] || old check history $ledger | tail -1
