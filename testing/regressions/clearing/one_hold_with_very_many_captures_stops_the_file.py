"""One hold that very many requests have named stops its clearing file, with the other accounts' rows (CLEAR-4, CLEAR-7, LIM-4).

Steps: a hold is captured whole. A faulty gateway then repeats that capture with new keys, until the archive will no longer read the hold's record.
The day's file has that hold's row, and the row of another account's earlier purchase.
Expected: the other row is posted, and the hold's is listed for a person, who can dismiss it.
Came: `clear` exits with 1, says that the archive may be forged, and names no line. Neither row is posted or listed.
"""

from _money import HEAD, Money
from lib import give_up
from small_ledger import need, verdict, words

c = Money(retry_window_millis=3000, id_memory="4MiB", feed_bytes="128MiB").books()
c.open_in_euros(1)
c.open_in_euros(2)
hold, other = c.hold(1, 700), c.key()
c.ok("POST", f"1/holds/{hold}/captures", {"amount": "700"})
c.forget()


def is_too_long_after_more():
    for _ in range(20):
        captures = [{"kind": "capture", "account": "1", "id": c.key(), "hold": hold, "amount": "700"} for _ in range(1000)]
        if any(it["outcome"] == "ok" for it in c.call("POST", "/v1/batch", {"requests": captures})["answers"]):
            give_up("a repeat was approved")
    c.cli("archive", "--until-now", check=True)
    return "too many changes" in words(c.cli("lookup", "--account", 1, "--id", hold))


need("the archive still reads the hold's record", is_too_long_after_more, 120)
cleared = c.clear(f"{HEAD}1,700,978,purchase,{hold},P01,71\n2,900,978,purchase,{other},P01,72\n")
if cleared != (1, ["too_old", "no_hold"]):
    verdict(False, f"`clear` ends with {cleared}, and the other account has paid {c.paid(2)} of 900")
seen = c.run("resolve", c.only_exception("too_old"), "--dismiss").returncode, c.paid(1), c.paid(2)
verdict(seen == (0, 700, 900), f"the dismissal's exit code and the payments are {seen}")
