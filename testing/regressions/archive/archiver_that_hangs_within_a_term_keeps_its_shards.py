"""An archiver whose write hangs within a term keeps its shards for good, although a healthy one already runs beside it (ARCH-3, ARCH-13). Release 0.3 has it too.

Steps: two archivers divide two shards, as archive.md advises. Then one write of a Parquet file hangs in the older one, as a call to a file server can.
Expected: it archives nothing, and so loses its shard within 10 s. The script allows 40 s.
Came: its shard's archive stands still, and its heartbeats go on.
Cause: the heartbeat was limited only once the term had ended, and nothing ended this one.
--control: no write hangs. Needs gcc.
"""

import time

from _hanging_archiver import two_archivers
from leads._common import CONTROL, need, until, verdict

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
c, hang = two_archivers(SOURCE)
if not CONTROL:
    hang.touch()
for account in range(1, 13):
    c.open(account, 1000)
need("no write hangs", lambda: not hang.exists())
hung_at = time.time()
goes_on = until(
    lambda: all(track["time"] / 1e9 > hung_at + 10 for track in c.manifest()["tracks"]),
    40,
)
print(c.log("second"), *c.cli("status").stdout.splitlines()[-3:], sep="\n")
verdict(
    goes_on,
    f"after {time.time() - hung_at:.0f} s {'every' if goes_on else 'not every'} shard is archived to 10 s past the hang",
)
