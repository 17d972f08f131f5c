"""Records how long a test took, in the rows that xtask/src/times.rs reads."""

import ctypes
import os

from launcher.processes import stat_of

PR_SET_CHILD_SUBREAPER = 36


def record(stage: str, name: str, has_passed: bool = False, wall: float = 0, cpu: float = 0) -> None:
    """The last row for a test counts, so a row that is written at its start marks one that never ends."""
    if path := os.environ.get("CLOCKWORK_TIMES"):
        with open(path, "a") as file:
            file.write(f"{stage}\t{name}\t{'passed' if has_passed else 'failed'}\t{wall:.1f}\t{cpu:.1f}\n")


def adopt_orphans() -> None:
    """The nodes of a killed `clockwork dev` then stay among this process's descendants, and their time counts."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)


def cpu_seconds(root: int) -> float:
    """What a process and its descendants have used so far."""
    stats = {pid: stat for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if (stat := stat_of(pid))}
    family = [root]
    for parent in family:
        family += [pid for pid, stat in stats.items() if stat[1] == str(parent)]
    return sum(int(ticks) for pid in family for ticks in stats[pid][11:15]) / os.sysconf("SC_CLK_TCK")
