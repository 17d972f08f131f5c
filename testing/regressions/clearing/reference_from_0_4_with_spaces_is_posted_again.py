"""A row that release 0.4 took over HTTP with a padded reference is posted again after the upgrade (CLEAR-1, CLEAR-16).

Steps: a gateway passes the reference on as a field of fixed width. Release 0.4 posts its row of 700. The cluster is migrated and finalized.
The gateway repeats its call, and sends the row under a corrected step. A person then tries to post that one.
Expected: the repeat gets its first answer, the corrected row is an `id_conflict`, and `resolve` exits with 1.
Came: the repeat is an `id_conflict`, and the corrected row is posted, so the cardholder has paid 1,400.
"""

from _money import REFERENCE, Money
from lib import give_up
from small_ledger import verdict
from stored import migrate, stored

PADDED = REFERENCE.ljust(32)


def recipe(old):
    old.books().open_in_euros(1)
    purchase = old.authorize(1)
    if old.event(1, purchase, "P01", "row", 700, digest=PADDED) != "ok":
        give_up("release 0.4 did not post the row")
    old.cli("archive", "--until-now", check=True)
    return purchase


c, purchase = stored("0.4", recipe, Money, at_its_time=True)
migrate(c).books().whole()
c.run("upgrade", "--finalize", check=True)
outcomes = [c.event(1, purchase, step, "row", 700, digest=PADDED) for step in ("P01", "P02")]
if outcomes != ["ok", "id_conflict"]:
    verdict(False, f"the repeat and the corrected row are {outcomes}, and the account has paid {c.paid(1)} for 700")
code = c.run("resolve", c.only_exception("id_conflict"), "--purchase", purchase, "--step", "P02").returncode
verdict((code, c.paid(1)) == (1, 700), f"`resolve` exits with {code}, and the account has paid {c.paid(1)} for 700")
