"""An archiver that is stuck between two terms keeps its shards for good, as only its heartbeat runs (ARCH-3, ARCH-2). Release 0.3 replaces it.

Steps: one archiver follows three shards. A preloaded library has its next write of a Parquet file hang, as one call to a file server can.
The operator starts a second archiver, which is healthy, and runs `archive --until-now`.
Expected: the first, which archives nothing and begins no further term, loses its shards within 10 s.
Came: it keeps a shard, whose archive stands still, and `--until-now` does not end.
Cause: `keep_beating` (writer/members.rs) commits however long the last term takes to wind down.
--control: no write hangs. Needs gcc.
"""

import subprocess
import time
from pathlib import Path

from lib import log_to
from small_ledger import CONTROL, Ledger, need, verdict

SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void *b, size_t n) {
    if (n > 4 && !memcmp(b, "PAR1", 4) && !unlink(getenv("HANG"))) for (;;) sleep(1);
    return syscall(SYS_write, fd, b, n);
}
"""
c = Ledger(archive=True, shards=3, crash_after=1000).up(0).whole()
hang = Path(c.dir, "hang")
c.env["archive"] = {"LD_PRELOAD": c.preload("hang", SOURCE), "HANG": str(hang)}
c.start("archive")
need("the archiver did not start", lambda: "archiving the feed" in c.log("archive"))
if not CONTROL:
    hang.touch()
for account in range(1, 13):
    c.open(account, 1000)
need("no write hangs", lambda: not hang.exists())
c.procs["second"] = subprocess.Popen([c.bin, "archive", "--cluster", c.file], stderr=log_to(c.dir + "/second.log"))
time.sleep(10)
try:
    ending = c.cli("archive", "--until-now", timeout=30).returncode
except subprocess.TimeoutExpired:
    ending = None
print(c.log("second"), *c.cli("status").stdout.splitlines()[-3:], sep="\n")
verdict(ending == 0, "--until-now " + ("did not end in 30 s" if ending is None else f"exits {ending}"))
