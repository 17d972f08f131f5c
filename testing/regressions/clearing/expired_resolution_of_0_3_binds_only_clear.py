"""A dismissal that release 0.3 has let expire from the archive does not bind an edge after the upgrade (CLEAR-9).

Steps: the cluster of `_choices_of_0_3.py` gets the archive from which two dismissals have expired, and is migrated and finalized. Its rows come again
over HTTP, one with a currency that it did not name then. A person tries to post the other.
Expected: they are `too_old`, the list says that they were dismissed before, and `resolve` does not post it.
Came: `ok`, and they are debited.
"""

import os
import shutil

from _after_0_3 import listed, paid_since, repeat, with_archiver
from _choices_of_0_3 import choices_of_0_3
from _operating import verdict
from stored import migrate

c, facts = choices_of_0_3()
shutil.rmtree(c.dir + "/archive")
os.rename(c.dir + "/expired", c.dir + "/archive")
with_archiver(migrate(c).up().whole()).run("upgrade", "--finalize", check=True)
outcomes, cases = repeat(c, facts), listed(c)
seen = [(outcomes[it], cases[it]["dismissed_before"]) for it in (1, 6) if it in cases]
code = c.run("resolve", facts["keys"][6], "--new").returncode
verdict((seen, code, paid_since(c)) == ([("too_old", True)] * 2, 1, 0), f"the rows got {outcomes}, the list has {seen}, and {paid_since(c)} are paid")
