"""A backup of release 0.3 is restored as a finalized cluster whose shards heed none of its choices (CLEAR-9, BACK-5).

Steps: this release restores the backup of `_choices_of_0_3.py` by the runbook, onto three shards and with the same archive. Its rows come again over HTTP.
Expected: those that were dismissed on their accounts are `resolved`, and the others go to a person.
Came: `ok`, and they are debited.
--early: they also come before the runbook's archiver has run, and must then be `archive_behind`.
"""

import sys
from pathlib import Path

from _after_0_3 import BOUND, paid_since, repeat
from _choices_of_0_3 import choices_of_0_3
from _operating import Ledger, need, verdict

old, facts = choices_of_0_3()
c, backup = Ledger(port=7200, init=False, shards=3), old.dir + "/saved"
Path(c.file).write_text(f'archive = "{old.dir}/archive"\narchiver = "settlement"\n' + c.text)
for name in c.voters:
    c.start(name)
c.cli("restore", "--from", backup, "--name", ",".join(c.nodes), check=True)
need("the configuration", lambda: c.cli("restore", "--from", backup, "--configuration").returncode == 0)
for name in [*c.nodes, *c.spares, "edge0"]:
    c.start(name)
c.whole()
need("the edge", lambda: all(c.call("GET", str(it))["outcome"] == "ok" for it in range(1, 7)))
if "--early" in sys.argv and set((early := repeat(c, facts)).values()) != {"archive_behind"}:
    verdict(False, f"before the archiver, the rows got {early}")
c.run("archive", "--after-restore", "--until-now", check=True)
seen = repeat(c, facts), paid_since(c)
verdict(seen == (BOUND, 0), f"the outcomes and the payments are {seen}")
