#!/bin/bash
# run.sh NAME [VARIABLE=VALUE...] -- FLAGS...: one run of `bench`, in one line.
name=$1; shift
variables=(); while [ "$1" != -- ]; do variables+=("$1"); shift; done; shift
env "${variables[@]}" "${PROGRAM:-target/release/clockwork}" bench --gateways 2000 --history-share 0.01 "$@" 2>&1 | python3 -c '
import re, sys
text = sys.stdin.read()
def find(pattern):
    found = re.search(pattern, text)
    return "/".join(found.groups()) if found else "?"
print(sys.argv[1], find(r"latency +p50 (\S+) ms, p99 (\S+) .* max (\S+)"), "cores", find(r"cores +nodes (\S+)"), "io", find(r"threads .*router ([\d.+]+)"),
      "load", find(r"; load (\S+) \((\S+) user"), "msg", find(r"routers +(\S+) messages/s in, (\S+)"), "reply", find(r"reply ([\d./]+)"),
      "in", find(r"inside ([\d./]+)"), "steal", find(r"steal (\S+)"), "refused", find(r"(\d+) refused"), find(r"check +(\w+)"))' "$name"
