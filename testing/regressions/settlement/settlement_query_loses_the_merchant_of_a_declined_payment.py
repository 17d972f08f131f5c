"""The settlement query pays a sale to no merchant, although its declined request names one (ARCH-9: it "takes a declined message's only if
there is no other", and null is for "payments that never named a merchant"). New in 4488c548: the query before it, and that of 0.3, are right.

Steps: a hold at HOTEL and an authorization at CAFE are declined, and the network approves both in our place. The hold is forced under its own ID,
as gateways.md describes. The clearing file names no merchant, as clearing.md allows. BAR is the same case sent as an event.
Expected: HOTEL, CAFE and BAR have taken their sales.
Came: only BAR has. The other two are summed under null, with no error.
Cause: the FILTER in `named` (docs/operating/archive.md) drops every plain request with `outcome <> 'ok'`, where it only ranks declined events last.
--control: the requests are approved.
"""

from leads._common import CALM, CONTROL, Ledger, settlement, verdict
from lib import key

c, amount = Ledger(archive=True, **CALM).books(), 50_000 if CONTROL else 200_000
hotel, cafe, bar = key(), key(), key()
for account in 1, 2, 3:
    c.open_in_euros(account)
at = lambda merchant: {
    "amount": str(amount),
    "currency": 978,
    "reference": {"merchant": merchant},
}
answers = [
    c.call("POST", "1/holds", at("HOTEL"), hotel),
    c.call("POST", "2/authorizations", at("CAFE"), cafe),
    c.call(
        "POST",
        f"3/purchases/{bar}/events",
        at("BAR") | {"step": "A01", "class": "request"},
    ),
]
print([it["outcome"] for it in answers])
if not CONTROL:
    c.ok("POST", "1/forced-holds", {"amount": str(amount)}, hotel)
c.clear(
    f"account,life_cycle,step,reference,amount,currency\n1,{hotel},P01,71,{amount},978\n2,{cafe},P01,72,{amount},978\n3,{bar},P01,73,{amount},978\n"
)
c.cli("archive", "--until-now", check=True)
rows = settlement(c.dir + "/archive")
verdict(
    rows == [("BAR", amount), ("CAFE", amount), ("HOTEL", amount)],
    f"the query gives {rows}",
)
