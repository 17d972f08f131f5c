"""A row with a padded reference is refused during a rolling upgrade, although the previous release takes it (UP-1).

Steps: the previous release posts such a row. Every process is restarted with this release, and the gateway repeats the row and sends another.
The upgrade is then finalized, and both are repeated.
Expected: every answer is `ok`, and each row is posted once.
Came: the rows are `unavailable` until the upgrade is finalized.
"""

import os
import sys

from lib import key, until
from small_ledger import CALM, Ledger, verdict
from stored import previous_program

new, sys.argv[1] = os.path.abspath(sys.argv[1]), previous_program()
c = Ledger(archive=True, **CALM).books()
c.open_in_euros(1)
purchase = key()


def send(*steps):
    for step in steps:
        row = {"step": step, "class": "row", "amount": "700", "currency": 978, "digest": f"74{step[1:]}   "}
        if not until(lambda row=row: c.call("POST", f"1/purchases/{purchase}/events", row).get("outcome") == "ok", 30):
            verdict(False, f"the row of {step} is refused")


send("P01")
c.kill_all()
c.bin = new
c.books().whole()
send("P01", "P02")
c.run("upgrade", "--finalize", check=True)
send("P01", "P02")
verdict(c.paid(1) == 1400, f"the account has paid {c.paid(1)} for two rows of 700")
