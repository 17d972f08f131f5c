"""The settlement query adds yen to euros once the yen account has had a full reversal that names euros (ARCH-9).

Steps: a euro account pays 1,000 at a hotel, and a yen account 50,000. The yen account also has a hold elsewhere. Its full reversal names
978, the merchant's currency, which the ledger allows of a reversal in full.
Expected: the error "select the currency too".
Came: the hotel has one sum of 51,000. The query takes the highest code that any of an account's changes names for its currency.
--control: the reversal names 392.
"""

import duckdb
from leads._common import CONTROL, Ledger, settlement, verdict
from lib import give_up, key

c = Ledger(archive=True, crash_after=400).books()
for account, currency, amount in ("1", 978, 1_000), ("2", 392, 50_000):
    c.ok("PUT", account, {"balance": 100_000, "currency": currency})
    c.ok("POST", account + "/authorizations", {"amount": amount, "currency": currency, "reference": {"merchant": "HOTEL"}})
events = f"2/purchases/{key()}/events"
c.ok("POST", events, {"step": "A01", "class": "request", "amount": 100, "currency": 392})
c.ok("POST", events, {"step": "A01", "class": "reversal", "amount": 0, "currency": 392 if CONTROL else 978})
c.cli("archive", "--until-now", check=True)
try:
    verdict(False, f"the query gives {settlement(c.dir + '/archive')} for 1,000 euro cents and 50,000 yen")
except duckdb.Error as error:
    verdict("select the currency too" in str(error) or give_up(error), str(error))
