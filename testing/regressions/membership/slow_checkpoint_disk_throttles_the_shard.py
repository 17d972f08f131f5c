"""A replica whose disk is slow only for checkpoints throttles its shard, and is not left out although a spare stands by (SPARE-7, FAULT-3).

Steps: a preloaded library has each read or write of a checkpoint's file take 1.5 s on r0s0, which is too short to count as hung. Its log syncs at once.
An issuer rewrites 500 profiles of 4 KiB a second.
Expected: r0s0 makes way for the witness, and the load goes on.
Came: r0s0 stays a member, and once its log is nearly full, under half of the load is decided.
--control: the disk is not slow. Needs gcc.
"""

import os
import subprocess
import time
from pathlib import Path

from _operating import CONTROL, Ledger, verdict
from lib import Wire, new_id

SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void delay(int fd) {
    char link[64], path[512] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 511) > 0 && (strstr(path, "/parts/") || strstr(path, "/scratch/")) && !access(getenv("SLOW"), F_OK)) usleep(1500000);
}
ssize_t pread64(int fd, void *b, size_t n, off_t at) { delay(fd); return syscall(SYS_pread64, fd, b, n, at); }
ssize_t pwrite64(int fd, const void *b, size_t n, off_t at) { delay(fd); return syscall(SYS_pwrite64, fd, b, n, at); }
"""
RATE, SECONDS = 500, 30
c = Ledger(feed_bytes=0, witness_bytes="256MiB", replace_after_millis=300_000)
library, slow = c.dir + "/slow.so", Path(c.dir, "slow")
subprocess.run(["gcc", "-shared", "-fPIC", "-O", "-xc", "-", "-o", library], input=SOURCE, text=True, check=True)
c.env["r0s0"] = {"LD_PRELOAD": library, "SLOW": str(slow)}
c.up(0).whole()
accounts = range(1, 1 + RATE // 10)
c.settle([(16, new_id(), account, 0, bytes(8 + 4096)) for account in accounts])
if not CONTROL:
    slow.touch()
began, decided = time.time(), [0] * SECONDS
while (elapsed := time.time() - began) < SECONDS:
    try:
        answers = Wire(c, "r1s0", "issuer").many([(17, new_id(), account, 0, os.urandom(4096)) for account in accounts])
        decided[int(elapsed)] += sum(answer[0] == 1 for answer in answers)
    except (OSError, EOFError):
        pass
    time.sleep(max(0, began + elapsed + 0.1 - time.time()))
print("decided in each second:", decided)
c.run("status")
starved = sum(count < RATE / 2 for count in decided)
verdict(starved <= 8, f"for {starved} of {SECONDS} s, under half of the load was decided; r0s0 is ready: {c.ready('r0s0')}")
