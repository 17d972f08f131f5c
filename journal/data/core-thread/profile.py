"""Runs `clockwork bench`, and prints where each kind of thread spent three seconds of the load.

    python3 profile.py PROGRAM LINES bench-arguments...

Figures are thousandths of a core. PERF adds arguments to `perf record`, whose samples stay in $TMPDIR/perf.data.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

HZ, SECONDS, WARMING = 1999, 3, 2.5
DATA = f"{tempfile.gettempdir()}/perf.data"


def threads(process: str) -> dict[Path, str]:
    names = {}
    for task in Path(f"/proc/{process}/task").iterdir():
        try:
            names[task] = (task / "comm").read_text().strip()
        except OSError:
            continue
    return names


def usage(task: Path) -> list[int]:
    """Its nanoseconds on a core and in the queue for one, and how often it was put on one."""
    return [int(field) for field in (task / "schedstat").read_text().split()]


program, lines, *arguments = sys.argv[1:]
bench = subprocess.Popen(
    [program, "bench", *arguments],
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
while bench.poll() is None and not any(
    name.startswith("load-sender") for name in threads(str(bench.pid)).values()
):
    time.sleep(0.1)
time.sleep(WARMING)
servers = [
    child
    for task in threads(str(bench.pid))
    for child in (task / "children").read_text().split()
]
tasks = {task: name for server in servers for task, name in threads(server).items()}
before, began = {task: usage(task) for task in tasks}, time.time()
# Sampling by process would set a timer at each switch of threads, and so double what a wake-up costs.
cores = ",".join(map(str, os.sched_getaffinity(0)))
record = f"perf record -BNqF {HZ} {os.environ.get('PERF', '')} -o {DATA} -C {cores} sleep {SECONDS}"
subprocess.run(record.split(), check=True)
after, took = {task: usage(task) for task in tasks}, time.time() - began
summary = bench.communicate()[0]
print(
    *re.findall(r"(?m)^(?:rate|latency|cores?|routers|syncs|check|error).*", summary),
    sep="\n",
)
for task, name in tasks.items():
    nanos, queued, runs = (
        b - a for a, b in zip(before[task], after[task], strict=True)
    )
    if nanos > 0.03e9 * took:
        shares = f"{nanos / 1e6 / took:.0f}+{queued / 1e6 / took:.0f}"
        print(f"{name}={shares}/{runs / took / 1000:.1f}k", end=" ")
script = (
    f"perf script -i {DATA} --pid {','.join(servers)} -G --no-inline -F comm,ip,sym"
)
samples = subprocess.run(script.split(), capture_output=True, text=True, check=True)
kinds: dict[str, Counter[str]] = defaultdict(Counter)
for name, address, symbol in re.findall(r"(?m)^ *(\S+) +(\w+) (.*)", samples.stdout):
    short = re.sub(r"::h\w{16}.*|\.llvm.*|\b[a-z_0-9]+::(?=\S*::)", "", symbol)
    is_kernel = address.startswith("ffff")
    kinds[name.rstrip("-0123456789")]["k:" * is_kernel + short[-44:]] += 1
for kind, symbols in sorted(kinds.items()):
    total = symbols.total() * 1000 // (HZ * SECONDS)
    kernel = sum(count for symbol, count in symbols.items() if symbol[:2] == "k:")
    if total >= 30:
        print(f"\n== {kind} {total}, kernel {kernel * 1000 // (HZ * SECONDS)}")
        most = symbols.most_common(int(lines) if total > 500 else int(lines) // 4)
        print(*(f"{n * 1000 // (HZ * SECONDS)} {symbol};" for symbol, n in most))
