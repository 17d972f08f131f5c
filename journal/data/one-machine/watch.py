"""Runs `clockwork bench --json`, watches the kernel beside it, and says what went on in the slow ticks of 100 ms.

    watch.py [--trace | --brief] PROGRAM bench ...

`--trace` records every request to the disk, and needs root and `perf`. `--brief` prints one line.
"""

import glob
import itertools
import json
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

Ticks = dict[str, dict[int, float]]
VMSTAT = {"pgfault": "flt", "thp_fault_alloc": "thp", "compact_stall": "cmp", "pgsteal_kswapd": "rcl"}
EVENT = re.compile(r"\s*(.+?)\s+([\d.]+):\s+block:block_\w+_(\w+): \S+ (\w+) (?:\d+ )?(?:\(.*?\) )?(\d+) \+ (\d+)")


def counters() -> dict[str, float]:
    cpu = Path("/proc/stat").read_text().split(maxsplit=10)
    found = {"steal": 10.0 * int(cpu[8]), "busy": 10.0 * sum(int(cpu[it]) for it in (1, 2, 3, 6, 7))}
    for name, value in map(str.split, Path("/proc/vmstat").read_text().splitlines()):
        if name in VMSTAT:
            found[VMSTAT[name]] = int(value)
    return found


def threads() -> dict[str, tuple[str, list[int]]]:
    """Each thread's time on a core, its time in the queue for one, and its turns."""
    found = {}
    for task in glob.glob("/proc/[0-9]*/task/*"):
        try:
            name = re.sub(r"[-\d]+$", "", Path(task, "comm").read_text().strip())
            found[task] = (name, [int(it) for it in Path(task, "schedstat").read_text().split()])
        except OSError:
            pass
    return found


def quantiles(values: list[float], shares: tuple[float, ...] = (0.5, 0.99, 0.999)) -> str:
    values.sort()
    return "/".join(f"{values[int(share * (len(values) - 1))]:.2f}" for share in shares)


