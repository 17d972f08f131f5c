"""After a restore whose backup is ahead of the archive, a resolution that the ledger has is unknown to `clear`, and its exception can never be closed.

Steps: a row of 700 is the exception `no_account`, and one of 55 is `id_conflict`. The archive's storage is copied. The first is dismissed, the second is resolved with `--new`, and a backup is taken.
The cluster and the archive are lost, and are restored from the backup and the copy. `archive --after-restore` runs. The account is opened, and the file is run again, as clearing.md says.
Expected (CLEAR-9: "The ledger keeps the first choice for good ... and `clear` leaves the row out from then on"): the dismissed row is not posted, and the other exception is closed, or can be.
Came: the dismissed 700 are posted. The other is listed as open money although it was posted. `resolve --new` says that it is closed, and it stays listed.
--control: the archive is copied after the backup.
"""

import shutil
import signal
import time

from _common import *
from lib import give_up, key

old = Ledger(archive=True, **CALM).books()
old.open_in_euros(2)
purchase, HEADER = key(), "account,life_cycle,amount,currency,step,reference\n"
text = HEADER + f"1,{key()},700,978,P01,7400\n2,{purchase},55,978,P01,7402\n"
if old.clear(HEADER + f"2,{purchase},40,978,P01,7401\n")[0] or old.clear(text)[1] != ["no_account", "id_conflict"]:
    give_up("no exceptions")


def copy_archive():
    old.exceptions()
    old.sig("archive", signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(old.dir + "/archive", old.dir + "/copy")
    old.sig("archive", signal.SIGCONT)


if not CONTROL:
    copy_archive()
for it in old.exceptions():
    old.cli("resolve", it["key"], "--dismiss" if it["account"] == 1 else "--new", check=True)
old.cli("backup", "--to", old.dir + "/backup", check=True)
if CONTROL:
    copy_archive()
for name in old.procs:
    old.kill(name)

c = Ledger(7200, init=False, **CALM)
c.prepend(f'archive = "{old.dir}/copy"\narchiver = "settlement"\n')
restore = ["restore", "--from", old.dir + "/backup"]
for name in c.nodes:
    c.cli(*restore, "--name", name, check=True)
for name in c.voters:
    c.start(name)
need("no configuration", lambda: c.cli(*restore, "--configuration").returncode == 0)
for name in c.nodes + c.spares + ["edge0"]:
    c.start(name)
c.whole()
c.cli("archive", "--after-restore", "--until-now", check=True)
c.start("archive")
time.sleep(1)
c.open_in_euros(1)
results = c.clear(text)[1]
for it in c.exceptions():
    c.run("resolve", it["key"], "--dismiss" if it["account"] == 1 else "--new")
paid, left = [c.paid(1), c.paid(2)], len(c.exceptions())
verdict(
    paid == [0, 95] and not left,
    f"the accounts owe [0, 95], and have paid {paid}; `clear` said {results}; {left} exceptions stay open after `resolve`",
)
