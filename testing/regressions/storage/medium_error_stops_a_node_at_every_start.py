"""One unreadable sector stops a node, and stops it again at every start, if the read fails as Linux reports a medium error.

    python3 medium_error_stops_a_node_at_every_start.py BINARY [--control] [--free-page]

The log and the parts are read with direct I/O. For such a read, ext4 and XFS pass on the block layer's own error, and that of a
bad sector (BLK_STS_MEDIUM, "critical medium error") is ENODATA. Only a read through the page cache turns it into EIO.

Steps: two replicas, a spare and three voters take some payments. Then one sector of r0s0's log goes bad: a preloaded library
fails each read that covers it (ENODATA if direct, EIO if not), until a write covers it, as a real disk remaps it. With
--free-page the sector lies ahead of the log's end, and holds nothing. r0s0 is started again whenever it exits, three times at most.

Expected (FAULT-12, SPARE-2, FAULT-6): the scrub repairs the folder from memory, or a start calls it damaged and copies the shard.
Came: the scrub's read ends the process, with "cannot read .../log: No data available", and so does every start.

--control fails the same reads with EIO. The node repairs itself, and never stops. Needs gcc.
"""

import errno
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

import lib

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile long *bad; /* inode, offset, errno of a direct read, reads failed */
__attribute__((constructor)) static void begin(void) { bad = mmap(0, 32, 3, MAP_SHARED, open(getenv("BAD_SECTOR"), O_RDWR), 0); }
static int covers(int fd, size_t n, off_t at) {
    struct stat s;
    return bad[0] && at <= bad[1] && bad[1] < at + (off_t)n && !fstat(fd, &s) && s.st_ino == bad[0];
}
ssize_t pread64(int fd, void *b, size_t n, off_t at) {
    if (!covers(fd, n, at)) return syscall(SYS_pread64, fd, b, n, at);
    bad[3]++; errno = fcntl(fd, F_GETFL) & O_DIRECT ? bad[2] : EIO; return -1;
}
ssize_t pwrite64(int fd, const void *b, size_t n, off_t at) {
    if (covers(fd, n, at)) bad[0] = 0;
    return syscall(SYS_pwrite64, fd, b, n, at);
}
"""
control = "--control" in sys.argv
c = lib.Cluster(sys.argv[1], 7000, spares=1, voters=3, witness_bytes="64MiB")
library, state = c.dir + "/bad.so", c.dir + "/bad"
if subprocess.run(["gcc", "-shared", "-fPIC", "-O", "-xc", "-", "-o", library], input=SOURCE, text=True, check=False).returncode:
    lib.give_up("gcc failed")
Path(state).write_bytes(bytes(32))
c.env["r0s0"] = {"LD_PRELOAD": library, "BAD_SECTOR": state}
c.up(edges=0)
log = c.dir + "/r0s0/log"
try:
    os.close(os.open(log, os.O_RDONLY | os.O_DIRECT))
except OSError:
    lib.give_up("this file system has no direct I/O")
w = lib.PatientWire(c, "r1s0", "issuer")
w.one(16, lib.new_id(), 1, 1000, bytes(8))
if sum(w.one(1, lib.new_id(), 1, 1)[0] == 1 for _ in range(20)) < 10:
    lib.give_up("the payments were not approved")

with open(log, "rb") as f:
    end = next(at for at in range(0, 64 << 20, 4096) if f.read(4096)[4:12] == b"\xff" * 8)
offset = end + 16 * 4096 if "--free-page" in sys.argv else 5 * 4096
with open(state, "r+b") as f:
    f.write(struct.pack("<3q", os.stat(log).st_ino, offset, errno.EIO if control else errno.ENODATA))
failed_reads = lambda: struct.unpack("<4q", Path(state).read_bytes())[3]
deadline = time.time() + 30
while not failed_reads():
    if time.time() > deadline:
        lib.give_up("nothing read the bad sector")
    time.sleep(0.1)

exits = []
for attempt in range(4):
    time.sleep(4)
    if c.procs["r0s0"].poll() is None and c.wait(["r0s0"], 20):
        print(f"held: r0s0 serves after {failed_reads()} failed reads and {len(exits)} exits")
        sys.exit(0)
    exits.append(c.procs["r0s0"].poll())
    c.kill("r0s0")
    if attempt < 3:
        c.start("r0s0")
last = [line for line in c.log("r0s0").splitlines() if "error" in line.lower()][-1:]
print(f"BUG: one bad sector ended r0s0 while it served, and at each of 3 starts (exits {exits}): {''.join(last).replace(c.dir, '')}")
sys.exit(1)
