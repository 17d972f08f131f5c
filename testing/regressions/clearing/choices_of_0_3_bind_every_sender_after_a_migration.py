"""What release 0.3 has dismissed or posted is posted by no sender, once its cluster has been migrated and finalized (CLEAR-1, CLEAR-9).

Steps: the cluster of `_choices_of_0_3.py` is migrated and finalized. Each of its rows comes again over HTTP.
Expected: those that were dismissed on their accounts are `resolved`, and the others go to a person, who is told which was dismissed before.
"""

from _after_0_3 import BOUND, listed, paid_since, repeat, with_archiver
from _choices_of_0_3 import choices_of_0_3
from _operating import verdict
from stored import migrate

c, facts = choices_of_0_3()
with_archiver(migrate(c).up().whole()).run("upgrade", "--finalize", check=True)
seen = repeat(c, facts), paid_since(c), {account: it["dismissed_before"] for account, it in listed(c).items()}
verdict(seen == (BOUND, 0, {2: True, 3: False, 4: False}), f"the outcomes, the payments and the list are {seen}")
