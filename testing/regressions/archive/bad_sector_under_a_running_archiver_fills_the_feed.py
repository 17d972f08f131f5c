"""A running archiver gets past a file that the disk cannot read, so payments go on (ARCH-14).

Steps: an archiver starts while every read of an unpublished run fails with EIO. Later a file of the index fails so under a running one.
After each, payments fill the feed more than once. The archiver is restarted whenever it ends, as its unit would do.
Expected: every payment is taken in the end, `archive --until-now` succeeds, and the archive has the first payment.
"""

import os
from pathlib import Path

from lib import OUT, PatientWire, key, new_id, until
from small_ledger import CALM, Ledger, need, verdict

# A file with the sticky bit cannot be read.
BAD_FILES = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int fd) { struct stat it; return !fstat(fd, &it) && S_ISREG(it.st_mode) && it.st_mode & S_ISVTX && (errno = EIO); }
ssize_t read(int fd, void *to, size_t n) { return is_bad(fd) ? -1 : syscall(SYS_read, fd, to, n); }
ssize_t pread64(int fd, void *to, size_t n, off64_t at) { return is_bad(fd) ? -1 : syscall(SYS_pread64, fd, to, n, at); }
"""

c = Ledger(archive=True, feed_bytes="4MiB", id_memory="64MiB", **CALM).up(0).whole()
c.env["archive"] = {"LD_PRELOAD": c.preload("bad_files", BAD_FILES)}
disk, wire = os.environ | {"CLOCKWORK_CLUSTER": c.file} | c.env["archive"], PatientWire(c, "r0s0")
c.open(1, 10**9)


def listed(suffix):
    """The files of the last commit, oldest first."""
    try:
        commit = max(Path(c.dir).glob("archive/_commits/*")).read_text()
        return sorted((it for it in Path(c.dir).glob(f"archive/_lookup/*.{suffix}") if it.name in commit), key=os.path.getmtime)
    except FileNotFoundError:
        return listed(suffix)


def takes(count):
    if c.procs["archive"].poll() is not None:
        c.start("archive")
    return all(OUT[it[0]] == "ok" for it in wire.many([(1, new_id(), 1, 1) for _ in range(count)]))


for account, suffix in (2, "run"), (3, "index"):
    c.start("archive")
    c.open(account, 1_000)
    c.pay(account, 5, paid := new_id())
    need("the payment was not archived", lambda it=account, paid=paid: key(paid) in c.cli("lookup", "--account", it).stdout)
    if suffix == "run":
        c.kill("archive")
    bad = need(f"the archive has no {suffix}", lambda suffix=suffix: listed(suffix))[-1]
    bad.chmod(0o1600)
    # Only the feed can mend the file, so it is not filled until the archiver has met that.
    if not until(lambda bad=bad, suffix=suffix: takes(1) and bad not in listed(suffix), 90, 0.2):
        verdict(False, f"the archiver did not get past a bad {suffix}")
    if not all(until(lambda: takes(1000), 60) for _ in range(300)):
        verdict(False, f"payments stopped after a bad {suffix}")
    c.kill("archive")
    code = c.run("archive", "--until-now", env=disk).returncode
    if code or key(paid) not in c.cli("lookup", "--account", account, env=disk).stdout:
        verdict(False, f"after a bad {suffix}, `archive --until-now` exited with {code}, or the archive lacks the payment")
verdict(True, "payments went on after a bad run and a bad index")
