"""A row whose wrong card was dismissed is posted beside a version that `clear` has posted (CLEAR-1).

Steps: a `partial` row of 700 has a mistyped card and a wrong currency, and is dismissed. It comes with both corrected, but for 720. It comes again for 700,
with the same reference and the step P02. The operator then resolves whatever is listed with its own ID and step, as the guide says.
Expected: one version is posted. Came: `clear` and `resolve` exit with 0, 1,420 are paid, and nothing is listed.
--control: the dismissed row has the right currency.
"""

from lib import give_up
from purchases._common import CONTROL, Books, verdict

GOOD, BAD = "4111111111111111", "4111111111111129"
c = Books(crash_after=400)
c.open(1)
c.ok("POST", "/v1/cards", {"number": GOOD, "account": "1"})
hold = c.hold(1, 2000)
clear = lambda card, row: c.clear(f"card,hold,type,amount,currency,step,reference\n{card},{hold},partial,{row},74\n")[1][0]
if clear(BAD, f"700,{978 if CONTROL else 840},P01") != "unknown_card" or c.resolve(c.exceptions()[0]["key"], "--dismiss"):
    give_up("the dismissal")
results = [clear(GOOD, "720,978,P01"), clear(GOOD, "700,978,P02")]
codes = [c.resolve(it["key"], "--purchase", hold, "--step", it["step"]) for it in c.exceptions() for _ in range(2)]
verdict(c.paid(1) == 720, f"the versions were {results}, `resolve` exits with {codes}, and {c.paid(1)} are paid for one shipment")
