"""A payee's list through a transfer's slot has that transfer, or fails.

Steps: for 40 s, 120 callers each send transfers, and ask for the payee's list through each answer's slot.
Expected: every list with status 200 has its transfer.
"""

import threading
import time

from _transfers import Bank
from lib import give_up, key
from small_ledger import say, verdict

c = Bank(shards=2).books()
CALLERS = 120
for account in range(1, 2 * CALLERS + 1):
    c.open(account, 1_000_000)
listed, lacking, end = [], [], time.time() + 40


def caller(n):
    payer, payee = 1 + n, 1 + CALLERS + n
    while time.time() < end and len(lacking) < 3:
        # Spread the callers over the archiver's period.
        time.sleep(hash(key()) % 1000 / 1000)
        k = key()
        answer = c.call("POST", f"{payer}/transfers", {"to": str(payee), "amount": "1"}, k)
        if answer.get("outcome") != "ok":
            continue
        page = c.call("GET", f"{payee}/transactions?limit=5&through={answer['slot']}")
        if "transactions" in page:
            listed.append(k)
            if k not in [it["id"] for it in page["transactions"]]:
                lacking.append(k)
                say(f"transfer {k} was ok at slot {answer['slot']}, and the list through slot {page['archive']['through_slot']} lacks it")


threads = [threading.Thread(target=caller, args=(n,)) for n in range(CALLERS)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
if not lacking and len(listed) < 1000:
    give_up(f"only {len(listed)} lists were given")
verdict(not lacking, f"{len(lacking)} of {len(listed)} lists had status 200 and lacked the transfer whose slot they were given")
