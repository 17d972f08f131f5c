"""A part that the disk cannot read (EIO) stops a restore, although an older base is sound. So does the file `progress`, which no moment needs.

Expected: "A damaged base is passed over for an older one."
--control: those files can be read, and are wrong.
"""

import os
from pathlib import Path

from _following import BAD_SECTORS, await_slot, bases, follow, spoil
from lib import PatientWire, new_id
from small_ledger import CALM, SMALL, Ledger, need, verdict, words

c = Ledger(checkpoint_every="64KiB", **CALM).up(0).whole()
place, env = c.dir + "/saved", os.environ | {"LD_PRELOAD": c.preload("sectors", BAD_SECTORS)}
follow(c, place)
await_slot(c, place, c.open(1, 10**9)[1][0])
wire = PatientWire(c, "r0s0")
need("no second base", lambda: wire.many([(1, new_id(), 1, 1) for _ in range(200)]) and len(bases(place)) >= 2, 60)
await_slot(c, place, c.pay(1, 1)[1][0])
c.kill_all()

spoil(max(Path(place, "parts", bases(place)[-1]).iterdir(), key=os.path.getsize))
spoil(place + "/progress")
sizes = [word for key, value in SMALL.items() for word in ("--set", f"{key}={value}")]
drill, restore = c.run("backup", "--verify", place, env=env), c.run("restore", "--from", place, "--dir", c.dir + "/new", *sizes, env=env)
verdict(
    drill.returncode == restore.returncode == 0 and "another base" in drill.stderr,
    f"`--verify` gave {drill.returncode} and `restore` {restore.returncode}: {words(restore)[-170:]}",
)
