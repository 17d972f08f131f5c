"""A follower whose disk is full begins its base afresh at each try, and the abandoned ones take all the room that is freed.

Steps: the disk has 40 MiB, and a base about 8 MiB. Other files fill the disk while a base is due, and are then removed one by one.
Expected: the follower "waits out any outage".
--control: they are removed at once.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from _following import await_slot, bases, follow, verified
from lib import PatientWire, give_up, new_id, until
from small_ledger import CALM, CONTROL, Ledger, need, verdict

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"HAS_OWN_MOUNTS": "1"})

c = Ledger(account_memory="64MiB", log_bytes="32MiB", **CALM).up(0).whole()
disk, wire = Path(c.dir, "disk"), PatientWire(c, "r0s0", "issuer")
place = disk / "saved"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "disk", disk], check=True)
try:
    follow(c, place)
    await_slot(c, place, c.open(1, 1000)[1][0])
    room = os.statvfs(disk)
    others = [disk / f"other{n}" for n in range((room.f_bavail * room.f_frsize >> 20) - 1)]
    for other in others:
        other.write_bytes(bytes(1 << 20))
    for first in range(2, 9000, 50):
        if {it[0] for it in wire.many([(16, new_id(), first + n, 100, bytes(8) + os.urandom(1000)) for n in range(50)])} != {1}:
            give_up("the accounts were not opened")
    need("the disk did not fill", lambda: "No space" in c.log("follower"))
    for other in others:
        other.unlink()
        time.sleep(0 if CONTROL else 0.3)
    slot = c.pay(1, 1)[1][0]
    is_following = bool(until(lambda: verified(c, place, "--at-slot", slot), 30))
    abandoned = [it for it in place.glob("parts/*") if it.name not in bases(place)]
    verdict(is_following and len(abandoned) <= 1, f"the backup goes on: {is_following}; it has {len(abandoned)} unfinished bases")
finally:
    subprocess.run(["umount", "-l", disk], check=False)
