"""An archiver whose large write hangs keeps its shards for minutes (ARCH-3, ARCH-13).

Steps: two archivers run on a disk whose syncs take 0.1 s. Under load, a write of over 1 MB hangs in one of them.
Expected: the other takes over in about 15 s. The script allows 40 s.
Came: it does not, as only the heartbeats showed the disk's pace.
Needs gcc.
"""

from _hanging_archiver import FAR_DISK, expect_takeover, two_archivers
from leads._common import need
from lib import Wire, new_id

SOURCE = r"""
ssize_t write(int fd, const void *b, size_t n) {
    if (n > 1000000 && !unlink(getenv("HANG"))) for (;;) sleep(1);
    return syscall(SYS_write, fd, b, n);
}
"""
c, hang = two_archivers(FAR_DISK + SOURCE, in_both=True)
for account in range(1, 13):
    c.open(account, 10**12)
wire = Wire(c, "r0s0", timeout=20)
hang.touch()


def pay():
    for _ in range(5):
        wire.many([(1, new_id(), 1 + n % 12, 1 + n) for n in range(1000)])
    return not hang.exists()


need("no large write hangs", pay, 90)
expect_takeover(c)
