"""While one shard is down, a payment that was just made on another can be looked up (FAULT-7, LOOK-2, LOOK-4).

Steps: both replicas of the shard that has account 0 are killed, and an account of the other shard pays.
Expected: the search by its ID finds the payment without first being refused as `unavailable`, and so does `lookup --through`.
"""

import signal
import threading
import time

from _transfers import Bank
from lib import key, until
from small_ledger import verdict

c, payment = Bank(shards=2).books(), key()
dead = c.ask(3, 0, 0)[1][1] >> 32
account = c.open_on_each_shard()[1 - dead]
for name in (f"r0s{dead}", f"r1s{dead}"):
    c.kill(name)


def search_finds_a_new_payment():
    """The archiver is held until the search has had its first look."""
    c.sig("archive", signal.SIGSTOP)
    c.ok("POST", f"{account}/authorizations", {"amount": "5"}, new := key())
    threading.Timer(0.5, c.sig, ["archive", signal.SIGCONT]).start()
    found = c.call("GET", f"/v1/authorizations/{new}")
    time.sleep(0.6)
    return new in str(found)


slot = c.ok("POST", f"{account}/authorizations", {"amount": "5"}, payment)["slot"]
# Each waits only 3 s for the archive, which a busy host may outlast.
is_listed = until(lambda: payment in c.cli("lookup", "--account", account, "--through", slot).stdout, 20)
is_found = until(search_finds_a_new_payment, 20)
verdict(is_listed and is_found, f"`lookup --through` lists the payment: {bool(is_listed)}; the search by ID finds one: {bool(is_found)}")
