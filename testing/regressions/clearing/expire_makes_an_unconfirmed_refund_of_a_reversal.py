"""`exceptions --unconfirmed` lists a refund that never was, once a reversed sale has expired and its reversal has not (CLEAR-11).

Steps: a sale of 700 is reversed in full. `archive expire` is given a time between the two.
Expected: nothing is listed, as nothing stands.
Came: an unconfirmed refund of 700.
--control: nothing expires.
"""

import time

from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

c = Books(crash_after=400)
c.open(1)
events = f"1/purchases/{key()}/events"
c.ok("POST", events, {"step": "P01", "class": "request", "amount": 700, "currency": 978})
time.sleep(2)
between = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(1)
c.ok("POST", events, {"step": "P01", "class": "reversal", "amount": 0, "currency": 978})
if c.cli("archive", "--until-now").returncode or (not CONTROL and c.cli("archive", "expire", "--yes", "--before", between).returncode):
    give_up("the expiry")
run = c.cli("exceptions", "--unconfirmed", 0)
if run.returncode:
    give_up(run.stderr)
verdict(run.stdout.startswith("0 without a row"), " ".join(run.stdout.split()))
