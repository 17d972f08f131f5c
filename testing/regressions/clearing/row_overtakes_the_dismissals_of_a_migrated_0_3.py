"""A row that release 0.3 has dismissed is posted by its migrated cluster, if it comes before `upgrade --finalize` has run (CLEAR-9).

Expected: nothing is paid.
Came: `ok`, and they are debited, as under release 0.3.
"""

from _after_0_3 import paid_since, repeat, with_archiver
from _choices_of_0_3 import choices_of_0_3
from _operating import verdict
from stored import migrate

c, facts = choices_of_0_3()
outcomes = repeat(with_archiver(migrate(c).up().whole()), facts)
verdict(paid_since(c) == 0, f"the rows got {outcomes}, and {paid_since(c)} are paid")
