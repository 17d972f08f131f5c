#!/usr/bin/env bash
# From the repository's root, after a release build: measure.sh table|copy|bytes [further flags of bench]
what=$1; shift
bench="${CLOCKWORK:-target/release/clockwork} bench --dir $PWD/target"
case $what in
table)
    d=crates/ledger/src/idempotency; cp journal/data/ids-once/speed.rs $d; echo '#[cfg(test)] mod speed;' >> $d/mod.rs
    cargo test --release -p clockwork-ledger --lib speed -- --nocapture 2>&1 | grep -E ' ns|error|panick'
    sed -i '$d' $d/mod.rs; rm $d/speed.rs ;;
copy) $bench --scenario wipe --profile-bytes 750 --seconds 6 "$@" ;;
bytes)
    $bench "$@" > target/bench.txt 2>&1 & pid=$!
    written() { for p in $(pgrep -P $pid); do cat /proc/"$p"/io; done 2>/dev/null | awk '/^write_bytes/ {s += $2} END {printf "%d", s / 1e6}'; }
    last=0
    while sleep "${STEP:=20}"; kill -0 $pid 2>/dev/null; do
        now=$(written)
        echo "$SECONDS s: $(((now - last) / STEP)) MB/s, disk $(du -sBG target/*bench*/ | cut -f1 | tail -1), memory $(free -g | awk '/Mem/ {print $3}')G"
        last=$now
    done 2>/dev/null
    tail -n 12 target/bench.txt | cut -c1-150 ;;
esac
