"""`resolve --purchase` with a mistyped ID posts a row beside the capture that may be its payment (CLEAR-10).

Steps: a hold has a capture of 700. Its row for 720 is `may_be_captured`. It is resolved to an ID that the account has never had.
Expected: exit code 1, as with `--new`. Came: exit code 0, 1,420 are paid, and nothing is listed.
--control: the choice is `--new`.
"""

from leads._common import CALM, CONTROL, Ledger, verdict
from lib import key

c, purchase = Ledger(archive=True, **CALM).books(), key()
c.open_in_euros(1)
hold = c.hold(1, 2000)
c.ok("POST", f"1/holds/{hold}/captures", {"amount": "700"})
c.clear(f"account,hold,amount,step,reference\n1,{hold},720,P01,74\n")
code = c.run("resolve", c.exceptions()[0]["key"], *(["--new"] if CONTROL else ["--purchase", purchase, "--step", "P01"])).returncode
verdict((code, c.paid(1), len(c.exceptions())) == (1, 700, 1), f"`resolve` exits with {code}, and {c.paid(1)} are paid for one payment")
