#!/bin/bash
# turns.sh COMMAND...: each call runs the next of the commands, and starts again after the last.
# In a command, `$W` is the benchmark under watch.py, `$T` the same with a trace of the disk, `$B` one that prints one line, and `$F` the floor.
turn=$(cat /tmp/turn 2>/dev/null || echo 0)
echo $((turn + 1)) > /tmp/turn
watch="python3 $(dirname "$0")/watch.py" bench="target/release/clockwork bench --rate 3M --history-share 0.01"
export B="$watch --brief $bench"
export W="$watch $bench" T="$watch --trace $bench" F="target/release/floor --rate 3000000 --seconds 8 --threads 3"
commands=("$@")
bash -c "${commands[turn % $#]}" 2>&1
