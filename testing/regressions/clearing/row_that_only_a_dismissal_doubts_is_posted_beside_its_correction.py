"""A row that is `id_conflict` only for a wrong card's dismissal is still posted beside a version that `clear` has posted since (CLEAR-1; clearing.md: "any other version
of such a row" is `id_conflict`). ec75a442 is too narrow, and opens this way itself.

Steps: a `partial` row of 700 has a mistyped card and a wrong currency, and is dismissed. It comes with both corrected, but for 720, and is `id_conflict`. It comes again for 700,
with the same reference. The operator then resolves the listed row with its own ID and step, as the guide says.
Expected: the last version is an exception too, or `resolve` exits with 1. Came: both exit with 0, 1,420 are paid, and nothing is listed.
Cause: `doubts` passes over a dismissal whose event is equal (crates/ledger/src/rules/events.rs:91), and `is_dismissed_on_a_card` over one whose currency differs
(rules/resolving.rs:66). `knows_conflict` (resolving.rs:160) then turns off the check for a posted version. Release 0.3 posts the first version and lists nothing for a dismissal.
--reference: the same without a currency, as being alike is not transitive. The dismissed row has the reference 74, the listed one none, and the posted one 75.
--control: the dismissed row has the right currency.
"""

import sys

from leads._common import CALM, CONTROL, Ledger, give_up, verdict

GOOD, BAD = "4111111111111111", "4111111111111129"
ROWS = ["700,978,74", "700,978,", "700,978,75"] if "--reference" in sys.argv else [f"700,{978 if CONTROL else 840},74", "720,978,74", "700,978,74"]
c = Ledger(archive=True, **CALM)
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books().open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": GOOD, "account": "1"})
hold = c.hold(1, 2000)
clear = lambda card, row: c.clear(f"card,hold,type,amount,currency,reference\n{card},{hold},partial,{row}\n")[1][0]
if clear(BAD, ROWS[0]) != "unknown_card":
    give_up("the wrong card is known")
c.run("resolve", c.exceptions()[0]["key"], "--dismiss", check=True)
clear(GOOD, ROWS[1])
first = c.exceptions()
clear(GOOD, ROWS[2])
for it in first:
    c.run("resolve", it["key"], "--purchase", hold, "--step", it["step"])
verdict(c.paid(1) <= 720, f"{c.paid(1)} are paid for one shipment, and {len(c.exceptions())} exceptions are listed")
