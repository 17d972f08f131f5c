"""Postings whose `hold` is all zeros are one purchase to the archive, so the query pays them all to the first one's merchant (ARCH-9), and after any
expiry their late reversals are `too_old` (ARCH-6). Release 0.3 takes them too.

Steps: a gateway gives the nil UUID for "no hold", as an unset ID is in Go or Java. It posts offline sales of 1,000 at BAKERY and 7,000 at GARAGE.
The ledger approves each as if it had no hold, and `clear` and ISO 8583 also take an ID of zeros for none.
Expected: each merchant has its own, or the posting is refused as `invalid`.
Came: BAKERY has 8,000, with no error. Once yesterday has expired, GARAGE's reversal is `too_old` for good, so 7,000 stay debited.
Cause: the feed and the archive keep the zeros as a hold (crates/types/src/instruction.rs:188, crates/edge/src/http/operation.rs:251 and 255). The query
groups by `coalesce(hold, id)`, and crates/archive/src/late.rs:91 wants the archive to reach back to that hold's time, 1970. Refunds' `pending` is the same.
--control: `hold` is left out.
"""

import datetime

from leads._common import CALM, CONTROL, FORGETFUL, Ledger, settlement, verdict
from lib import key

c, sales = Ledger(archive=True, **CALM | FORGETFUL).books(), {"BAKERY": 1_000, "GARAGE": 7_000}
c.open_in_euros(1)
hold = {} if CONTROL else {"hold": "00000000-0000-0000-0000-000000000000"}
for merchant, amount in sales.items():
    if c.call("POST", "1/postings", {"amount": str(amount), "reference": {"merchant": merchant}} | hold, last := key())["outcome"] == "invalid":
        verdict(True, "it is refused")
c.cli("archive", "--until-now", check=True)
rows = settlement(c.dir + "/archive")
c.cli("archive", "expire", "--yes", "--before", datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(1), check=True)
c.forget()
outcome = c.one("reverse", 1, last)["outcome"]
verdict(dict(rows) == sales and c.paid(1) == 1_000, f"the query gives {rows}; the late reversal is `{outcome}`, and {c.paid(1)} are paid")
