#!/bin/bash
cd ../candidate; n=$(( $(cat /tmp/n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/n
B=$PWD/target/release/clockwork; U=testing/harness/scripts/backup-under-load
F="--rate 3000000 --seconds 15 --accounts 20M --history-share 0.01"
short(){ grep -E '^(latency|cores|rate|Error|error)' | sed -E 's/; sent late.*//; s/; worst.*//; s/\([^)]*\)//g; s/ +/ /g' | tr '\n' '|'; echo; }
a(){ echo -n "ALONE "; $B bench $F 2>&1 | short; }
b(){ echo -n "FOLLOWED "; $U $B /dev/shm/p -- $F 2>&1 | short; rm -rf /dev/shm/p; }
case $n in
1) cd /tmp; $B dev --dir /tmp/j --shards 4 --no-archive --set feed_bytes=0 --set log_bytes=1GiB --set account_memory=256MiB --set id_memory=2GiB > dev.out 2>&1 & P=$!
   for i in $(seq 90); do grep -q "HTTP at" dev.out && break; sleep 1; done; cd - >/dev/null
   for r in 1 2 3; do for k in "1 8000" "2 8000" "4 4000"; do timeout 60 java -cp target/java/clockwork.jar clients/java/examples/Speed.java /tmp/j/cluster.toml $k 4 2>&1 | head -2 | cut -c1-180; done; done
   kill -INT $P; wait; sleep 2; rm -rf /tmp/j; head -1 /proc/stat; lscpu | grep "Model name";;
2) a; b; b; a;;
3) b; a; a; b;;
4) (while sleep 10; do echo $(df --output=used -BG /dev/shm | tail -1) $(df --output=avail -BG /tmp | tail -1) $(awk '/MemAvailable/{print int($2/1e6)}' /proc/meminfo); done > /tmp/room) & W=$!
   timeout 860 $U $B /dev/shm/p --follow='--keep 30s' -- --rate 3000000 --seconds 600 --accounts 80M --history-share 0.002 > /tmp/long 2>&1; echo rc $?; kill $W
   grep -E '^(steady|rate|latency|cores|check|nodes|Error|error)' /tmp/long | tail -7 | cut -c1-150
   awk '/^follower/{if($6+0>0||$4=="age"){m=m" "$(NF-1); x=x" "$9+0}} END{print "MB"m; print "age"x}' /tmp/long
   echo bases $(grep -c "has a base" /tmp/long) overtaken $(grep -c "went while" /tmp/long) gaps $(grep -c "has a gap" /tmp/long); grep "went while" /tmp/long | tail -1 | cut -c28-; grep "^follower" /tmp/long | tail -2; tail -1 /tmp/room; sort -k3n /tmp/room | head -1;;
5) du -sh /dev/shm/p; grep "has a base" /tmp/long | tail -4 | cut -c12-19,34-; /bin/bash -c "time $B restore --from /dev/shm/p --dir /tmp/rest --without-archive" 2>&1 | grep -v '^$' | sed -E 's/^2027-01-10T([0-9:]+)\.[0-9]+Z +/\1 /; s/accounts and requests of //' | cut -c1-70 > /tmp/r; head -2 /tmp/r; grep -E 'moving|writing the new|again|backup has' /tmp/r | awk 'NR%2'| tail -8; tail -12 /tmp/r; du -sh /tmp/rest; rm -rf /tmp/rest /dev/shm/p;;
esac
