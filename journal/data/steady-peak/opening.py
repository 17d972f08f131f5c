"""Prints where the threads spend five seconds of opening accounts, in thousandths of a core.

Usage: opening.py CLOCKWORK SECONDS_TO_SKIP [flags of bench]
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict

HZ, SECONDS = 200, 5

with tempfile.TemporaryDirectory() as folder:
    bench = [
        sys.argv[1],
        "bench",
        "--gateways=20",
        "--rate=10k",
        "--seconds=1",
        *sys.argv[3:],
    ]
    run = subprocess.run(
        ["perf", "record", "-BNqF", str(HZ), "-o", f"{folder}/perf", *bench],
        capture_output=True,
        text=True,
        check=False,
    )
    print(*re.findall(r"opened in.*|now \d+|error.*", run.stdout + run.stderr))
    script = subprocess.getoutput(
        f"perf script -i {folder}/perf --no-inline -F comm,tid,time,ip,sym | c++filt"
    )
samples = re.findall(r"(?m)^ *(\S+) +(\d+) +([\d.]+): +\w+ (.*)", script)
start = float(sys.argv[2]) + min(
    float(time) for name, _, time, _ in samples if name == "load-sweep"
)
kinds: dict[str, Counter[str]] = defaultdict(Counter)
for name, _, time, symbol in samples:
    if start <= float(time) < start + SECONDS:
        kinds[name.rstrip("-0123456789")][
            re.sub(r"::h\w{16}.*|\[\w+\]|\.llvm.*", "", symbol)[-24:]
        ] += 1
for kind, symbols in sorted(kinds.items(), key=lambda it: -it[1].total())[:7]:
    most = symbols.most_common(
        14 if kind.startswith(("clock", "core", "ledger")) else 3
    )
    print(
        f"{kind} {symbols.total()}:",
        ", ".join(f"{count} {symbol}" for symbol, count in most),
    )
