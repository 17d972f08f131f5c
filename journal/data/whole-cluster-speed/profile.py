"""Runs `clockwork bench` under perf, and prints where each kind of thread spent five seconds of the load.

    python3 profile.py PROGRAM LINES bench-arguments...

Figures are thousandths of a core. Each function is followed by its hottest lines in this project's files.
"""

import re
import subprocess
import sys
from collections import Counter, defaultdict

HZ, SECONDS = 499, 5


def output(*command: str) -> str:
    return subprocess.run(
        command,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    ).stdout


program, lines, *arguments = sys.argv[1:]
summary = output(
    "perf",
    "record",
    "-BNqF",
    str(HZ),
    "-o",
    "/tmp/perf.data",
    program,
    "bench",
    *arguments,
)
print(
    *re.findall(
        r"(?m)^(?:rate|latency|cores?|threads|routers|syncs|check|error).*", summary
    ),
    sep="\n",
)
script = output(
    "perf",
    "script",
    "-i",
    "/tmp/perf.data",
    "--no-demangle",
    "--no-inline",
    "-F",
    "comm,tid,time,ip,sym,symoff",
)
samples = re.findall(r"(?m)^ *(\S+) +(\d+) +([\d.]+): +\w+ ([^+\s]+)\+?(\w*)", script)
start = 4 + min(
    float(time) for name, _, time, _, _ in samples if name.startswith("load-sender")
)
addresses = {
    line[19:]: int(line[:16].strip() or "0", 16)
    for line in output("nm", program).splitlines()
}
kinds: dict[str, dict[str, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
threads: Counter[tuple[str, str]] = Counter()
for name, thread, time, symbol, offset in samples:
    if start <= float(time) < start + SECONDS and not name.startswith("load"):
        kinds[name.rstrip("-0123456789")][symbol][offset] += 1
        threads[name, thread] += 1
print(
    *(
        f"{name}={count * 1000 // (HZ * SECONDS)}"
        for (name, _), count in threads.most_common(14)
    )
)
for kind in ("core", "clockwork", "router"):
    print("==", kind)
    for symbol, offsets in sorted(kinds[kind].items(), key=lambda it: -it[1].total())[
        : int(lines)
    ]:
        places: Counter[str] = Counter()
        if symbol in addresses and offsets.total() > 70:
            hot = offsets.most_common(30)
            found = output(
                "addr2line",
                "-aie",
                program,
                *(hex(addresses[symbol] + int(at, 16)) for at, _ in hot),
            )
            for frames, (_, count) in zip(
                re.split(r"(?m)^0x", found)[1:], hot, strict=False
            ):
                places[
                    next(
                        iter(re.findall(r"crates/\S*/(\w+)\.rs(:\d+)", frames)),
                        ("?", ""),
                    )
                ] += count
        name = re.sub(
            r"::h\w{16}.*|\[\w+\]|\.llvm.*|\b[a-z_0-9]+(\[\w+\])?::(?=\S*::)",
            "",
            output("c++filt", symbol),
        )
        where = (
            f"{''.join(at)}={100 * count // offsets.total()}%"
            for at, count in places.most_common(3)
        )
        print(offsets.total() * 1000 // (HZ * SECONDS), name.strip()[-42:], *where)
