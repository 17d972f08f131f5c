"""Runs `clockwork bench` and prints what the nodes, the disk and the host did in each 10 s and in the worst seconds.

Usage: timeline.py CLOCKWORK [flags of bench]. The cluster is made under $TMPDIR.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path


def look(folder: Path) -> Counter[str]:
    """Counters summed over the nodes, the host's counters, and the highest value of each gauge."""
    seen: Counter[str] = Counter(at=time.time())
    for file in folder.glob("*/cluster.toml"):
        for address in re.findall(
            r'^[^#]*?metrics = "(127[0-9.:]+)"', file.read_text(), re.MULTILINE
        ):
            try:
                page = (
                    urllib.request.urlopen(f"http://{address}/metrics", timeout=0.3)
                    .read()
                    .decode()
                )
            except OSError:
                continue
            for name, value in re.findall(
                r"^clockwork_(\S+) (\S+)$", page, re.MULTILINE
            ):
                seen[name] += float(value)
                seen["max " + name] = max(seen["max " + name], float(value))
    seen["steal"] = int(Path("/proc/stat").read_text().split()[8]) * 10
    for line in Path("/proc/vmstat").read_text().splitlines():
        seen[line.split()[0]] = int(line.split()[1])
    for row in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"[sv]d[a-z]|nvme\dn\d", row[2]):
            seen.update(
                read=int(row[5]) * 512,
                written=int(row[9]) * 512,
                writes=int(row[7]),
                discarded=int(row[16]) * 512,
            )
    return seen


def line(
    at: int, ticks: list[dict[str, float]], a: Counter[str], b: Counter[str]
) -> str:
    def grew(name: str) -> float:
        return b[name] - a[name]

    def rate(name: str, unit: float = 1e6) -> float:
        return grew(name) / max(grew("at"), 1e-3) / unit

    def longest(name: str) -> float:
        bounds = [
            float(key.split('"')[1])
            for key in b
            if key.startswith(name + "_bucket") and grew(key) >= grew(name + "_count")
        ]
        return min(1e3 * min(bounds, default=0), 9999)

    p99 = sorted(min(tick["p99_ms"], 9999) for tick in ticks) or [0]
    cells = [
        at,
        p99[len(p99) // 2],
        p99[-1],
        sum(tick["refused"] for tick in ticks) / 1e3,
    ]
    cells += [longest(name + "_seconds") for name in ("sync", "iteration", "lateness")]
    cells += [
        1e4 * grew("sync_seconds_sum") / (grew("sync_seconds_count") or 1),
        rate("iteration_seconds_sum", 0.01),
    ]
    cells += [
        rate("written"),
        rate("read"),
        rate("discarded"),
        rate("checkpoint_written_bytes_total"),
        grew("checkpoints_total"),
    ]
    cells += [
        100 * b["max log_fullness_ratio"],
        100 * b["max id_memory_bytes"] / (b["max id_memory_limit_bytes"] or 1),
    ]
    cells += [
        b["max throttle"],
        b["max disk_available_bytes"] / 1e9,
        rate("pgfault", 1e3),
        rate("steal", 1),
    ]
    return " ".join(f"{cell:.0f}" for cell in cells)


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as name,
        tempfile.TemporaryFile("w+") as out,
        tempfile.TemporaryFile("w+") as err,
    ):
        folder, looks = Path(name), []
        command = [
            sys.argv[1],
            "bench",
            "--json",
            "--keep-logs",
            "--dir",
            name,
            *sys.argv[2:],
        ]
        bench = subprocess.Popen(command, stdout=out, stderr=err)
        while bench.poll() is None:
            looks.append(look(folder))
            time.sleep(max(0, looks[0]["at"] + len(looks) - time.time()))
        out.seek(0)
        err.seek(0)
        print(
            "".join(it for it in err if not re.match(r"[a-z ]+: [0-9.]+[kMG]?$", it)),
            end="",
        )
        report = json.loads(out.read() or "{}")
        ticks = report.get("ticks", [])
        print(
            "p99 of each 10 s:",
            *(
                f"{min(it['p99_ms'], 9999):.1f}"
                for step in report.get("steps", [])
                for it in step["windows"]
            ),
        )
        last = max(looks, key=lambda it: it["requests_total"])
        print(
            {
                key.split('"')[3]: count
                for key, count in last.items()
                if count and re.match("answers_total.*(refused|unknown)", key)
            }
        )
        # The load begins as soon as its last gateways have connected.
        connected = max(it["gateway_connections"] for it in looks)
        start = next(
            at
            for at, it in enumerate(looks)
            if it["gateway_connections"] >= 0.95 * connected
        )
        print(
            "the load began at", time.strftime("%M:%S", time.gmtime(looks[start]["at"]))
        )
        print(
            "s, p99 of the median and the worst tick, refused k; longest sync, iteration, lateness; mean sync in 0.1 ms, core threads % busy; MB/s written, read, discarded,"
        )
        print(
            "of checkpoints; checkpoints, log %, IDs %, throttle, free GB, k faults/s, stolen ms/s"
        )

        def span(at: int, length: int) -> str:
            first, end = (
                looks[min(max(start + it, 0), len(looks) - 1)]
                for it in (at, at + length)
            )
            return line(
                at, ticks[max(10 * at, 0) : max(10 * (at + length), 0)], first, end
            )

        seconds = len(ticks) // 10 or len(looks) - start
        step = 10 if seconds > 40 else 1
        for at in range(-start // step * step, seconds, step):
            print(span(at, step))
        if step > 1:
            print("the worst seconds")
            worst = sorted(
                range(len(ticks) // 10),
                key=lambda at: (
                    -sum(min(it["p99_ms"], 999) for it in ticks[10 * at : 10 * at + 10])
                ),
            )
            for at in sorted({near for bad in worst[:15] for near in (bad, bad + 1)}):
                print(span(at, 1))
        lines = sorted(
            f"{it[14:23]} {log.stem} {it[27:170]}"
            for log in folder.glob("*/[rs]*.log")
            for it in log.read_text().splitlines()
        )
        print(
            *[it for it in lines if re.search("WARN|ERROR|seal|epoch", it)][:30],
            sep="\n",
        )


main()
