"""Runs the benchmark, changes a trial's switches every so often, and compares the variants within that one run.

    flip.py SECONDS_EACH 'VARIANT VARIANT ...' PROGRAM bench ...

A variant is `name=value,name=value`. With 0 seconds, the one variant's time line is printed instead.
"""

import glob
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean, quantiles

FOLDER = Path("/dev/shm/trial")
KINDS = ["router", "core", "ledger", "disk-log", "disk", "other", "load"]
# Threads that have ended keep their time.
SEEN: dict[str, tuple[str, float]] = {}


def counters() -> Counter[str]:
    """Seconds on a core by kind of thread, seconds stolen, megabytes written and thousands of page faults."""
    found: Counter[str] = Counter()
    servers = {it.name.removeprefix("phase") for it in FOLDER.glob("phase*")}
    for task in glob.glob("/proc/[0-9]*/task/*"):
        try:
            name = Path(task, "comm").read_text()
            if name.startswith(("trial", "python")):
                continue
            kind = next((it for it in KINDS if name.startswith(it)), "core" if name.startswith("clockwork") else "other")
            ran = int(Path(task, "schedstat").read_text().split()[0]) / 1e9
            SEEN[task] = (kind if task.split("/")[2] in servers else "load", ran)
        except OSError:
            pass
    for kind, ran in SEEN.values():
        found[kind] += ran
    found["steal"] = int(Path("/proc/stat").read_text().split()[8]) / 100
    vmstat = dict(map(str.split, Path("/proc/vmstat").read_text().splitlines()))
    found["MB"], found["kflt"] = int(vmstat["pgpgout"]) / 1e3, int(vmstat["pgfault"]) / 1e3
    return found


def phase() -> int:
    """1 while accounts are written, 2 for pages, and 4 as files are removed."""
    bits = 0
    for path in FOLDER.glob("phase*"):
        bits |= int(path.read_text() or 0)
    return bits


def main() -> None:
    each, variants = float(sys.argv[1]), sys.argv[2].split()
    shutil.rmtree(FOLDER, ignore_errors=True)
    FOLDER.mkdir()
    bench = subprocess.Popen([*sys.argv[3:], "--json"], stdout=(FOLDER / "out").open("w"), stderr=(FOLDER / "err").open("w"))
    spells, order = [], []
    while bench.poll() is None:
        order = order or random.sample(variants, len(variants))
        variant = order.pop()
        (FOLDER / "next").write_text(variant)
        os.rename(FOLDER / "next", FOLDER / "knobs")
        time.sleep(0.12 if each else 0)
        began, before, bits = time.time(), counters(), 0
        while time.time() < began + (each or 3):
            bits |= phase()
            time.sleep(0.04)
        ended, after = time.time(), counters()
        spells.append((variant, bits, began, ended, {it: (after[it] - before[it]) / (ended - began) for it in after}))
    if bench.returncode:
        print("FAILED", (FOLDER / "err").read_text()[-400:])
    report = json.loads((FOLDER / "out").read_text())
    started, step = report["started_ns"] / 1e9, report["steps"][0]
    groups = defaultdict(list)
    for variant, bits, began, ended, used in spells:
        if step["from_s"] <= began - started and ended - started <= step["to_s"]:
            ticks = report["ticks"][int((began - started) * 10) + 1 : int((ended - started) * 10)]
            groups[f"{variant}/{min(bits & 3, 2)}" if each else f"{began - started:02.0f}/{bits}"].append((ticks, used))
    print("p50, the ticks' p99 at 50/75/95%, servers =", *KINDS, "steal MB kflt")
    for name, members in sorted(groups.items()):
        ticks = [tick for it, _ in members for tick in it]
        cuts = quantiles([it["p99_ms"] for it in ticks], n=20, method="inclusive")
        mean = {it: fmean(used.get(it, 0) for _, used in members) for it in [*KINDS, "steal", "MB", "kflt"]}
        digits = 2 if each else 1
        line = [f"{name}", *([f"n{len(members)}"] if each else []), f"{quantiles([it['p50_ms'] for it in ticks])[1]:.{digits}f}"]
        line += [f"{cuts[9]:.1f}/{cuts[14]:.1f}/{cuts[18]:.1f}", *([f"{sum(mean[it] for it in KINDS[:-1]):.2f}"] if each else [])]
        line += [*(f"{mean[it]:.{digits}f}" for it in [*KINDS, "steal"]), f"{mean['MB']:.0f} {mean['kflt']:.0f}"]
        print(re.sub(r" 0\.", " .", " ".join(line)))
    usage = step["usage"]
    print(*(f"{it['p99_ms']:.1f}" for it in step["windows"]), "|", *(f"{step[it + '_ms']:.2f}" for it in ("p50", "p99", "p999")), end=" ")
    print(f"cores {sum(usage['node_cores'].values()):.2f} steal {usage['steal_s']:.1f} ref {step['refused']} ev {usage['evictions']}", end=" ")
    print(f"ckpt {usage['checkpoints']} checked {report['check'].get('records')}")


main()
