"""After a restore of a moment that `archive expire` has passed, the archive keeps the new cluster's payments (ARCH-2, BACK-10).

Steps: take a backup, let an hour pass, and expire the archive up to ten minutes ago. Restore the backup, and pay while ledger time is still behind.
Expected: the archive has that payment, and nothing that had expired. Needs libfaketime.
"""

import json
import time

from _operating import need, verdict
from _restoring import move_to, restore
from _with_archive import WithArchive

old = WithArchive().up(0)
old.open(1, 1_000)
old.cli("backup", "--to", old.dir + "/saved", check=True)
move_to(old, 3_600)
old.cli("archive", "--until-now", check=True)
old.cli("archive", "expire", "--yes", "--before", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(old.now() - 600)), check=True)

new = restore(old, old.dir + "/saved")
need("the payment was not made", lambda: new.pay("r0s0", 1, 300, new.new_id()))
new.cli("archive", "--until-now", check=True)
found = [(it["kind"], it["amount"]) for it in json.loads(new.cli("lookup", "--account", 1, "--json", check=True).stdout)["changes"]]
verdict(found == [("authorize", 300)], f"the archive has {found}")
