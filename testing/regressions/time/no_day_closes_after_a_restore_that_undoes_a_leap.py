"""Days close again after a restore from before a leap that ledger time has followed, which is the runbook's remedy (BACK-10, ARCH-2).

Steps: at 22:00 take a backup. All wall clocks leap 30 days ahead, and ledger time follows. Restore the backup ten minutes later with right clocks, and pay 200.
Expected: on the next day, the guide's query gives the 200. Needs libfaketime.
"""

import time

from _operating import need, verdict
from _restoring import move_to, restore
from _with_archive import WithArchive
from voters import DAY

HOUR = 3_600

old, day = WithArchive().up(0), int(time.time() // DAY) + 1
old.open(1, 10_000)
move_to(old, (day + 1) * DAY - 2 * HOUR - time.time())
old.cli("backup", "--to", old.dir + "/saved", check=True)
move_to(old, old.offset + 30 * DAY)
old.cli("archive", "--until-now", check=True)
old.kill_all()
old.step_to(old.offset - 30 * DAY + 600)

new = restore(old, old.dir + "/saved")
need("the payment was not made", lambda: new.pay("r0s0", 1, 200, new.new_id()))
move_to(new, new.offset + 3 * HOUR, 3 * HOUR + 600)
takings = new.takings(day)
verdict(takings == 200, f"the query gave {takings!r}")
