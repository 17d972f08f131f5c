"""`exceptions --unconfirmed` goes by when a posting was truly made, also while ledger time lags (CLEAR-11).

Steps: every machine is down for three days. An advice is posted while ledger time still lags, and the time is then accepted.
Expected: `--unconfirmed 2` lacks it, as its row is not yet due, and `--unconfirmed 0 --from` a minute ago has it. Needs libfaketime.
"""

import json
import time

from _operating import need, verdict
from _restoring import move_to
from _with_archive import WithArchive
from lib import key
from voters import DAY

c = WithArchive().up(1)
c.start("archive")
opening = key()
need("the account was not opened", lambda: c.call("PUT", "1", {"balance": "10000", "currency": 978}, opening).get("outcome") == "ok")
c.outage(3 * DAY)
c.await_gap(3 * DAY)
since, purchase = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(c.now() - 60)), key(c.new_id())
advice = {"step": "P01", "class": "advice", "amount": "700", "currency": 978}
need("the advice was not posted", lambda: c.call("POST", f"1/purchases/{purchase}/events", advice, purchase).get("outcome") == "ok")
move_to(c, c.offset, 3 * DAY)
need("the archive did not catch up", lambda: c.cli("exceptions").returncode == 0, 60)
old, new = (json.loads(c.cli("exceptions", "--json", "--unconfirmed", *it, check=True).stdout)["open"] for it in ([2], [0, "--from", since]))
verdict((old, new) == (0, 1), f"of one posting that is seconds old, {old} are listed as two days old, and {new} as from the last minute")
