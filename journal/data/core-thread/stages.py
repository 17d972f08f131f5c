"""Runs `clockwork bench`, built with stages.patch, and adds when requests reached each stage and what the threads took.

    python3 stages.py PROGRAM bench-arguments...

A stage has its p50, p90 and p99 in microseconds from the end of its slot. A kind of thread has its number, its cores, the cores'
worth of time for which it waited to run, and its thousands of runs a second. A part of the core threads' turn has its thousandths
of a core. PIN lists kinds whose threads each get one core,
and REAL_TIME those that get that priority.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from bisect import bisect
from collections import defaultdict
from itertools import accumulate
from pathlib import Path

WARMING, SECONDS = 2.5, 4


def threads(process: str) -> dict[Path, str]:
    names = {}
    for task in Path(f"/proc/{process}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
        except OSError:
            continue
        names[task] = "core" if task.name == process else name
    return names


def fields(path: Path) -> list[str]:
    try:
        return path.read_text().split()
    except OSError:
        return []


def stages(folder: str) -> dict[str, list[int]]:
    rows = defaultdict(list)
    for file in Path(folder).glob("*.txt"):
        for line in file.read_text().splitlines():
            name, counts = line.split(" ", 1)
            rows[name].append(json.loads(counts))
    return {name: list(map(sum, zip(*it, strict=True))) for name, it in rows.items()}


def usage(tasks: dict[Path, str], seconds: float) -> dict[Path, list[float]]:
    before = {task: fields(task / "schedstat") for task in tasks}
    time.sleep(seconds)
    return {
        task: [(int(b) - int(a)) / seconds for a, b in zip(first, last, strict=True)]
        for task, first in before.items()
        if first and (last := fields(task / "schedstat"))
    }


def measure(folder: str) -> None:
    bench = subprocess.Popen(
        [sys.argv[1], "bench", *sys.argv[2:]],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env={**os.environ, "STAGES": folder},
    )
    tasks: dict[Path, str] = {}
    while bench.poll() is None and "load-sender" not in tasks.values():
        time.sleep(0.1)
        tasks = threads(str(bench.pid))
    time.sleep(0.5)
    tasks = threads(str(bench.pid))
    for child in [it for task in tasks for it in fields(task / "children")]:
        tasks |= threads(child)
    cores = sorted(os.sched_getaffinity(0))
    for task, (nanos, _, _) in usage(tasks, 1).items():
        if (
            tasks[task] in os.environ.get("PIN", "").split(",")
            and nanos > 4e7
            and cores
        ):
            os.sched_setaffinity(int(task.name), [cores.pop(0)])
        if tasks[task] in os.environ.get("REAL_TIME", "").split(","):
            os.sched_setscheduler(int(task.name), os.SCHED_RR, os.sched_param(1))
    time.sleep(WARMING - 1.5)
    before, used, after = stages(folder), usage(tasks, SECONDS), stages(folder)
    wanted = r"(?m)^(?:rate|latency|cores|routers|syncs|check|fault|error) *(.*)"
    print(*re.findall(wanted, bench.communicate()[0]), sep="\n")
    for kind in ("core", "ledger", "router", "disk-log", "disk-bulk", "load-sender"):
        rows = [it for task, it in used.items() if tasks[task] == kind]
        ran, waited, runs = map(sum, zip([0, 0, 0], *rows, strict=True))
        count = sum(row[0] > 4e7 for row in rows)
        print(
            f"{count} {kind} {ran / 1e9:.2f}+{waited / 1e9:.2f} {runs / 1e3:.0f}k;",
            end=" ",
        )
    print()
    for name, counts in after.items():
        sums = list(
            accumulate(b - a for a, b in zip(before[name], counts, strict=True))
        )
        if name.startswith("_"):
            print(name[1:], sums[-1] // SECONDS // 1_000_000, end=" ")
            continue
        at = [bisect(sums, sums[-1] * part) * 10 - 10_000 for part in (0.5, 0.9, 0.99)]
        print(name, "/".join(map(str, at)), f"{sums[-1] // SECONDS // 1000}k;", end=" ")
    print()


with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
    measure(scratch)
