"""After a restore, an archive that nobody told says that a lost payment was approved, and is "known to hold" until after it (ARCH-11).

Steps: a cluster with an archiver is backed up. A payment of 300 is approved and archived, and the cluster is lost. It is restored on one machine with
the two lines at the top of backup.md: `restore --from B --dir D`, and `dev --dir D`. Neither asks for the archive, or for `--without-archive`.
Then a query and `clockwork lookup --archive DIR` ask for the payment.

Expected: they fail until the lost changes are in `lost/`, or `restore` refuses to go on without a word about the archive.
Came: both show the payment as `ok`, and the lookup says that this is known to hold until a time after the payment, unless there
was a loss or a restore.
--control: `restore` is given `--archive DIR`. Needs duckdb.
"""

import duckdb
from _common import *
from lib import give_up, key, new_id

c = Ledger(archive=True, **CALM).up(0)
archive = c.dir + "/archive"
c.open(7, 1000)
c.cli("backup", "--to", c.dir + "/backup", check=True)
lost = new_id()
if c.pay(7, 300, lost)[0] != "ok":
    give_up("no payment")
c.cli("archive", "--until-now", check=True)
for n in c.procs:
    c.kill(n)
c.file = c.dir + "/none.toml"
restore = c.run(
    "restore",
    "--from",
    c.dir + "/backup",
    "--dir",
    c.dir + "/new",
    *[x for it in SMALL.items() for x in ("--set", "{}={}".format(*it))],
    *["--archive", archive] * CONTROL,
)
if restore.returncode:
    verdict(True, "`restore` asks for the archive") if "archive" in restore.stderr and not CONTROL else give_up("the restore failed")
lookup = c.run("lookup", "--archive", archive, "--account", 7, "--id", key(lost))
try:
    total = duckdb.sql(f"SELECT sum(posted_change) FROM '{archive}/changes/*/*.parquet' WHERE account = 7").fetchall()[0][0]
except duckdb.Error:
    total = None
verdict(
    lookup.returncode != 0 and total in (None, 1000),
    f"the restored balance is 1000; a query gives {total}, and the lookup of the lost payment exits {lookup.returncode}",
)
