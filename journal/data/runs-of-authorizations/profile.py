"""Reads `perf script -F comm,time,ip,sym` of a bench at 3 million a second on two replicas, sampled 1,000 times a second.

Prints the nanoseconds that each replica's core and ledger threads take for a request, in the seconds of steady payments.
"""

import re
import sys
from collections import Counter, defaultdict

seconds: defaultdict[int, Counter[tuple[str, str]]] = defaultdict(Counter)
for line in sys.stdin:
    if found := re.match(r"\s*(\S+)\s+(\d+)\.\d+:\s+(\w+) (.*)", line):
        thread, second, address, symbol = found.groups()
        name = "kernel" if address.startswith("ffff") else symbol.split("::")[-1][:20]
        seconds[int(second)][thread, name] += 1
paying = {
    at: sum(n for (_, name), n in it.items() if name in ("apply", "append_run"))
    for at, it in seconds.items()
}
opening = {
    at
    for at, it in seconds.items()
    if sum(n for (_, name), n in it.items() if name == "open") > 0
}
steady = sorted(
    at for at, n in paying.items() if n > max(paying.values()) / 2 and at not in opening
)[1:-1]
total = sum((seconds[at] for at in steady), Counter[tuple[str, str]]())
# The core thread has the name of the program.
for thread in ("ledger", "clockwork"):
    own = Counter(
        {name: n / len(steady) / 6 for (it, name), n in total.items() if it == thread}
    )
    print(
        thread,
        f"{sum(own.values()):.0f}:",
        ", ".join(f"{name} {ns:.1f}" for name, ns in own.most_common(17)),
    )
