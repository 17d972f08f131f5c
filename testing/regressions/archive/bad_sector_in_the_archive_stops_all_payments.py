"""An archiver writes a file again from the feed if the disk cannot read it, as it does if a bit is wrong (ARCH-14).

Steps: every read of a run that is not yet published fails with EIO.
Expected: `archive --until-now` succeeds, and the archive has that run's payment. An archiver that ended at every start would let the feed fill.
"""

import os
from pathlib import Path

from lib import key, new_id
from small_ledger import CALM, Ledger, need, verdict

BAD_FILE = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int fd) { struct stat it; return !fstat(fd, &it) && S_ISREG(it.st_mode) && it.st_ino == INODE && (errno = EIO); }
ssize_t read(int fd, void *to, size_t n) { return is_bad(fd) ? -1 : syscall(SYS_read, fd, to, n); }
ssize_t pread64(int fd, void *to, size_t n, off64_t at) { return is_bad(fd) ? -1 : syscall(SYS_pread64, fd, to, n, at); }
"""

c, paid = Ledger(archive=True, **CALM).up(0), new_id()
c.start("archive", "--file-seconds", "3600")
c.open(1, 1_000)
c.pay(1, 5, paid)
need("the payment was not archived", lambda: key(paid) in c.cli("lookup", "--account", 1).stdout)
c.kill("archive")
listed = max(Path(c.dir).glob("archive/_commits/*")).read_text()
run = max((it for it in Path(c.dir).glob("archive/_lookup/*.run") if it.name in listed), key=os.path.getmtime)
os.link(run, c.dir + "/bad")  # No later file gets its inode.
disk = os.environ | {"CLOCKWORK_CLUSTER": c.file, "LD_PRELOAD": c.preload("bad_file", BAD_FILE.replace("INODE", str(run.stat().st_ino)))}
need("the file can be read", lambda: c.cli("lookup", "--account", 1, env=disk).returncode)
code = c.run("archive", "--until-now", env=disk).returncode
has_it = key(paid) in c.cli("lookup", "--account", 1, env=disk).stdout
verdict(code == 0 and has_it, f"`archive --until-now` exited with {code}, and the archive has the payment: {has_it}")
