"""Runs `bench` and prints its latencies by stage. Usage: stages.py PROGRAM FLAGS..."""

import json
import shutil
import subprocess
import sys
from datetime import datetime
from pathlib import Path
from statistics import median

# Each stage begins with the first such event on a spare.
STAGES = {
    "copy": 'event="copying"',
    "load": "is loading",
    "catch up": 'event="recovered"',
    "seal": 'event="split"',
}


def brief(figures: dict[str, float]) -> str:
    misses = figures["refused"] + figures["unknown"]
    return f"{min(figures['p99_ms'], 9999):.1f}/{figures['max_decided_ms']:.0f}" + (f" MISSED {misses}" * bool(misses))


def show_stages(report: dict, lines: list[str]) -> None:
    def times(text: str) -> list[float]:
        stamps = [line.split()[0].replace("Z", "+00:00") for line in lines if text in line and "witness_of" not in line]
        seconds = [datetime.fromisoformat(stamp).timestamp() - report["started_ns"] / 1e9 for stamp in stamps]
        return sorted(round(second, 1) for second in seconds if second > 0)

    for stage, text in STAGES.items():
        print(stage, *times(text)[:4], end="; ")
    print("standbys called", sum("stretch_began" in line for line in lines))
    print("each second, the median tick's p99 and the longest:")
    for second in range(min(len(report["ticks"]) // 10, 110)):
        ticks = report["ticks"][second * 10 :][:10]
        p99, longest = median(it["p99_ms"] for it in ticks), max(it["max_decided_ms"] for it in ticks)
        mark = f"[{second}] " * (second % 5 == 0)
        print(f"{mark}{min(p99, 999):.0f}/{longest:.0f}{'R' * any(it['refused'] for it in ticks)}", end=" ")
    print()


def main() -> None:
    command = [sys.argv[1], "bench", "--json", "--keep-logs", *sys.argv[2:]]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if not done.stdout:
        sys.exit(done.stderr)
    report = json.loads(done.stdout)
    folder = Path(done.stderr.split("logs are in ")[1].split()[0])
    finding, step = report["finding"], report["steps"][0]
    if "steps" in finding:
        print("; ".join(f"{it['what']} {it['seconds']:.1f} s {brief(it['meanwhile'])}" for it in finding["steps"]))
    else:
        show_stages(report, [line for log in folder.glob("*.log") for line in log.read_text().splitlines()])
    shutil.rmtree(folder)
    usage = step["usage"]
    print(f"{finding['seconds']:.1f} s;", *(f"{it} {brief(finding[it])};" for it in ("beforehand", "meanwhile", "afterwards")))
    print(*(f"{it} {usage[it]['p99_ms']}/{usage[it]['max_ms']};" for it in ("inside", "sync", "core_iteration", "core_lateness")))
    print(
        f"worst 10 s {step['worst_10s_p99_ms']:.1f}; load late {step['late_max_ms']:.0f}; steal {usage['steal_s']:.0f} s;",
        f"evictions {usage['evictions']}; seed {report['setup']['seed']}; exit {done.returncode}",
    )


main()
