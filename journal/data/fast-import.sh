#!/bin/bash
# import.sh PROGRAM FILE.csv SHARDS RATE: imports the file into a fresh cluster, beside RATE payments a second.
dir=$(mktemp -d -p ${WHERE:-.}); export CLOCKWORK_CLUSTER=$dir/cluster.toml
$1 dev --dir $dir --shards $3 --no-archive --set id_memory=4GiB --set reserve_disk=false \
  --set account_memory=4GiB >$dir.log 2>&1 & dev=$!
trap 'kill $dev; wait $dev; rm -r $dir $dir.log' EXIT
until [ -e $CLOCKWORK_CLUSTER ]; do sleep 0.2; kill -0 $dev || { cat $dir.log; exit; }; done; $1 wait >/dev/null
pay() { $1 load --opening-balance 1000000000 --limit 0 --accounts 100000 --gateways 100 --rate $4 --seconds $5 --threads 2 2>&1 | grep -E "^latency|^missed"; }
if [ $4 != 0 ]; then echo alone; pay "$@" 2; echo beside; pay "$@" 5 & load=$!; sleep 0.5; fi
time $IMPORT_UNDER $1 import $2 --bookmark $dir/bookmark
[ -z "$load" ] || wait $load
