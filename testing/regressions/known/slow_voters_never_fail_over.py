"""With voters whose syncs take 700 ms, one crash stops a shard for as long as the disks stay slow, and nothing warned of it (FAULT-3, VOTE-3).

Steps: two replicas, a spare and three voters. A preloaded library makes each sync of two of the voters take 700 ms, which is less than `hung_after`.
`status` and `wait` are asked. Then r1s0 is killed.

Expected: the shard fails over, a few syncs later than usual.
Came: nothing is decided in 45 s.
--control: the syncs take 20 ms. Needs gcc.
"""

import os
import time

from _common import *
from lib import log_to

SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void delay(void) { if (!access(getenv("SLOW"), F_OK)) usleep(atoi(getenv("MILLIS")) * 1000); }
int fsync(int fd) { delay(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay(); return syscall(SYS_fdatasync, fd); }
"""
c = Ledger(crash_after=300, evict_slow_replicas="false")
library = c.preload("slow", SOURCE)
millis = 20 if CONTROL else int(os.environ.get("MILLIS", "700"))
for n in c.voters[:2]:
    c.env[n] = {"LD_PRELOAD": library, "SLOW": c.dir + "/slow", "MILLIS": str(millis)}
c.up(0).whole()
c.open(7, 1000)
os.close(log_to(c.dir + "/slow"))
time.sleep(3)
codes = [c.cli("status").returncode, c.cli("wait", "--seconds", 5).returncode]
c.kill("r1s0")
began = time.time()
after = c.pay(7, 1, seconds=45)
took = time.time() - began
print(c.cli("status").stdout)
verdict(
    after,
    f"with syncs of {millis} ms, `status` and `wait` exited {codes}; after one crash a payment got {after[0] if after else 'no decision'} in {took:.0f} s",
)
