#!/bin/sh
# Half the peak on one shard, with the files in memory, while every sync of every node takes 25 ms longer.
# Usage: slow-syncs.sh CLOCKWORK
folder=$(mktemp -d -p /dev/shm)
"$1" bench --shards 1 --accounts 1M --gateways 200 --rate 1.5M --seconds 10 --history-share 0.01 --dir "$folder" \
    --set log_bytes=1GiB --set witness_bytes=1GiB 2>&1 | grep -E '^(rate|latency|nodes|syncs|check|error)' &
sleep 3
"$1" fault --cluster "$folder"/*/cluster.toml disk all slow --micros 25000
wait
rm -r "$folder"
