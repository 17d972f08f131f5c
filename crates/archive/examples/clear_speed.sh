#!/usr/bin/env bash
# Times `clockwork clear` on an archive that `archive_speed` has written, which a new cluster takes for its own past.
#
#     clear_speed.sh ARCHIVE RECORDS [ROWS]
#
# Both programs must be on the PATH. It works in a folder beside ARCHIVE, with hard links to its files.
set -euo pipefail
past=$(realpath "$1") records=$2 rows=${3:-2000000}
work=$(mktemp -d "$past.XXXX")
cd "$work"
cp -al "$past" archive
ROWS=$rows archive_speed archive "$records" > old.csv
(echo number,balance,limit,currency; tail -n +2 old.csv | cut -d, -f1 | sort -u | sed 's/$/,1000000,0,978/') > accounts.csv

clockwork dev --dir . --shards "${SHARDS:-1}" --spares 0 --crash-after 5000 --set hung_after=30000 --set id=0000000000000001 \
    --set enforce_retry_window=true --set id_memory=4GiB --set account_memory=1GiB --set log_bytes=2GiB --set feed_bytes=2GiB > dev.out 2>&1 &
trap 'kill $!; wait; rm -r "$work"' EXIT
until grep -qs 'Every node is serving' dev.out; do kill -0 $!; sleep 0.2; done
clockwork import accounts.csv --rate 1000000

# The same rows under IDs of this moment need no lookup.
recent() { awk -F, -v OFS=, -v now="$(printf %012x "$(date +%s%3N)")" 'NR > 1 { $4 = now substr($4, 13) } 1' old.csv > recent.csv; }
cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$(awk -v name="$1" '$1 == name { print $2 }' dev.out)/stat"; }
measure() {
    clockwork exceptions > /dev/null
    local node=$(cpu_ticks r0s0) archiver=$(cpu_ticks archiver)
    /usr/bin/time -f "$1: %e s, CPU %U + %S s, %M KB" clockwork clear "$2" --rate 10000000 | tail -1
    echo "  CPU of one node $((($(cpu_ticks r0s0) - node) * 10)) ms, of the archiver $((($(cpu_ticks archiver) - archiver) * 10)) ms"
}
measure "each row looked up" old.csv
measure "the same again" old.csv
recent
measure "no row looked up" recent.csv
