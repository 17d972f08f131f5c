"""FAULT-5: "With only crash_after set, every shorter pause is waited out."

The file sets crash_after = 1000 and no other timing. One replica is paused for 700 ms, under light load, up to six times and 12 s apart.
It must stay a member. --control pauses it for 100 ms.
"""

import random
import signal
import threading
import time

from _shared_processes import InMemory
from lib import give_up, new_id, until
from small_ledger import CONTROL, verdict

ACCOUNTS = [1, 2, 3]
AUTHORIZE, CREDIT, READ, REVERSE = 1, 2, 3, 4
recent = []


def request(chance):
    """A payment, a credit or a read, and now and then a retry or a reversal."""
    draw, account = chance.random(), chance.choice(ACCOUNTS)
    if draw < 0.15 and recent:
        kind, request_id, earlier_account, _ = earlier = chance.choice(recent[-200:])
        if request_id >> 80 > time.time() * 1000 - 8000:
            return earlier if draw < 0.11 or kind != AUTHORIZE else (REVERSE, request_id, earlier_account, 0)
    if draw < 0.35:
        return READ, 0, account, 0
    return (CREDIT, new_id(), account, chance.randint(1, 170)) if draw < 0.55 else (AUTHORIZE, new_id(), account, chance.randint(1, 100))


def send_to(name):
    chance, wire = random.Random(f"0{name}"), None
    while True:
        time.sleep(chance.random() * 0.006)
        batch = [request(chance) for _ in range(chance.choice([1, 1, 2, 6]))]
        recent.extend(it for it in batch if it[0] != READ)
        try:
            wire = wire or c.wire(name, 3)
            if all(answer[0] >= 64 for answer in wire.many(batch)):
                time.sleep(0.05)
        except (OSError, EOFError):
            wire = None
            time.sleep(0.1)


c = InMemory([1, 2], [3], 2, [1, 2, 3], witness_bytes="128MiB", crash_after=1000).up()
for account in ACCOUNTS:
    c.open(account, 1000)
for name in c.entries():
    threading.Thread(target=send_to, args=(name,), daemon=True).start()
for attempt in range(1, 7):
    time.sleep(2 if attempt == 1 or CONTROL else 12)
    before = c.shard()
    if before["members"] != ["r0s0", "r1s0"]:
        give_up("a replica was evicted without a pause")
    began = time.monotonic()
    c.proc("r1s0").send_signal(signal.SIGSTOP)
    time.sleep(0.1 if CONTROL else 0.7)
    c.proc("r1s0").send_signal(signal.SIGCONT)
    if (paused := time.monotonic() - began) > 0.9:
        give_up("the host made the pause too long")
    time.sleep(1)
    after = c.shard()
    print(f"a pause of {paused:.2f} s: epoch {before['epoch']} to {after['epoch']}, with {after['members']}", flush=True)
    if "r1s0" not in after["members"]:
        until(lambda: "r1s0" in c.shard()["members"], 30)
        print(*[line for line in c.log("r0s0").splitlines() if "sealed" in line or "adopted" in line][-4:], sep="\n")
        verdict(False, f"a pause of {paused:.2f} s evicted r1s0 for {time.monotonic() - began - paused:.0f} s, although crash_after is 1 s")
verdict(True, "every pause was waited out")
