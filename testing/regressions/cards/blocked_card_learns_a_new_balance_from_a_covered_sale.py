"""A blocked card is told the account's present balance, by an 0200 that its earlier hold covers (ISO-10).

Steps: an 0100 holds 100.00. The card is blocked, and the account is then credited. The card sends an 0200 of 0.01 for that purchase.
Expected: it is approved, as a completion within a hold goes on, and "a blocked card gets no new balance" (iso8583.md, field 54).
Came: field 54 has the balance after the credit. Each further step of 0.01 tells it again.
--control: the completion is an 0220.
"""

from _cards import with_cards
from lib import Iso, give_up, key
from small_ledger import CONTROL, verdict

NUMBER = "4111111111111111"

c = with_cards()
c.open_in_euros(1)
card = c.ok("POST", "/v1/cards", {"number": NUMBER, "account": "1"})["card"]
line, purchase = Iso(c), key()
hold = {2: NUMBER, 3: "000000", 4: f"{10_000:012}", 11: "000001", 49: "978", 62: purchase + "A01"}
before = line.ask("0100", hold)
if before[39] != "00":
    give_up(f"the hold got {before[39]}")
c.ok("POST", f"/v1/cards/{card}/block")
c.ok("POST", "1/credits", {"amount": "777"})
after = line.ask("0220" if CONTROL else "0200", hold | {4: f"{1:012}", 11: "000002", 62: purchase + "P01"})
if after[39] != "00":
    give_up(f"the completion got {after[39]}")
verdict(after.get(54) in (None, before[54]), f"field 54 was {before[54]} before the block, and is {after.get(54)} after it")
