"""A follower cannot start on a full disk, so it cannot take up a shorter `--keep` and make room.

Expected: it starts, removes the old moments, and goes on.
"""

import os
import subprocess
import sys
from pathlib import Path

from _following import await_slot, bases, claimed, follow, verified
from lib import PatientWire, new_id, until
from small_ledger import CALM, Ledger, need, verdict

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"HAS_OWN_MOUNTS": "1"})

c = Ledger(checkpoint_every="64KiB", **CALM).up(0).whole()
disk, wire = Path(c.dir, "disk"), PatientWire(c, "r0s0")
place = disk / "saved"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "disk", disk], check=True)
try:
    # Moments expire by whole volumes, and each run begins one.
    c.open(1, 10**9)
    for count in range(1, 4):
        follow(c, place)
        need("no further base", lambda count=count: wire.many([(1, new_id(), 1, 1) for _ in range(200)]) and len(bases(place)) > count, 60)
        slot = c.pay(1, 1)[1][0]
        await_slot(c, place, slot)
        need("no time passed", lambda slot=slot: verified(c, place, "--at-slot", slot + 1500))
        c.kill("follower")
    room = os.statvfs(disk)
    (disk / "other").write_bytes(bytes(room.f_bavail * room.f_frsize))
    follow(c, place, "--keep", "1s")
    slot = c.pay(1, 1)[1][0]
    until(lambda: c.procs["follower"].poll() or claimed(c) >= slot, 30)
    c.kill("follower")
    latest = verified(c, place)
    verdict(latest and latest["slot"] >= slot, f"the follower's last words: {c.log('follower').splitlines()[-1]}")
finally:
    subprocess.run(["umount", "-l", disk], check=False)