def disk(trace: str, origin: float, span: range, ticks: Ticks) -> None:
    script = ["perf", "script", "-i", trace, "-F", "comm,time,event,trace"]
    lines = subprocess.Popen(script, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout or []
    flying: dict[tuple[str, str], tuple[float, str, int]] = {}
    times: dict[str, list[float]] = defaultdict(list)
    sizes: Counter[str] = Counter()
    logged: set[str] = set()
    for match in filter(None, map(EVENT.match, lines)):
        thread, when, event, flags, sector, sectors = match.groups()
        at, key = float(when) - origin, ("F", "") if flags == "FF" else (flags[0], sector)
        if int(at * 10) not in span or (sectors == "0" and flags != "FF"):
            continue
        if event == "queue":
            logged |= {sector} if thread == "disk-log" else set()
        elif event == "issue":
            kind = key[0] + ("m" if "M" in flags else "" if key[0] != "W" else "log" if sector in logged else "")
            logged.discard(sector)
            flying[key] = (at, kind, int(sectors) * 512)
        elif key in flying:
            began, kind, size = flying.pop(key)
            times[kind].append(1e3 * (at - began))
            sizes[kind] += size
            tick = int(began * 10)
            ticks[kind + "MB"][tick] += size / 1e6
            if kind in ("F", "Wlog"):
                ticks[kind + "max"][tick] = max(ticks[kind + "max"][tick], 1e3 * (at - began))
    seconds = len(span) / 10
    ticks.pop("FMB", None)
    each = (f"{k} {len(v) / seconds:.0f}/s {sizes[k] / seconds / 1e6:.0f}MB {quantiles(v)}" for k, v in times.items() if len(v) > 5 * seconds)
    print("disk", "; ".join(each))


def summary(report: Any) -> None:
    step = report["steps"][0]
    usage = step["usage"]
    print(
        *(f"{step[it + '_ms']:.1f}" for it in ("p50", "p99", "p999", "max")),
        f"cores {sum(usage['node_cores'].values()):.1f} load {sum(usage['load_cores'].values()):.1f} steal {usage['steal_s']:.1f}",
        f"late {step['late_p99_ms']:.1f} refused {step['refused']} unknown {step['unknown']} evict {usage['evictions']}",
        f"checked {report['check'].get('records')} ckpt {usage['checkpoints']} msg {usage['messages_per_s'] / 1e3:.0f}k",
        step.get("archiver") or "",
    )
    stages = usage.get("stages", []) + [[it, usage[it]] for it in ("inside", "sync", "loan", "core_lateness") if it in usage]
    print(*(f"{name[:4]} {it['p50_ms']:.2f}/{it['p99_ms']:.1f}" for name, it in stages))
    cores = usage["node_cores_by_thread"].items()
    print(*(f"{name} {it['user']:.2f}+{it['system']:.2f}" for name, it in cores if sum(it.values()) > 0.05))


def brief(report: Any) -> None:
    step = report["steps"][0]
    usage = step["usage"]
    cores = {name: sum(it.values()) for name, it in usage["node_cores_by_thread"].items()}
    stages = dict(usage.get("stages", []))
    print(
        *(f"{step[it + '_ms']:.2f}" for it in ("p50", "p99", "p999")),
        f"cores {sum(usage['node_cores'].values()):.2f}",
        *(f"{name[0]}{cores.get(name, 0):.2f}" for name in ("router", "core", "ledger", "disk-log")),
        f"steal {usage['steal_s']:.1f} ref {step['refused']} ev {usage['evictions']} checked {report['check'].get('records')}",
        *(f"{name[:3]} {stages[name]['mean_ms']:.2f}/{stages[name]['p99_ms']:.1f}" for name in ("ledger", "sync", "agreement", "reply") if stages),
        f"late {step['late_p99_ms']:.1f}",
        *([f"arch {it['cores']:.1f} {it['most_memory_bytes'] / 1e9:.1f}GB behind {it['most_behind_s']:.1f}"] if (it := step.get("archiver")) else []),
    )


def waits(looks: list[tuple[float, dict[str, tuple[str, list[int]]]]]) -> None:
    (first_at, first), (last_at, last) = looks[0], looks[-1]
    sums: dict[str, list[float]] = defaultdict(lambda: [0.0] * 4)
    for task in first.keys() & last.keys():
        grown = [(after - before) / (last_at - first_at) for before, after in zip(first[task][1], last[task][1])]
        if grown[0] > 5e6 and re.match("router|core|clockwork|ledger|disk|encode", last[task][0]):
            sums[last[task][0]] = [a + b for a, b in zip(sums[last[task][0]], [1, *grown])]
    print("n run queue kwakes:", *(f"{k} {v[0]:.0f} {v[1] / 1e9:.2f} {v[2] / 1e9:.2f} {v[3] / 1e3:.0f};" for k, v in sums.items()))


def slow_ticks(p99: list[float], span: range, ticks: Ticks) -> None:
    names = [name for name, values in ticks.items() if max(values[it] for it in span) >= 1]
    print("ticks", *names)
    for low, high in ((0, 9), (9, 10), (10, 13), (13, 20), (20, 1e12)):
        if chosen := [it for it in span if low <= p99[it] < high]:
            print(f">{low} n={len(chosen)}", *(f"{statistics.fmean(ticks[n][it] for it in chosen):.1f}" for n in names))
    worst: list[int] = []
    for tick in sorted(span, key=lambda it: -p99[it]):
        if len(worst) < 7 and all(abs(tick - it) > 10 for it in worst):
            worst.append(tick)
            print(f"@{tick / 10} {p99[tick]:.0f}:", *(f"{max(ticks[n][tick], ticks[n][tick + 1]):.0f}" for n in names))


def logs(folder: str, started: float, span: range, ticks: Ticks) -> None:
    said: dict[str, list[str]] = defaultdict(list)
    for path in Path(folder).rglob("*.log"):
        for match in re.finditer(r"^(\d{4}-\S+Z)\s+(.*)", path.read_text(), re.MULTILINE):
            at = datetime.fromisoformat(match[1]).timestamp() - started
            if int(at * 10) in span:
                said[re.sub(r"[\d.]+", "", re.sub(r"^\w+ (node\S+ )?", "", match[2]))[:22]].append(f"{at:.0f}")
                ticks["checkpoint"][int(at * 10)] += "checkpoint at" in match[2]
                ticks["epoch"][int(at * 10)] += "adopted epoch" in match[2]
    for line, times in said.items():
        if line.startswith(("standing by", "adopted")):
            print(line[:11], len(set(times)), *sorted(set(times), key=int)[:8])


def spans(windows: Any, first: int, ticks: Ticks) -> None:
    """Each 10 s: its p99, and whether it had 0.5 s stolen, slow writes in a tenth of its ticks, a checkpoint, a new epoch."""
    for number, window in enumerate(windows):
        its = range(first + 100 * number, first + 100 * (number + 1))
        marks = {
            "s": sum(ticks["steal"][it] for it in its) >= 500,
            "d": sum(ticks["Wlogmax"][it] > 3 for it in its) >= 10,
            "c": any(ticks["checkpoint"][it] for it in range(its.start, its.stop + 80)),
            "e": any(ticks["epoch"][it] for it in its),
        }
        print(f"{window['p99_ms']:.1f}" + "".join(mark for mark, is_so in marks.items() if is_so), end=" ")
    print()


def main() -> None:
    is_traced, is_brief = sys.argv[1] == "--trace", sys.argv[1] == "--brief"
    command = [*sys.argv[1 + (is_traced or is_brief) :], "--json", *([] if is_brief else ["--keep-logs"])]
    offset, work = time.time() - time.monotonic(), Path(tempfile.mkdtemp(dir="/dev/shm"))
    record = f"perf record -q -a -k monotonic -e block:block_bio_queue,block:block_rq_issue,block:block_rq_complete -o {work}/trace"
    perf = subprocess.Popen(record.split()) if is_traced else None
    bench = subprocess.Popen(command, stdout=(work / "out").open("w"), stderr=(work / "err").open("w"))
    samples, looks = [], []
    while bench.poll() is None:
        samples.append((time.monotonic(), counters()))
        if len(samples) % 100 == 0:
            looks.append((time.monotonic(), threads()))
        time.sleep(0.04)
    if perf:
        perf.send_signal(signal.SIGINT)
        perf.wait()
    errors = (work / "err").read_text()
    if bench.returncode:
        print("FAILED", errors[-500:])
    report = json.loads((work / "out").read_text())
    if is_brief:
        shutil.rmtree(work)
        return brief(report)
    started, step = report["started_ns"] / 1e9, report["steps"][0]
    origin, span = started - offset, range(int(step["from_s"] * 10), int(step["to_s"] * 10))
    ticks: Ticks = defaultdict(lambda: defaultdict(float))
    for (began, before), (ended, after) in itertools.pairwise(samples):
        first, last = int((began - origin) * 10), int((ended - origin) * 10)
        share = 1.0 if first == last else (origin + (first + 1) / 10 - began) / (ended - began)
        for name in after:
            ticks[name][first] += share * (after[name] - before[name])
            ticks[name][last] += (1 - share) * (after[name] - before[name])
    if len(looks := [it for it in looks if int((it[0] - origin) * 10) in span]) > 1:
        waits(looks)
    if perf:
        disk(f"{work}/trace", origin, span, ticks)
    slow_ticks([it["p99_ms"] for it in report["ticks"]], span, ticks)
    for folder in re.findall(r"logs are in (\S+)", errors):
        logs(folder, started, span, ticks)
        shutil.rmtree(folder)
    spans(step["windows"], span.start, ticks)
    summary(report)
    shutil.rmtree(work)


main()
