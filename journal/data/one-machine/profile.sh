#!/bin/bash
# profile.sh AFTER_SECONDS THREAD LINES [THREAD LINES]...: the functions in which those threads spend 3 s, in hundredths of a core.
sleep "$1"; shift
perf record -q -a -e cpu-clock -F 999 -o /tmp/profile -- sleep 3
perf script -i /tmp/profile -F comm,ip,sym 2>/dev/null > /tmp/profile.txt
while [ $# -gt 0 ]; do
    echo -n "$1: "
    grep -E "^ *$1" /tmp/profile.txt | sed -E 's/^ *\S+ +\S+ //; s/::h[0-9a-f]{16}.*//; s/\.llvm.*//; s/.*::(\w+::\w+)$/\1/' | sort | uniq -c | sort -rn |
        head -"$2" | awk '{ printf "%s %.0f, ", substr($2, length($2) > 26 ? length($2) - 25 : 1), $1 / 30 }'
    echo; shift 2
done
