"""LIM-8: a node's files stay within its disk budget.

A shard's account_memory is nearly full of profiles, which an issuer rewrites at a steady pace. The disk of r1s0 is replaced, and it
copies the shard slowly from r0s0. The files of r0s0, without its feed, must stay within disk_budget. --control replaces no disk.
"""

import os
import random
import threading
import time

from _shared_processes import InMemory
from lib import give_up, new_id, until
from small_ledger import CONTROL, verdict

ACCOUNTS_MIB, IDS_MIB, LOG_MIB = 64, 1, 8
BUDGET_MIB = ACCOUNTS_MIB * 5 // 4 + IDS_MIB + 3 * LOG_MIB
ACCOUNTS = int(ACCOUNTS_MIB * 2**20 * 0.99 / 4096)
c = InMemory(
    [1, 2],
    [3],
    2,
    [11, 12, 13],
    account_memory=f"{ACCOUNTS_MIB}MiB",
    id_memory=f"{IDS_MIB}MiB",
    log_bytes=f"{LOG_MIB}MiB",
    disk_budget=f"{BUDGET_MIB}MiB",
    witness_bytes="256MiB",
    feed_bytes="16MiB",
    slot_micros=2000,
    crash_after=200,
    reserve_disk="true",
    retry_window_millis=2000,
    copy_bytes_per_s="2MiB",
).up()
wire, rewritten = c.wire("r0s0", 10), 0


def send(batch):
    while any(answer[0] > 63 for answer in wire.many(batch)):
        time.sleep(0.05)


def rewrite():
    global rewritten
    while True:
        began = time.time()
        send([(17, new_id(), random.randint(1, ACCOUNTS), 0, os.urandom(4000)) for _ in range(30)])
        rewritten += 30
        time.sleep(max(0, began + 30 / 500 - time.time()))


def mebibytes():
    def size(path):
        try:
            return os.stat(path).st_blocks / 2048
        except OSError:
            return 0

    return sum(size(f"{root}/{name}") for root, _, names in os.walk(c.folder("r0s0")) for name in names if not root.endswith("/feed"))


def most_in(seconds):
    """Each figure is taken twice, as a file that is being renamed may be counted twice."""
    end, most = time.time() + seconds, 0
    while time.time() < end:
        most = max(most, min(mebibytes(), mebibytes()))
        time.sleep(0.05)
    return most


for first in range(0, ACCOUNTS, 30):
    send([(16, new_id(), n + 1, 1000, bytes(8) + os.urandom(4000)) for n in range(first, min(ACCOUNTS, first + 30))])
threading.Thread(target=rewrite, daemon=True).start()
# From about here on, checkpoints rewrite parts to get rid of dead profiles.
if not until(lambda: rewritten > 2300, 30, 0.01):
    give_up("the profiles were not rewritten")
before = most_in(0.1)
if not CONTROL:
    c.off(2)
    c.wipe(2)
    time.sleep(1)
    c.boot(2)
most = most_in(12)
print(*[line[27:200] for line in c.log("r0s0").splitlines() if "unpinned" in line or "no room" in line], sep="\n")
verdict(max(most, before) <= BUDGET_MIB, f"r0s0 took {before:.0f} MiB at first and then {most:.1f} MiB, with a disk_budget of {BUDGET_MIB} MiB")
