"""After a restore with a gap in the archive, `clear` calls a posted row an exception for good, and nothing lists or resolves it (CLEAR-7, CLEAR-2).

Steps: a purchase is authorized and archived. The archiver stops, the shard fails over, and a backup is taken. That is restored, and the archive goes on
with `--accept-gap`, so it cannot confirm what it had before. `clear` posts the purchase's row from its open hold. Later the file is run again.
Expected: the row is `done_before`, as the archive has that posting in the restored cluster's own history.
Came: exit code 1 with the exception `too_old` at every run. `exceptions` lists nothing, and `resolve` refuses the key from the report.
"""

import os

from _money import FORGETFUL, HEAD, REFERENCE, Money
from lib import give_up
from small_ledger import need, verdict

old = Money(**FORGETFUL).books()
old.open_in_euros(1)
purchase, saved = old.authorize(1), old.dir + "/saved"
old.cli("archive", "--until-now", check=True)
old.kill("archive")
old.fail_over("r0s0")
old.open_in_euros(2)
old.cli("backup", "--to", saved, check=True)
old.kill_all()

c = Money(archive=old.archive, port=7200, init=False, **FORGETFUL)
c.cli("restore", "--from", saved, "--name", ",".join(c.nodes), check=True)
for name in c.voters:
    c.start(name)
os.rename(old.archive, old.archive + ".away")  # The archive's disk is not yet mounted on the new machines.
c.run("restore", "--from", saved, "--configuration", "--without-archive", check=True)
os.rename(old.archive + ".away", old.archive)
os.rename(saved, saved + ".gone")
for name in c.nodes + c.spares:
    c.start(name)
need("the restored cluster did not start", c.wait)
c.run("recover", "accept-time", "--clocks-are-right")
c.run("archive", "--after-restore", "--until-now", "--accept-gap", check=True)
c.start("archive")
c.start("edge0")

file = f"{HEAD}1,700,978,purchase,{purchase},P01,{REFERENCE}\n"
if c.clear(file) != (0, ["matched"]):
    give_up("the row was not posted")
c.forget()
c.cli("archive", "--until-now", check=True)
seen = c.clear(file), c.paid(1)
verdict(seen == ((0, ["done_before"]), 700), f"the second run and the payments are {seen}")
