"""Two archivers, that run with a library that can make a call hang."""

import os
import subprocess
from pathlib import Path

from leads._common import CALM, Ledger, need, until, verdict
from lib import log_to

# As on a file server, a small write takes a while, and so shows little of the disk's pace.
FAR_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(100000); return syscall(SYS_fdatasync, fd); }
"""


def two_archivers(source, in_both=False):
    """Returns the cluster, and the path that the library has in HANG. The older has the library, or both."""
    c = Ledger(archive=True, shards=2, **CALM).up(0).whole()
    hang = Path(c.dir, "hang")
    c.env["archive"] = {"LD_PRELOAD": c.preload("hang", source), "HANG": str(hang)}
    c.start("archive")
    need("the archiver did not start", lambda: "archiving the feed" in c.log("archive"))
    c.procs["second"] = subprocess.Popen(
        [c.bin, "archive", "--cluster", c.file],
        env=os.environ | (c.env["archive"] if in_both else {}),
        stderr=log_to(c.dir + "/second.log"),
    )
    need("the second did not join", lambda: len(c.manifest()["archivers"]) == 2)
    need(
        "the first did not begin the next term",
        lambda: c.log("archive").count("archiving the feed") > 1,
    )
    return c, hang


def expect_takeover(c):
    def logs():
        return c.log("archive") + c.log("second")

    before = logs().count("is silent")
    verdict(until(lambda: logs().count("is silent") > before, 40), logs())
