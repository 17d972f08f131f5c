"""A row that release 0.3 has dismissed is posted by its migrated cluster, if it comes before `upgrade --finalize` has run (CLEAR-9).

Expected: they are `archive_behind`, also after a restart, and nothing is paid. Finalizing ends that.
Came: `ok`, and they are debited, as under release 0.3.
"""

from _after_0_3 import BOUND, paid_since, repeat, with_archiver
from _choices_of_0_3 import choices_of_0_3
from _operating import verdict
from stored import migrate

c, facts = choices_of_0_3()
early = [set(repeat(migrate(c).up().whole(), facts).values())]
c.kill_all()
early.append(set(repeat(c.up().whole(), facts).values()))
with_archiver(c).run("upgrade", "--finalize", check=True)
seen = early, repeat(c, facts), paid_since(c)
verdict(seen == ([{"archive_behind"}] * 2, BOUND, 0), f"the outcomes before and after finalizing, and the payments, are {seen}")
