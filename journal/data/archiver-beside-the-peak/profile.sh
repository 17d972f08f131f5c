#!/bin/bash
# profile.sh AFTER_SECONDS LINES: the functions in which the archiver spends 4 s, in hundredths of a core, and its page faults.
until pgrep -f "^\S*clockwork archive" >/dev/null; do sleep 0.2; done; sleep "$1"
pid=$(pgrep -f '^\S*clockwork archive')
faults() { cut -d' ' -f10 /proc/$pid/stat; }
before=$(faults)
perf record -q -e cpu-clock -F 999 -p $pid -o /tmp/profile -- sleep 4
echo "faults $((($(faults) - before) / 4))/s"
perf script -i /tmp/profile -F ip,sym 2>/dev/null | sed -E 's/^ *\S+ //; s/::h[0-9a-f]{16}.*//; s/\.llvm.*//; s/.*::(\w+::\w+)$/\1/; s/ /_/g' | sort | uniq -c | sort -rn |
    head -"$2" | awk '{ printf "%s %.0f, ", substr($2, length($2) > 24 ? length($2) - 23 : 1), $1 / 40 }'
echo
