"""A replica whose checkpoint is stuck throttles its whole shard to a trickle, and is not left out although a spare stands by.

    python3 stuck_checkpoint_throttles_the_shard.py BINARY [--control] [--log MIB] [--seconds S]

Steps: two replicas, a spare and three voters, with a log of 256 MiB, take 40,000 payments a second from `clockwork load`. Before
that, an issuer rewrites profiles, only to fill the log sooner. ONE read or write of a checkpoint's file
hang on r0s0, as a request that the device never completes does. Its log still syncs at once.

Expected (SPARE-7, FAULT-3): r0s0 makes way for the witness, within seconds of holding up its shard, and payments go on.
Came: r0s0 stays a member. From 70% of its log on, it has both sequencers halve their frames, down to one request in a slot, and
most payments are refused. Its disk counts as hung only once the log is full, which the throttle itself puts off.

--control hangs the same replica's log too, at the same fullness. It is then left out at once.
"""

import os
import subprocess
import sys
import time

import lib
from _common import HangingDisk, metric
from lib import log_to

option = lambda name, usual: int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else usual
control, log_mib, seconds, RATE = "--control" in sys.argv, option("--log", 256), option("--seconds", 45), 40000
c = lib.Cluster(
    sys.argv[1],
    7000,
    spares=1,
    voters=3,
    log_bytes=f"{log_mib}MiB",
    witness_bytes="512MiB",
    reserve_disk="false",
    feed_bytes=0,
    replace_after_millis=300000,
)
disk = HangingDisk(c, "r0s0")
c.up(edges=0)
fullness = lambda: metric(c, "r0s0", "log_fullness_ratio")
w, profile = lib.Wire(c, "r1s0", "issuer", timeout=10), os.urandom(4096)
w.one(16, lib.new_id(), 10**9, 0, bytes(8) + profile)
disk.hang_one_call()
deadline = time.time() + 60
while fullness() < 0.76 and c.wait(["r0s0"], 5):
    if time.time() > deadline:
        lib.give_up("the log did not fill")
    w.many([(17, lib.new_id(), 10**9, 0, profile) for _ in range(100)])
disk.need_hung()
if not c.wait(seconds=10):
    if c.ready("r1s0"):
        print("held: r0s0 was left out before it held anything up")
        sys.exit(0)
    lib.give_up("the shard does not serve")

c.procs["load"] = subprocess.Popen(
    [
        c.bin,
        "load",
        "--cluster",
        c.file,
        "--accounts",
        "1000",
        "--opening-balance",
        str(10**12),
        "--limit",
        "0",
        "--gateways",
        "2",
        "--mix",
        "authorize",
        "--rate",
        str(RATE),
        "--seconds",
        str(seconds),
        "--settle-seconds",
        "2",
        "--threads",
        "1",
    ],
    stdout=log_to(c.dir + "/load.log"),
    stderr=subprocess.STDOUT,
)
decided = lambda: metric(c, "r1s0", "idempotency_entries")
time.sleep(2)
if control:
    disk.hang_the_log()
before, starved, least, says = decided(), 0, RATE, None
for second in range(seconds - 4):
    time.sleep(1)
    now = decided()
    rate, before = max(0, int(now - before)), now
    starved += rate < RATE / 2
    least = min(least, rate)
    if starved == 10 and says is None:
        says = c.cli("status").returncode
    if second % 5 == 0:
        print(f"{second:3} s: {rate} decided a second, r0s0 ready {c.ready('r0s0')}, its log {fullness():.1%} full", flush=True)
try:
    c.procs["load"].wait(20)
except subprocess.TimeoutExpired:
    pass
print(c.log("load")[-600:])
if starved > 8:
    print(f"BUG: for {starved} s under half of {RATE} payments a second were decided, as few as {least}, beside a ready spare; status exited {says}")
    sys.exit(1)
print(f"held: under half of the payments were decided for {starved} s")
