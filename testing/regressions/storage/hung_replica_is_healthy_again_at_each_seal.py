"""A replica whose full log waits for a stuck checkpoint stops its shard: each seal makes it "healthy again", so it stays a member.

    python3 hung_replica_is_healthy_again_at_each_seal.py BINARY [--control]

Steps: two replicas, a spare and three voters. ONE read or write of a checkpoint's file hangs on r0s0. All its
other calls, and its log's syncs, go on. An issuer rewrites a profile, only to fill the log of 64 MiB sooner. `clockwork load`
then sends a steady 40,000 payments a second. Once r0s0's log is full, another gateway sends a payment every 20 ms to r1s0, for 20 s.

Expected (FAULT-3, SPARE-7; docs/internals/protocol.md on `hung_after`): after a second r0s0 counts as hung, the witness stands in, and
payments go on.
Came: r0s0 says that its disk is hung, seals, says that it is healthy again, and is a member of the next epoch. That repeats once a
second, and nothing is decided. No replica is left out as slow here, which would hide that.

--control hangs r0s0's log too once it is full, which is the worse fault. It is then left out, and payments go on.
"""

import os
import re
import subprocess
import sys
import time

import lib
from _common import HangingDisk, metric

SECONDS, ACCOUNT = 20, 10**9
c = lib.Cluster(sys.argv[1], 7000, spares=1, voters=3, witness_bytes="128MiB", evict_slow_replicas="false")
disk = HangingDisk(c, "r0s0")
c.up(edges=0)
w, profile = lib.PatientWire(c, "r1s0", "issuer", timeout=3), os.urandom(4096)
if w.one(16, lib.new_id(), ACCOUNT, 10**9, bytes(8) + profile)[0] != 1:
    lib.give_up("the account was not opened")
disk.hang_one_call()
deadline = time.time() + 60


def is_filling(goal):
    if time.time() > deadline:
        lib.give_up("the log did not fill")
    return metric(c, "r0s0", "log_fullness_ratio") < goal and "its disk is hung" not in c.log("r0s0") and c.wait(["r0s0"], 5)


while is_filling(0.6):
    w.many([(17, lib.new_id(), ACCOUNT, 0, profile) for _ in range(30)])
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
        "40000",
        "--seconds",
        "100",
        "--threads",
        "1",
    ],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
while is_filling(0.937):
    time.sleep(0.1)
disk.need_hung()
if "--control" in sys.argv:
    disk.hang_the_log()

epochs = lambda: len(re.findall("adopted epoch", c.log("r1s0")))
start, before, approved, w = time.time(), epochs(), [0] * (SECONDS + 5), None
while time.time() < start + SECONDS:
    try:
        w = w or lib.Wire(c, "r1s0", timeout=2)
        outcome = w.one(1, lib.new_id(), ACCOUNT, 1)[0]
        approved[int(time.time() - start)] += outcome == 1
    except (OSError, EOFError):
        w = None
    time.sleep(0.02)
stopped = approved[:SECONDS].count(0)
said = (
    f"no payment was approved in {stopped} of {SECONDS} s ({sum(approved)} in all), with {epochs() - before} changes of epoch; "
    f'r0s0 was "healthy again" {c.log("r0s0").count("healthy again")} times; status exits {c.cli("status").returncode}'
)
print("reasons:", sorted(set(re.findall(r'adopted epoch.*reason="([^"(]*)', c.log("r1s0")))))
if stopped <= 6 and "its disk is hung" not in c.log("r0s0"):
    lib.give_up("r0s0 was left out before its full log waited for the checkpoint")
print("BUG:" if stopped > 6 else "held:", said)
sys.exit(stopped > 6)
