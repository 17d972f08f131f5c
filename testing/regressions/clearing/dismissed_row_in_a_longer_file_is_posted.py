"""A dismissed row without a step is posted by its account if its file has gained a line (CLEAR-9; clearing.md: if what was dismissed on an unknown card
"names an account, it is the exception `id_conflict`"). 8510d326 is too narrow.

Steps: a `partial` row of 700 is `unknown_card`. The card key is changed, an edge links the card, and the row is dismissed. The row then comes by account,
in a file with one more line.
Expected: `id_conflict`, as without the change of key. Came: `matched`, exit code 0, and 700 are debited.
Cause: such a row is named after its file, so only `doubts` knows it again, and that reads the account's choices but not `Resolved::ALL`
(crates/ledger/src/rules/events.rs:94). Release 0.3 posts it too.
--control: the key is not changed.
"""

from leads._common import CALM, CONTROL, Ledger, give_up, verdict

CARD = "4111111111111111"
c = Ledger(archive=True, **CALM)
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books().open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": "5555555555554444", "account": "1"})
hold, other = c.hold(1, 2000), c.hold(1, 5)
if c.clear(f"card,hold,amount,type\n{CARD},{hold},700,partial\n")[1] != ["unknown_card"]:
    give_up("the card is known")
if not CONTROL:
    c.cli("card", "change-key", check=True)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
c.run("resolve", c.exceptions()[0]["key"], "--dismiss", check=True)
_, results = c.clear(f"account,hold,amount,type\n1,{hold},700,partial\n1,{other},5,\n")
verdict(c.paid(1) == 5, f"the dismissed row is `{results[0]}`, and {c.paid(1)} are paid")
