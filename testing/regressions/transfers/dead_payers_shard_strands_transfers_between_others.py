"""FAULT-7, XFER-4: a failed shard stops only its own accounts, and a transfer ends by itself once both of its shards serve.

A funding account on shard 0 pays accounts of shard 1 in bursts, and shard 0 fails during one. A transfer between two accounts of shard 1,
which never fails, must then still end. `account_memory` is 16 MiB, so that a burst from Python is enough. If the failure has missed
the burst's peak, shard 0 comes back and the script tries again. In the control, shard 0 fails a second after each burst.
"""

import signal
import threading
import time

from _many import ManyAccounts, last_outcome
from archive._transfers import transfer
from lib import Wire, until
from small_ledger import CONTROL, need, say, verdict

c = ManyAccounts(shards=2, account_memory="16MiB", id_memory="128MiB", frame_bytes="512KiB", log_bytes="64MiB", feed_bytes="256MiB").up(0)
by_shard = c.open_many(range(1, 2_001), 10**9)
funding, (payer, payee) = by_shard[0][0], by_shard[1][:2]


def burst(requests):
    try:
        wire = Wire(c, "r0s0", "issuer", timeout=30)
        for at in range(0, len(requests), 5_000):
            wire.many(requests[at : at + 5_000])
    except (OSError, EOFError):
        pass


kept = []
for attempt in range(1, 2 if CONTROL else 9):
    senders = [threading.Thread(target=burst, args=([transfer(funding, by_shard[1][n % 900], 1) for n in range(20_000)],)) for _ in range(3)]
    for it in senders:
        it.start()
    if CONTROL:
        for it in senders:
            it.join()
        time.sleep(1)
    else:
        until(lambda senders=senders: c.metric("r0s1", "transfer_receipts") >= 4_096 or not any(it.is_alive() for it in senders), 20, 0.002)
    for n in ("r0s0", "r1s0"):
        c.sig(n, signal.SIGKILL)
    for n in ("r0s0", "r1s0"):
        c.kill(n)
    for it in senders:
        it.join()
    time.sleep(2)
    kept.append(c.metric("r0s1", "transfer_receipts"))
    say(f"attempt {attempt}: shard 0 is down, and shard 1 keeps {kept[-1]:.0f} receipts")
    wire = Wire(c, "r0s1", "issuer", timeout=30)
    before = c.balance(payer), c.balance(payee)
    if (outcome := last_outcome(wire, transfer(payer, payee, 5), 15)) != "ok":
        moved = c.balance(payer) - before[0], c.balance(payee) - before[1]
        verdict(False, f"a transfer within shard 1 was {outcome} after 15 s; its payer changed by {moved[0]}, and its payee by {moved[1]}")
    for n in ("r0s0", "r1s0"):
        c.start(n)
    c.whole()
    need("the transfers did not end", lambda: c.metric("r0s0", "transfers_in_transit") + c.metric("r0s1", "transfer_receipts") == 0)
need("no failure met a burst's peak", lambda: CONTROL or max(kept) >= 3_500, 0.1)
verdict(True, f"a transfer within shard 1 ended as ok after each of {attempt} failures of shard 0")
