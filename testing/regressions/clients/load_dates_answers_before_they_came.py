"""`clockwork load` dates some answers before they came, so `clockwork check` says that a sound cluster broke real-time order.

Promises: CORE-3 and CORE-4 as the product's own tools report them, and docs/reference/load.md on the history's `answered`.

Steps: one shard, so that no clock has a say in the order. `load` has two threads with one gateway each. Each of its reads from a
socket begins 3 ms late, as on a busy host. Requests take 15 ms from one router to the shard. The two routers are paused in turn, so
that a gateway has answers on two sockets.

Expected: `check` finds nothing, and no answer is dated before its slot was closed.
Came: the answers from the second socket get the time that was read for the first.
--control: `load` has one thread, which cannot send between those two reads. Only the verdict of `check` counts then.
--starved: no strace and no pauses, but two shards and twice as many busy loops as cores. That shows it only now and then.
Needs strace.
"""

import os
import signal
import struct
import subprocess
import sys
import time

from lib import Cluster, give_up

CONTROL, STARVED = "--control" in sys.argv, "--starved" in sys.argv
TERMS = ["--accounts", "2000", "--opening-balance", "100000000", "--limit", "0"]
READS = "recvmmsg,recvmsg,recvfrom"

cluster = Cluster(
    sys.argv[1],
    7400,
    shards=1 + STARVED,
    spares=1,
    voters=3,
    reserve_disk="false",
    touch_id_memory="false",
    witness_bytes="256MiB",
    routers=0 if STARVED else 2,
).up(0)
history = cluster.dir + "/history"
threads = 4 if STARVED else 2
command = [
    cluster.bin,
    "load",
    "--cluster",
    cluster.file,
    *TERMS,
    "--history",
    history,
    "--seconds",
    "20",
    "--rate",
    "100000" if STARVED else "20000",
    "--gateways",
    str(threads),
    "--threads",
    str(1 if CONTROL else threads),
]
if STARVED:
    for number in range(2 * len(os.sched_getaffinity(0))):
        cluster.procs[f"loop{number}"] = subprocess.Popen(["sh", "-c", "while :; do :; done"])
else:
    cluster.cli("fault", "network", "router0", "--delay-micros", 15000, check=True)
    command = ["strace", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", f"trace={READS}", "-e", f"inject={READS}:delay_enter=3000", *command]
load = cluster.procs["load"] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
if not any("load started" in line for line in load.stderr):
    give_up("the load did not start")
while load.poll() is None:
    for router in cluster.routers:
        cluster.sig(router, signal.SIGSTOP)
        time.sleep(0.15)
        cluster.sig(router, signal.SIGCONT)
        time.sleep(0.4)
    time.sleep(0.05)
if load.returncode:
    give_up("the load failed: " + load.stderr.read()[-300:])

with open(history, "rb") as file:
    leads = [slot * 10**6 - answered for answered, slot in struct.iter_unpack("<56xQQ24x", file.read()) if slot]
early = [lead for lead in leads if lead > 0]
print(f"{len(early)} of {len(leads)} answers are dated before their slot began, by up to {max(early, default=0) / 1e6:.1f} ms")
checked = cluster.cli("check", history, *TERMS)
print(checked.stdout[:900])
if checked.returncode and "real time" not in checked.stdout:
    give_up("the check failed for another reason: " + checked.stderr[-300:])
sys.exit(1 if checked.returncode or (early and not CONTROL) else 0)
