"""`exceptions` lists every open exception, or fails (CLEAR-7).

Steps: the archiver is stopped. An advice for an account that does not exist becomes an exception.
Expected: `exceptions --json` fails and prints no list, and has the exception once an archiver runs again.
"""

from lib import key
from small_ledger import CALM, Ledger, need, verdict

c, purchase = Ledger(archive=True, **CALM).books(), key()
c.kill("archive")
advice = {"step": "P01", "class": "advice", "amount": "5000", "currency": 978}
need("there is no exception", lambda: c.call("POST", f"77/purchases/{purchase}/events", advice) and any(it["kind"] == "exception" for it in c.feed()))
run = c.run("exceptions", "--json")
c.start("archive")
need("the archive did not catch up", lambda: c.cli("exceptions").returncode == 0)
verdict(run.returncode != 0 and not run.stdout and len(c.exceptions()) == 1, f"without an archiver it exited with {run.returncode}: {run.stdout}")
