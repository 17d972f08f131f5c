"""Runs `bench` once for each scenario, and times the steps of each change of epoch from the logs.

measure.py PROGRAM "SCENARIO [OPTIONS]"... -- OPTIONS
"""

import re
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path

split = sys.argv.index("--")
program, scenarios, options = sys.argv[1], sys.argv[2:split], sys.argv[split + 1 :]


def steps(folder: str) -> str:
    """For each shard and epoch, in milliseconds: last entry to standby's base + to seal + to proposal + to swap + to last member."""
    events = []
    for log in Path(folder).glob("*/[rs]*.log"):
        for line in log.read_text().splitlines():
            if event := re.search(r'event="(\w+)"(?: witness_of=(\d+))?', line):
                events.append((datetime.fromisoformat(line.split()[0]).timestamp() * 1e3, event[2] or log.stem[-1], event[1], line))
    events.sort()
    shown = []
    for shard, epoch in sorted({(it[1], int(re.findall(r"epoch (\d+)", it[3])[0])) for it in events if it[2] == "sealed"}):
        def times(text: str) -> list[float]:
            return [it[0] for it in events if it[1] == shard and text in it[3]]  # noqa: B023

        sealed, proposed, began = times(f"sealed epoch {epoch}:")[0], times(f"proposing epoch {epoch + 1} "), times(f"serving in epoch {epoch + 1} ")
        calls = [it for it in events if it[1] == shard and it[2] == "stretch_began" and 0 < sealed - it[0] < 40]
        before = f"{calls[-1][0] - int(re.findall('slot ([0-9]+)', calls[-1][3])[0]) - 1:.0f}+{sealed - calls[-1][0]:.0f}" if calls else ""
        if began:
            shown.append(f"{before}|{proposed[0] - sealed:.1f}+{began[0] - proposed[0]:.1f}+{began[-1] - began[0]:.1f}")
    return " ".join(shown[:8])


for scenario in scenarios:
    with tempfile.TemporaryDirectory() as folder:
        command = [program, "bench", "--dir", folder, "--keep-logs", *options, "--scenario", *scenario.split()]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        wanted = r"\d+ refused, \d+ unknown|(?<=latency   )p50 \S+|steal \S+|(?:router|core|ledger) [0-9.+]+|highest latency [^;]*|at p99 \S+|back in +\S+ \S+|syncs +p50 \S+ p99 \S+|check +\w+"
        figures = " ".join(", ".join(re.findall(wanted, run.stdout)).split())
        print(f"{scenario}: {figures or run.stderr[-300:]}; {steps(folder)}")
