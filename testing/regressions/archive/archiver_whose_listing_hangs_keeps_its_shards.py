"""An archiver whose listing hangs keeps its shards for an hour or more (ARCH-3, ARCH-13).

Steps: two archivers run on a disk whose syncs take 0.1 s. One listing of a folder hangs in one of them.
Expected: the other takes over in about 10 s. The script allows 40 s.
Came: it does not, as a listing counted as 64 MiB at the pace of the heartbeats.
Needs gcc.
"""

from _hanging_archiver import FAR_DISK, expect_takeover, two_archivers
from leads._common import need

SOURCE = r"""
void *opendir(const char *path) {
    if (strstr(path, "/archive/") && !strstr(path, "_commits") && !unlink(getenv("HANG"))) for (;;) sleep(1);
    return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
"""
c, hang = two_archivers(FAR_DISK + SOURCE, in_both=True)
hang.touch()
need("no listing hangs", lambda: not hang.exists())
expect_takeover(c)
