d=journal/data/checkpoint-pace; F="python3 $d/flip.py"; B="target/release/clockwork bench --rate 3M --history-share 0.01"; C="python3 $d/calls.py"
prof() { while ! grep -qi 'sent\|sending\|warm' /dev/shm/trial/err 2>/dev/null && [ $((++n)) -lt $1 ]; do sleep 1; done; sleep $2; perf record -q -a -g -e cpu-clock -F 999 -o /dev/shm/profile -- sleep 2; }
turn=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((turn + 1)) > /tmp/turn; sync
case $turn in
0) $F 0 x=0 $B --seconds 60;;
1) $F 0.8 'steps=4 steps=2 steps=1 steps=4,burst=1 steps=2,stretch=1' $B --seconds 90 --set checkpoint_every=800MiB;;
2) $F 0.8 'x=0 lazy=1 futex=1 full=64 loan=40000 loan=65000 window=4500 window=5000 lazy=1,futex=1,full=64' $B --seconds 50 --accounts 40M;;
3) (sleep 17; perf record -q -a -g -e cpu-clock -F 999 -o /dev/shm/profile -- sleep 2) & $B --seconds 18 --accounts 20M >/dev/null 2>&1; wait; $C core 30; $C router 40;;
4) (sleep 48; perf record -q -a -g -e cpu-clock -F 999 -o /dev/shm/profile -- sleep 2) & $F 0.8 'x=0 window=4500 window=5000 futex=1' $B --seconds 35 --shards 1; wait; $C ledger 22; $C core 10;;
5) $C router 25; lscpu | grep -i 'model name\|L3\|thread'; cat /sys/devices/system/cpu/cpuidle/current_driver; cat /sys/devices/system/clocksource/*/current_clocksource;;
esac 2>&1
