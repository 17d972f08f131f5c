"""`archive expire` changes what the settlement query says of the changes that it keeps.

Steps: HOTEL places a hold and takes a payment of 300, both with its name. After a time T, the hold is captured for 5,000, the payment is reversed, and HOTEL takes 70 more.
As in the guides, the capture and the reversal name no merchant. Then `archive expire --before T`.
Expected (ARCH-9, ARCH-10): what was kept gives HOTEL 4,770, or the command or the query refuses. Only "payments that never named a merchant are summed under null".
Came: HOTEL has 70, and null has 4,700.
--control: nothing is expired, and HOTEL has 5,070, with the earlier 300.
"""

import time

import duckdb
from _common import *
from lib import key

c = Ledger(archive=True, **CALM).books()
c.open_in_euros(1)
hold, payment, named = key(), key(), {"currency": 978, "reference": {"merchant": "HOTEL"}}
c.ok("POST", "1/holds", dict(amount="6000", **named), hold)
c.ok("POST", "1/authorizations", dict(amount="300", **named), payment)
time.sleep(1.1)
before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(0.2)
c.ok("POST", f"1/holds/{hold}/captures", {"amount": "5000"})
c.ok("POST", "1/reversals", {"id": payment})
c.ok("POST", "1/authorizations", dict(amount="70", **named))
c.cli("archive", "--until-now", check=True)
if not CONTROL and c.run("archive", "expire", "--yes", "--before", before).returncode:
    verdict(True, "the command refused")
try:
    rows = settlement(c.dir + "/archive")
except duckdb.Error as error:
    verdict(not CONTROL, f"the query failed: {error}")
verdict(rows in ([("HOTEL", 4770)], [("HOTEL", 5070)]), f"HOTEL took 300 before T and 4770 after it; the query says {rows}")
