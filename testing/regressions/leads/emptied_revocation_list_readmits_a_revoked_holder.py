"""A copy of revoked.pem that fails leaves an empty file, and a running node then lets every revoked holder in again.

Steps: an issuer's certificate is revoked, and is refused. The list is copied into place once more with `cp`, whose write fails, as on a full disk. The revoked holder then credits an account.
Expected (SEC-4; SECURITY.md: "Files that are damaged ... are logged and ignored"): it stays shut out. SECURITY.md lets the file be empty, but no step takes a revocation back.
Came: the credit is approved. The node logs only, as INFO, that it "has taken up changed certificate files", and `status` exits 0.
--control: the copy fails after 100 bytes, and that file is ignored.
"""

import os
import resource
import shutil
import subprocess
import time

from _common import *
from lib import OUT, Wire, give_up, new_id

c = Ledger(**CALM)
c.cli("certificate", "issue", "stolen", "--role", "issuer", check=True)
c.up(0)
c.open(1, 0)


def credit():
    try:
        return OUT[Wire(c, "r0s0", "stolen").one(2, new_id(), 1, 1000)[0]]
    except (EOFError, OSError):
        return "shut out"


if credit() != "ok":
    give_up("the certificate never worked")
c.cli("certificate", "revoke", "stolen", check=True)
if not until(lambda: credit() == "shut out", 30):
    give_up("the sound list does not shut it out")
path, room, logged = c.dir + "/certificates/revoked.pem", 100 if CONTROL else 0, len(c.log("r0s0"))
copy = subprocess.run(
    ["cp", shutil.copy(path, c.dir), path],
    capture_output=True,
    restore_signals=False,
    preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (room, room)),
    check=False,
)
if not copy.returncode or os.path.getsize(path) != room:
    give_up("the copy did not fail")
time.sleep(1)
outcome = credit()
verdict(
    outcome != "ok",
    f"with {room} bytes of the list left, the revoked holder's credit got: {outcome}; the node has warned {c.log('r0s0')[logged:].count('revoked.pem')} times, and `status` exits {c.cli('status').returncode}",
)
