"""PKG-4: if an archive's folder has a mode such as 750, its group can read the new files.

The archive's folder belongs to a group of readers and has mode 2750, which is the usual way to keep a folder in one group. The archiver is in
that group, and runs with its unit's user, umask and RestrictSUIDSGID. The control leaves out only that restriction.
"""

import os
import subprocess
import sys

from _host import (
    READER,
    READERS,
    RESTRICT_SUID_SGID,
    SERVICE_USER,
    as_user,
    open_to,
    unit,
)
from small_ledger import CALM, CONTROL, Ledger, need, say, verdict, words

settings = unit("clockwork-archive.service")
c = Ledger(archive=True, **CALM).up(0).whole()
archive = c.dir + "/archive"
os.mkdir(archive)
os.chown(archive, SERVICE_USER, READERS)
os.chmod(archive, 0o2750)
open_to(SERVICE_USER, c)

restricted = [sys.executable, "-c", RESTRICT_SUID_SGID] if settings.get("RestrictSUIDSGID") == "yes" and not CONTROL else []
c.launch("archive", ["archive", "--cluster", c.file], "archive.log", through=restricted + as_user(SERVICE_USER, READERS), umask=int(settings["UMask"], 8))
c.open(1, 1000)
c.pay(1, 250)
lookup = [c.bin, "lookup", "--archive", archive, "--account", "1"]
need("the archiver archived nothing", lambda: "authorize" in subprocess.run(lookup, capture_output=True, text=True, check=False).stdout)

seen = subprocess.run([*as_user(READER, READERS), *lookup], capture_output=True, text=True, check=False, cwd="/")
modes = {it.name: f"{it.stat().st_mode & 0o7777:o}" for it in os.scandir(archive)}
say("modes:", modes, "| the archiver's warnings:", c.log("archive").count("WARN"))
if "authorize" in seen.stdout:
    verdict(True, "a member of the group found the payment")
verdict(False, f"a member of the group cannot read the archive: {words(seen).replace(c.dir, '.')}")
