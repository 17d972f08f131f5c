"""After "Replicas disagree", an edge approves a payment that the ledger declined, and its reversal creates money (CORE-2, CHG-11, ARCH-5, ARCH-6).

Steps: three sites, with a round trip of 80 ms. Flip one bit of a balance in one replica's memory, as bad memory does. Send a payment that
only the wrong balance covers. It ends as `unknown`, and the alarm is raised. Follow the runbook: compare the folders, stop the replicas,
move a wrong folder aside, and start them. Let other payments go on until the ledger has forgotten that one (the retry window is 3 s here).
Do step 8 through an edge: retry the payment, and then reverse it.
Expected: the retry is not approved, as the sound replica declined it, and the balance ends where it began.
Came: the retry is `ok`, with the wrong replica's balance, although nothing was debited. The reversal credits the whole amount.
The archiver reads one replica, so the script tries each, on a cluster of its own. The control flips no bit.
It needs the right to write to the memory of its own child.
"""

import json
import os
import time

from _common import *
from lib import give_up, key
from memory import flip

BALANCE, BIT = 0x2A5B6C7, 1 << 26
AMOUNT = BALANCE + 1000
# A faulty replica that a busy host has had evicted decides nothing, and so raises no alarm.
CALM = {"crash_after": 1000, "hung_after": 10000, "evict_slow_replicas": "false"}


def attempt(faulty):
    sites = [x for n in range(3) for x in ("--site", f"site{n}=127.0.0.{10 + n}")]
    c = Deployed(*sites, allow_faults="true", site_round_trip_micros=80_000, retry_window_millis=3000, id_memory="1MiB", **CALM).begin()
    c.run("archiver", "archive")
    c.start("edge0")
    time.sleep(2)
    # No request names the balance itself, so no copy of the log has it.
    c.cli("open", "--account", 1, "--balance", BALANCE + 7, "--currency", 978, check=True)
    c.cli("authorize", "--account", 1, "--amount", 7, check=True)
    time.sleep(3)
    if not CONTROL:
        flip(c.procs[faulty].pid, BALANCE, BALANCE | BIT)
    payment = key()
    pay = lambda: c.call("POST", "1/authorizations", {"amount": AMOUNT}, k=payment)
    first = pay()["outcome"]
    if not CONTROL:
        until(lambda: "diverged" in c.cli("status").stdout, 10) or give_up(f"no alarm was raised, and the payment was {first}")
    time.sleep(3)
    runs = {node: c.cli("inspect", f"{c.dir}/{node}", "--accounts") for node in c.nodes}
    for node, run in runs.items():
        if run.returncode and not (node == faulty and "differs from the pledge" in run.stderr):
            give_up(f"inspect failed for {node}: {run.stderr}")
    lists = [run.stdout.splitlines()[1:] for run in runs.values()]
    for node in c.nodes:
        c.kill(node)
    if lists[0] != lists[1]:
        os.rename(f"{c.dir}/{faulty}", f"{c.dir}/{faulty}.diverged")
    for node in c.nodes:
        c.start(node)
    if lists[0] != lists[1]:
        accept = ("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers")
        until(lambda: c.cli(*accept).returncode == 0, 10)
    c.cli("wait", "--seconds", 60, check=True)
    if c.procs["archiver"].poll() is not None:
        c.run("archiver", "archive")
    c.cli("open", "--account", 2, "--balance", 10**9, check=True)
    others, end = 0, time.time() + 40
    while others < 80_000 and time.time() < end:
        batch = [{"kind": "authorize", "account": 2, "id": key(), "amount": 1} for _ in range(1000)]
        others += sum(a["outcome"] == "ok" for a in c.call("POST", "/v1/batch", {"requests": batch})["answers"])
    time.sleep(4)
    settled = c.cli("archive", "--until-now").returncode
    balance = lambda: int(json.loads(c.cli("balance", "--account", 1, "--json", check=True).stdout)["balance"])
    if balance() != BALANCE:
        give_up("the sound replica does not have the first balance")
    decided = lambda send: until(lambda: (a := send())["class"] == "decided" and a, 10) or send()
    retry = decided(pay)
    reversal = decided(lambda: c.call("POST", "1/reversals", {"id": payment}))
    gained = balance() - BALANCE
    text = (
        f"with {'no replica' if CONTROL else faulty} wrong, the payment was {first}; `archive --until-now` exits {settled}; the retry is {retry['outcome']} with balance {retry.get('balance')} "
        f"(truly {BALANCE}); the reversal is {reversal['outcome']}; the account has gained {gained}"
    )
    c.close()
    print(text)
    if retry["outcome"] == "ok" or gained:
        verdict(False, text)


for replica in ("r1s0", "r0s0")[: 1 if CONTROL else 2]:
    attempt(replica)
verdict(True, "no retry was approved, and no money appeared")
