"""A backup copied a checkpoint that the other replica had yet to confirm. It verified, and restored a balance that nobody was ever told (BACK-4, BACK-5, CHG-11).

Steps: r1s0 writes its checkpoints slowly. One bit of an idle account flips in r0s0. A backup is taken once r0s0 has published a checkpoint.
Expected: the backup verifies, and restores the right balance. --control: no bit flips.
It needs the right to write to the memory of its own child.
"""

import re

from _faulty_memory import BALANCE, conclude, damage, pay_until_published, stage
from machines import CONTROL, SMALL, verdict

w = stage()
if not CONTROL:
    damage(w)
pay_until_published(w, 1)
if w.run("backup", "--to", w.dir + "/backup").returncode or w.run("backup", "--verify", w.dir + "/backup").returncode:
    verdict(True, "the backup was refused")
sizes = [it for key, value in SMALL.items() for it in ("--set", f"{key}={value}")]
w.cli("restore", "--from", w.dir + "/backup", "--dir", w.dir + "/new", *sizes)
balance = int(re.search(r"(?m)^1 (\d+)", w.cli("inspect", w.dir + "/new/r0s0", "--accounts").stdout)[1])
conclude(w, balance != BALANCE, f"the last answer gave {BALANCE}, and the backup restores {balance}")
