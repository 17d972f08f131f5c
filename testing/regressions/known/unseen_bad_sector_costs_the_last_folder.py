"""A bad sector in a part of the log that was never written goes unseen, and the next start gives the whole folder up (FAULT-1, FAULT-12, STAT-4).

Steps: two replicas, a spare and three voters. One sector of r0s0's log goes bad, 24 MiB ahead of its end, where the first lap has not been yet: a
preloaded library fails each read that covers it with EIO, until a write covers it. The scrub gets 15 s, and `wait` passes. A payment is approved.
Then power fails, and r1s0 comes back with an empty disk. That is the only disk that has lost anything.

Expected: the balance of 900 is there, as every byte that r0s0 ever wrote can be read.
Came: r0s0 calls its folder damaged. The shard never serves again, and `accept-loss` has nothing to go on from.
--control: the bad sector is 64 KiB ahead of the end. The scrub finds and mends it.
Needs gcc.
"""

import os
import struct
import time
from pathlib import Path

from _common import *
from lib import give_up

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile long *bad; /* inode, offset, reads failed */
__attribute__((constructor)) static void begin(void) { bad = mmap(0, 24, 3, MAP_SHARED, open(getenv("BAD_SECTOR"), O_RDWR), 0); }
static int covers(int fd, size_t n, off_t at) {
    struct stat s;
    return bad[0] && at <= bad[1] && bad[1] < at + (off_t)n && !fstat(fd, &s) && s.st_ino == bad[0];
}
ssize_t pread64(int fd, void *b, size_t n, off_t at) {
    if (!covers(fd, n, at)) return syscall(SYS_pread64, fd, b, n, at);
    bad[2]++; errno = EIO; return -1;
}
ssize_t pwrite64(int fd, const void *b, size_t n, off_t at) {
    if (covers(fd, n, at)) bad[0] = 0;
    return syscall(SYS_pwrite64, fd, b, n, at);
}
"""
c = Ledger(log_bytes="64MiB", **CALM)
state, log = c.dir + "/bad", c.dir + "/r0s0/log"
Path(state).write_bytes(bytes(24))
c.env["r0s0"] = {"LD_PRELOAD": c.preload("bad", SOURCE), "BAD_SECTOR": state}
c.up(0).whole()
c.open(7, 1000)
with open(log, "rb") as f:
    end = next(at for at in range(0, 64 << 20, 4096) if f.read(4096)[4:12] == b"\xff" * 8)
with open(state, "r+b") as f:
    f.write(struct.pack("<2q", os.stat(log).st_ino, end + (64 << 10 if CONTROL else 24 << 20)))
time.sleep(15)
c.whole()
say("reads that have failed so far:", struct.unpack("<3q", Path(state).read_bytes())[2])
if (c.pay(7, 100) or [0] * 3)[2] != 900:
    give_up("no payment")
for p in c.procs.values():
    p.kill()
for n in c.procs:
    c.kill(n)
c.destroy("r1s0")
for n in list(c.procs):
    c.start(n)
after = c.balance(7, seconds=15)
if after is None:
    say(*[line.replace(c.dir, ".") for line in c.log("r0s0").splitlines() if "damaged" in line][:1])
    c.run("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers")
    after = c.balance(7)
verdict(
    after == 900, "`wait` passed; after the loss of one other disk the balance of 900 is " + ("on no usable disk" if after is None else str(after))
)
