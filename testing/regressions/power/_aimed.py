"""Cuts the power of every machine just before a chosen disk call of one process, under load, and then checks every answer.

The disks, the load and the checks are those of power_cuts_lose_nothing.py, which draws its faults. Here each cut is named. The thread is
held at its call until the power is off, so a cut cannot miss, and one whose call never comes fails the script.
"""

import random
import re
import sys
import time

import lib
import power_cuts_lose_nothing as cuts
from launcher.waiting import until

# A busy host evicts nobody, so each process keeps the role that the script expects.
CALM = {"crash_after": 500, "hung_after": 10_000, "evict_slow_replicas": "false", "replace_after_millis": 900_000}
SECONDS_TO_REACH = 90


class AimedCuts(cuts.Round):
    """Two replicas, a spare, a voter and an archiver, each on a disk that keeps only what POSIX promises. It needs /dev/fuse."""

    def __init__(self, **sizes):
        cuts.prepare()
        cuts.SIZES |= CALM | {"checkpoint_every": "256KiB"} | sizes
        super().__init__(random.Random(0), "strict", replicas=2, spares=1)
        self.points, self.count = {name: self.c.points(name) for name in self.servers}, 0

    def __enter__(self):
        return self

    def __exit__(self, kind, error, trace):
        try:
            if error:
                raise error
            self.load.stop()
            self.heal()
            history = self.check()
        except cuts.Broken as broken:
            print("BUG:", *str(broken).split())
            sys.exit(1)
        finally:
            self.close()
            cuts.clean_up()
        print(f"held: all {self.count} cuts came at their calls, and the history of {len(history)} changes has all {len(self.load.answers)} answers")

    def serve(self):
        self.heal()
        self.load = self.load or cuts.Load(self.c, 0)

    def cut_before(self, name, call, scene=lambda: None, skip=0, destroys=None):
        """`call` is a pause point and a pattern for the path. `scene` brings it about, if the load alone does not.

        The disk that it `destroys` comes back empty, so that the answers rest on the others.
        """
        point, path = call.split()
        self.serve()
        trap = self.points[name].trap(point, where=rf"/data/(members/s0-witness/)?{path}( |$)", skip=skip)
        scene()
        lib.reach(trap, SECONDS_TO_REACH)
        self.kill(self.names)
        trap.release()
        self.finish_cut(f"{name} before {trap.fired[0]}", destroys)

    def cut_at_libc_call(self, name, opening, number, scene=lambda: None):
        """For the voter and the archiver, whose files are in no store. Each call counts twice, from the first that matches `opening`."""
        self.serve()
        self.aims[name].arm(opening, "*", number, pids=[self.c.procs[it].pid for it in self.names if it not in (name, "r1s0")])
        scene()
        hit = until(self.aims[name].hit, SECONDS_TO_REACH, 0.002) or lib.give_up(f"{name} did not make call {number} from `{opening}` on")
        self.kill(self.names)
        self.aims[name].disarm()
        self.finish_cut(f"{name} {hit}")

    def finish_cut(self, when, destroys=None):
        """Every other cut leaves nothing that was not synced, and the others leave some of it."""
        self.count += 1
        print(time.strftime("%T"), "cut", re.sub(r"/\S*/disk-\w+", "", when), flush=True)
        for number, disk in enumerate(self.disks.values(), 1):
            disk.cut(self.count % 2 * (100 * self.count + number))
        if destroys:
            self.destroy(destroys)
        self.heal()
        self.check_logs()
