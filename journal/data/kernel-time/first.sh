#!/bin/bash
# With switches.patch.
run=journal/data/kernel-time/run.sh
peak=(--rate 3M --accounts 20M --seconds 6)
$run old OLD_ASK=1 OLD_CREW=1 -- "${peak[@]}"
$run ask OLD_CREW=1 -- "${peak[@]}"
$run crew OLD_ASK=1 -- "${peak[@]}"
$run both -- "${peak[@]}"
$run 5ms -- "${peak[@]}" --set longest_send_window_micros=5000 --set send_window_budget_per_s=100000
for rate in 500k 1M; do
  small=(--rate $rate --accounts 2M --seconds 4 --set id_memory=1GiB --set log_bytes=1GiB)
  $run $rate-ask OLD_CREW=1 -- "${small[@]}"
  $run $rate-both -- "${small[@]}"
done
$run freeze-old OLD_ASK=1 OLD_CREW=1 -- --scenario freeze --rate 2M --seconds 6 --accounts 2M
$run freeze-both -- --scenario freeze --rate 2M --seconds 6 --accounts 2M
cc -O2 -pthread journal/data/kernel-time/ladder.c -o target/ladder
for steps in - e p pe pec pecs peci pecw "pec 4" "pec 16"; do target/ladder $steps; done | tr '\n' ';'
