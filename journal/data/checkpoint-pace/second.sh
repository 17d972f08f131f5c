F="python3 journal/data/checkpoint-pace/flip.py"; B="target/release/clockwork bench --rate 3M --history-share 0.01"
turn=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((turn + 1)) > /tmp/turn; sync
case $turn in
0) $F 0.4 'x=0 lazy=1 lazy=1,loan=65000 lazy=1,window=4500 lazy=1,batch=256' $B --seconds 40 --accounts 40M;;
1) $F 0 lazy=1 $B --seconds 70;;
2) $F 0.4 'x=0 fetch=1 fetch=2 fetch=4 fetch=5 fetch=7 fetch=8 batch=256 apply=400000' $B --seconds 36 --shards 1;;
3) $F 0 batch=256 $B --seconds 76 --shards 1;;
4) $F 0 fast=1 $B --seconds 60;;
esac 2>&1
