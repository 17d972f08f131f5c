"""A row that overtakes its forced hold is paid twice, if a person posts it with `resolve --new` (CLEAR-10, ISO-12).

Steps: a gateway's forced hold and posting wait in a queue. The row comes first, becomes the exception `no_such_hold`, and is posted with `--new`.
The gateway's two requests then arrive, and the file is run again.
Expected: the account pays once, and nothing stays held.
Came: all succeed, the account pays twice, and nothing is listed.
"""

from _money import REFERENCE, Money
from small_ledger import verdict

c = Money().books()
c.open_in_euros(1)
hold, posting = c.key(), c.key()
file = f"account,amount,type,hold,step,reference\n1,700,purchase,{hold},P01,{REFERENCE}\n"
c.clear(file)
c.run("resolve", c.only_exception("no_such_hold"), "--new", check=True)
answers = [c.call("POST", "1/forced-holds", {"amount": "700"}, hold), c.call("POST", "1/postings", {"amount": "700", "hold": hold}, posting)]
seen = [it.get("outcome") for it in answers], c.clear(file), c.paid(1), c.held(1)
verdict(seen == (["id_conflict", "already_posted"], (0, ["resolved"]), 700, 0), f"the answers, the second run, the payments and the holds are {seen}")
