"""One shard with the timing that `init` chooses for many machines, behind two routers, under about its share of the peak."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

from _mounts import enter_own_mounts, mount
from lib import Cluster, give_up

RATE = 375_000


class BusyShard(Cluster):
    """Replica r0s0 is in the site east, r1s0 in west, and the spares in north."""

    def __init__(self, spares, **options):
        # A slow disk is not the trigger.
        enter_own_mounts()
        mount("-t", "tmpfs", "disks", "/dev/shm")
        os.environ["REGRESSION_TMP"] = "/dev/shm"
        timing = {"slot_micros": 2000, "crash_after": 35, "suspect_after": 8, "skew_bound_micros": 1500, "frame_bytes": "123KiB"}
        sizes = {"log_bytes": "384MiB", "witness_bytes": "384MiB", "id_memory": "640MiB", "feed_bytes": "64MiB"}
        sizes |= {"reserve_disk": "false", "touch_id_memory": "false", "replace_after_millis": 600_000}
        super().__init__(sys.argv[1], 7400, spares=spares, routers=2, voters=None, **timing | sizes | options)

    def cli(self, *words, **options):
        if words[0] == "init":
            north = words[words.index("--spares") + 1]
            words += ("--site", "east=127.0.0.10,127.0.0.150", "--site", "west=127.0.0.11,127.0.0.151", "--site", f"north={north}")
        return super().cli(*words, **options)

    def metric(self, name, pattern):
        return sum(map(float, re.findall(rf"^clockwork_{pattern} (\S+)$", self.get(name, "/metrics")[1], re.MULTILINE)))

    def threads(self, name, kind):
        tasks = Path(f"/proc/{self.procs[name].pid}/task").iterdir()
        return [int(it.name) for it in tasks if (it / "comm").read_text().startswith(kind)]

    def start_load(self, seconds):
        terms = f"--accounts 100000 --opening-balance 1000000000 --limit 0 --gateways 100 --rate {RATE} --seconds {seconds} --json"
        self.procs["load"] = subprocess.Popen(
            [self.bin, "load", "--cluster", self.file, "--settle-seconds", "10", *terms.split()],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        if not any("load started" in line for line in self.procs["load"].stderr):
            give_up("the load did not start")

    def await_load(self):
        """The load tool's figures for each second."""
        output, errors = self.procs["load"].communicate(timeout=120)
        return json.loads(output.splitlines()[-1])["seconds"] if output else give_up(errors)


def misses(seconds):
    return sum(it["refused"] + it["unknown"] for it in seconds)
