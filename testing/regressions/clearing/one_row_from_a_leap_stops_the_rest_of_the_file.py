"""One purchase from a false leap stops `clear`, and the rows behind it are not posted (CLEAR-4, CLEAR-7).

Steps: all wall clocks and the gateways leap eight days ahead, under a load that fills `id_memory`. A sale is made, and the clocks come back.
The day's file has that sale's row first, and another account's row 150,000 lines later. The lines between are copies of one row, to save time.
Expected: the other rows are posted, and the first is listed for a person, who can dismiss it.
Came: after a minute `clear` exits with 1, blames a sound archiver and names no line. The last row is not posted, and no exception is listed.
"""

import time

from _money import FORGETFUL, HEAD, Money
from small_ledger import need, verdict

c = Money(**FORGETFUL).with_false_clocks().books()
for account in (1, 2, 3):
    c.open_in_euros(account)
c.set_clocks(8 * 86_400)
need("the clocks did not leap", lambda: c.call("POST", "9/authorizations", {"amount": "1"}, c.key()).get("outcome") == "unknown_account")
sale = c.key()
need("the sale was declined", lambda: c.event(1, sale, "P01", "request", 700) == "ok")
c.forget()
c.set_clocks(0)
time.sleep(2)
rows = [f"1,700,978,purchase,{sale},P01,71\n", f"2,5,978,purchase,{c.key()},P01,72\n" * 150_000, f"3,900,978,purchase,{c.key()},P01,73\n"]
code, results = c.clear(HEAD + "".join(rows))
if (code, results[:1], c.paid(3)) != (1, ["too_old"], 900):
    verdict(False, f"`clear` exits with {code}, the first row is {results[:1]}, and the last row's account has paid {c.paid(3)} of 900")
seen = c.run("resolve", c.only_exception("too_old"), "--dismiss").returncode, c.paid(1), c.paid(2)
verdict(seen == (0, 700, 5), f"the dismissal's exit code and the payments are {seen}")
