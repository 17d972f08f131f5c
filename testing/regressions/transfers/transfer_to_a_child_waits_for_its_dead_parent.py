"""XFER-4, FAULT-7: a transfer ends by itself once both of its shards serve, and a failed shard stops only its own accounts.

A cluster has routers of their own, and shard 0's nodes have been restarted in turn. It splits shard 5, and later both replicas of
that parent are killed. The child and shard 0 go on serving, so a transfer from shard 0 to the child must end. In the control, the parent lives.
"""

import time

from _many import ManyAccounts, last_outcome
from archive._transfers import transfer
from lib import PatientWire, Wire
from small_ledger import CONTROL, need, say, verdict

sizes = {"witness_bytes": "16MiB", "log_bytes": "8MiB", "frame_bytes": "64KiB", "feed_bytes": 0}
c = ManyAccounts(shards=6, spares=3, routers=2, **sizes).up(0).whole()
by_shard = c.open_many(range(1, 300), 10_000, "router0")
for n in ("r0s0", "r1s0"):
    c.kill(n)
    c.start(n)
    c.whole()
c.cli("shard", "split", "--shard", 5, check=True)
c.whole()
payer, other_payer = by_shard[0][:2]
reads = PatientWire(c, "router0", "issuer").many([(3, 0, it) for it in by_shard[5]])
payee, other_payee = [it for it, read in zip(by_shard[5], reads) if read[1][1] >> 32 == 6][:2]
for n in [] if CONTROL else ["r0s5", "r1s5"]:
    c.kill(n)
time.sleep(2)
need("a shard does not serve", lambda: (c.balance(payer), c.balance(payee)) == (10_000, 10_000))
wire = Wire(c, "router0", "issuer", timeout=30)
first = transfer(payer, payee, 2_500)
say("the transfer is", last_outcome(wire, first, 10))
say("a later one to another account of the child is", last_outcome(wire, transfer(other_payer, other_payee, 1), 5))
say("a later one to the same payee is", last_outcome(wire, transfer(other_payer, payee, 1), 2))
last, balances = last_outcome(wire, first, 10), (c.balance(payer), c.balance(payee))
need("a shard has stopped serving", lambda: None not in balances, 0.1)
verdict(last == "ok", f"the transfer is {last}, and both of its accounts answer, with {balances}")
