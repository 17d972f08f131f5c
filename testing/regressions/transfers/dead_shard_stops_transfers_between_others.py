"""FAULT-7: a failed shard stops only its own accounts and the transfers to it.

Shard 1 is down. A funding account on shard 0 pays 40,000 accounts of both shards in one burst, as a payroll does, and sends the refused ones once more, slowly.
A transfer between two accounts of shard 0 must then still work. `account_memory` is 64 MiB, the least that `init` plans.
The control leaves the burst out.
"""

import time

from _many import OVERLOADED, ManyAccounts, last_outcome
from archive._transfers import transfer
from lib import Wire
from small_ledger import CONTROL, say, verdict

c = ManyAccounts(shards=2, account_memory="64MiB", id_memory="64MiB", frame_bytes="512KiB", log_bytes="64MiB", feed_bytes="128MiB").up(0)
by_shard = c.open_many(range(1, 40_001), 1_000_000)
funding, payer, payee = by_shard[0][:3]
c.kill("r0s1")
c.kill("r1s1")
time.sleep(2)
wire = Wire(c, "r0s0", "issuer", timeout=30)
if not CONTROL:
    payroll, began = [transfer(funding, it, 1) for it in range(1, 40_001) if it != funding], time.time()
    for size in (2_000, 20):
        answers = [it for at in range(0, len(payroll), size) for it in wire.many(payroll[at : at + size])]
        payroll = [request for request, answer in zip(payroll, answers) if answer[0] == OVERLOADED]
        say(f"after {time.time() - began:.1f} s, {len(payroll)} of the payroll's transfers are refused")
        time.sleep(1)
time.sleep(3)
say(f"shard 0 has {c.metric('r0s0', 'transfers_in_transit'):.0f} transfers in transit")
outcome = last_outcome(wire, transfer(payer, payee, 5), 15)
verdict(outcome == "ok", f"a transfer within shard 0 was {outcome} at its last try")
