#!/usr/bin/env python3
"""Counts what each kind of process does in an idle cluster: count.py PROGRAM SHARDS ROUTERS SPARES SLOT_MS [RATE]"""

import collections
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

SECONDS = 6
Counts = dict[str, float]


def counters(pid: int, url: str | None) -> Counts:
    found: Counts = collections.defaultdict(float)
    if url:
        text = urllib.request.urlopen(url, timeout=20).read().decode()
        for way in ("sent", "received"):
            found[way] = sum(
                map(
                    float,
                    re.findall(
                        rf"^clockwork_datagrams_{way}_total\S* (\S+)",
                        text,
                        re.MULTILINE,
                    ),
                )
            )
    found["at"] = time.monotonic()
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip()
            ran, _, wakes = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue
        found["cpu_ms"] += ran / 1e6
        found["wakes"] += wakes
        found[f"ms {name}"] += ran / 1e6
        found[f"wakes {name}"] += wakes
    found["read_kB"] = int(Path(f"/proc/{pid}/io").read_text().split()[1]) / 1e3
    return found


def levels(pid: int) -> Counts:
    status = dict(
        line.split(":") for line in Path(f"/proc/{pid}/status").read_text().splitlines()
    )
    files = len(os.listdir(f"/proc/{pid}/fd"))
    return {
        "threads": int(status["Threads"]),
        "files": files,
        "MiB": int(status["RssAnon"].split()[0]) / 1024,
    }


def measure(program: str, cluster: list[str]) -> None:
    began = time.monotonic()
    output = subprocess.run(
        [program, "status", *cluster, "--json"], capture_output=True, check=False
    ).stdout
    status = json.loads(output.splitlines()[-1])
    epochs = sum(shard["epoch"] or 0 for shard in status["shards"])
    print(
        f"status took {time.monotonic() - began:.2f} s; {epochs} epochs; load average {os.getloadavg()[0]:.0f}"
    )
    kinds = ("nodes", "routers", "spares", "voters")
    everyone = [
        (kind, it["pid"], None if kind == "voters" else it["metrics_url"])
        for kind in kinds
        for it in status[kind]
        if it["pid"]
    ]
    before = [counters(pid, url) for _, pid, url in everyone]
    time.sleep(SECONDS)
    rows = collections.defaultdict(list)
    for (kind, pid, url), first in zip(everyone, before, strict=True):
        last = counters(pid, url)
        rows[kind].append(
            {key: (last[key] - first[key]) / (last["at"] - first["at"]) for key in last}
            | levels(pid)
        )
    for kind, found in rows.items():
        keys = [
            "sent",
            "received",
            "wakes",
            "cpu_ms",
            "read_kB",
            "threads",
            "files",
            "MiB",
        ]
        if os.environ.get("THREADS"):
            keys += [key for key in found[0] if " " in key and found[0][key] >= 0.2]
        columns = {key: [row.get(key, 0) for row in found] for key in keys}
        print(
            f"{len(found):4} {kind:8}",
            ", ".join(
                f"{key} {statistics.median(it):.4g}/{max(it):.4g}"
                for key, it in columns.items()
            ),
        )


def main() -> None:
    program, shards, routers, spares, slot_ms, *rate = sys.argv[1:]
    folder = tempfile.mkdtemp(dir="/dev/shm", prefix="count-")
    sizes = [
        "account_memory=8MiB",
        "id_memory=16MiB",
        "log_bytes=8MiB",
        "witness_bytes=8MiB",
        "feed_bytes=0",
    ]
    sizes += ["frame_bytes=32KiB", f"slot_micros={int(slot_ms) * 1000}"]
    command = [
        program,
        "dev",
        "--dir",
        folder,
        "--shards",
        shards,
        "--routers",
        routers,
        "--spares",
        spares,
        "--no-archive",
    ]
    cluster, began = ["--cluster", f"{folder}/cluster.toml"], time.monotonic()
    children = [
        subprocess.Popen(
            command + [f"--set={it}" for it in sizes], stdout=subprocess.DEVNULL
        )
    ]
    try:
        while not Path(cluster[1]).exists() and children[0].poll() is None:
            time.sleep(0.1)
        subprocess.run(
            [program, "wait", "--seconds=90", *cluster],
            stdout=subprocess.DEVNULL,
            check=False,
        )
        print(
            f"== {' '.join(sys.argv[2:])}: served after {time.monotonic() - began:.1f} s"
        )
        if rate:
            load = f"load --accounts 20000 --opening-balance 1000000 --limit 0 --gateways {4 * int(routers)} --seconds 14 --rate {rate[0]}"
            children.append(subprocess.Popen([program, *load.split(), *cluster]))
        time.sleep(5)
        measure(program, cluster)
        for child in children[1:]:
            child.wait()
    finally:
        children[0].terminate()
        children[0].wait()
        if logs := os.environ.get("LOGS"):
            shutil.copytree(
                folder,
                logs,
                ignore=lambda _, names: [it for it in names if not it.endswith(".log")],
                dirs_exist_ok=True,
            )
        shutil.rmtree(folder)


main()
