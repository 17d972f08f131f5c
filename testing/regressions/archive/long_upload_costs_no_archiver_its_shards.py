"""An archiver keeps its shard while one upload takes far longer than a takeover does (ARCH-3).

Steps: two archivers run, and 40,000 payments come at once. A preloaded library lets each write to a file carry 20 kB a second. So heartbeats overtake the uploads.
Expected: some write takes over 15 s, and neither archiver is taken for silent. Needs gcc.
"""

import os
import subprocess
from pathlib import Path

from leads._common import CALM, Ledger, need, verdict
from lib import Wire, log_to, new_id

SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void *b, size_t n) {
    struct stat file;
    if (fd > 2 && !fstat(fd, &file) && S_ISREG(file.st_mode)) {
        usleep(n * 50);
        if (n > 300000) unlink(getenv("NO_LONG_WRITE"));
    }
    return syscall(SYS_write, fd, b, n);
}
"""
c = Ledger(archive=True, **CALM).up(0).whole()
c.open(1, 10**12)
no_long_write = Path(c.dir, "no_long_write")
names = ["first", "second"]
no_long_write.touch()
slow = os.environ | {
    "LD_PRELOAD": c.preload("slow", SOURCE),
    "NO_LONG_WRITE": str(no_long_write),
}
for name in names:
    c.procs[name] = subprocess.Popen(
        [c.bin, "archive", "--cluster", c.file],
        env=slow,
        stderr=log_to(f"{c.dir}/{name}.log"),
    )
need(
    "the archivers did not divide the work",
    lambda: all(it in "".join(map(c.log, names)) for it in ("shards [0]", "shards []")),
)
wire = Wire(c, "r0s0", timeout=20)
for _ in range(40):
    wire.many([(1, new_id(), 1, 1 + n) for n in range(1000)])
need("no write is long", lambda: not no_long_write.exists(), 90)
logs = "".join(map(c.log, names))
verdict("is silent" not in logs, logs)
