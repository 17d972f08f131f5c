"""`resolve --new` posts a doubted row without a step under another ID although its own step is free, and its advice then posts it again (ISO-1;
clearing.md: `--new` applies "an `id_conflict` whose own step is free" as it was sent, "where it meets that step's messages").

Steps: a gateway holds 700 with an event over HTTP. The row names that in `hold`, in the wrong currency, and is dismissed as clearing.md says. The
corrected row has another retrieval number, so it is `id_conflict`. Nothing has posted it, and the operator says `--new`. Then the queued advice comes.
Expected: 700 are paid, and the hold has ended.
Came: the hold stays open beside the posting, and then 1,400 are paid. Nothing is listed.
Cause: `may_have_messages` (crates/admin/src/exceptions/resolve.rs:220) is false for a row that `has_a_name` until its step stands at something, even if
the purchase has had an event. So 0de3dcbb mended only the order in which the advice comes first. Release 0.3 has no such doubt.
--control: the advice comes before the choice.
"""

from leads._common import CALM, CONTROL, Ledger, give_up, verdict
from lib import key

c, purchase = Ledger(archive=True, **CALM).books(), key()
c.open_in_euros(1)
send = lambda step, kind: c.ok("POST", f"1/purchases/{purchase}/events", {"step": step, "class": kind, "amount": "700", "currency": 978})
clear = lambda currency, number: c.clear(f"account,hold,amount,currency,reference,retrieval_number\n1,{purchase},700,{currency},74,{number}\n")[1]
send("A01", "request")
if clear(840, 1) != ["other_currency"]:
    give_up("the row was not refused")
c.run("resolve", c.exceptions()[0]["key"], "--dismiss", check=True)
doubted = clear(978, 2) == ["id_conflict"]
if CONTROL:
    send("P01", "advice")
if doubted:
    c.run("resolve", c.exceptions()[0]["key"], "--new", check=True)
send("P01", "advice")
verdict(c.paid(1) == 700, f"{c.paid(1)} are paid for 700, and {len(c.exceptions())} exceptions are listed")
