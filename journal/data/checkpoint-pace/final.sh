# Each call does the next step, in the checkout of 68c2bb2c on even turns and in that of release 0.5 on odd ones. $1 is the latter.
turn=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((turn + 1)) > /tmp/turn; sync
watch="python3 $1/journal/data/one-machine/watch.py" bench="target/release/clockwork bench --rate 3M"
short="$watch --brief $bench --history-share 0.03 --accounts 20M --seconds 10"
stolen() { awk '/^cpu /{print $9}' /proc/stat; }
floor() { before=$(stolen); $1/target/release/floor --rate 3000000 --seconds 8 --threads 3 2>&1 | tail -c 700; echo "stolen $(($(stolen) - before))0 ms"; }
written() { while sleep 10; do awk '/pgpgout/{print $2}' /proc/vmstat; done; }
case $turn in
0 | 8) floor $1 ;;
1 | 9)
    written > /tmp/written &
    $watch $bench --history-share 0.01 --seconds 600; kill $!
    awk 'NR > 1 { printf "%.0f ", ($1 - last) / 1e5 } { last = $1 } END { print "(10 MB/s)" }' /tmp/written ;;
2 | 4 | 6) floor $1; $short ;;
*) $short; $short --shards 1; $short --archiver /dev/shm ;;
esac 2>&1
