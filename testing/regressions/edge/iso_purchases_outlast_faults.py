"""Purchases of several steps over ISO 8583 move their money once, while replicas, edges and the archiver are killed.

The cluster has a card key and an archive. Each of eight cards holds 100, adds 50, lowers the hold by 30, ships 40 and completes with 70, again and
again. Each message is repeated through either edge until it is approved, and then once more. HTTP must then show the balance that the response gave.
"""

import concurrent.futures
import http.client
import random
import struct
import threading
from collections import Counter

from _operating import Ledger, need, until, verdict
from lib import Iso, f7, key

START = 10**8
CARDS = ["4111111111111111", "5555555555554444", "4012888888881881", "4242424242424242",
         "5105105105105100", "4000056655665556", "5200828282828210", "6011111111111117"]
# The type, step, amount and other fields of each message, and what the purchase has taken of the available balance after it.
STEPS = [(100, "A01", 100, {}, 100), (100, "A02", 50, {}, 150), (420, "A03", 150, {95: f"{120:012}".ljust(42, "0")}, 120),
         (220, "P01", 40, {60: "PARTIAL"}, 120), (220, "P02", 70, {}, 110)]

c = Ledger(shards=2, card_key="card.key", archive="changes")
c.cli("card", "new-key", c.dir + "/card.key")
c.up(edges=2).whole().start("archive")
for account, card in enumerate(CARDS, 1):
    c.cli("open", "--account", account, "--balance", START, "--currency", 978, check=True)
    c.card(card, "link", "--account", account).check_returncode()
is_over, failures, steps = threading.Event(), [], Counter()


def insist(attempt):
    def once():
        try:
            answer = attempt(random.randrange(2))
        except (OSError, struct.error, http.client.HTTPException):
            answer = None
        return answer or failures.append(1)

    return until(once, 30)


def approve(kind, fields):
    return insist(lambda edge: (said := Iso(c, edge).ask(f"{kind:04}", fields))[39] == "00" and (int(said[54][8:20]), said[63]))


def shop(account, card):
    """Returns how many purchases it has made, and what went wrong."""
    count = 0
    while not is_over.is_set():
        purchase = key()
        for trace, (kind, step, amount, more, taken) in enumerate(STEPS):
            fields = {2: card, 3: "000000", 4: f"{amount:012}", 7: f7(), 11: f"{trace:06}", 49: "978", 62: purchase + step} | more
            first, repeat = approve(kind, fields), approve(kind + 1, fields)
            read, due = insist(lambda edge: c.call("GET", str(account), e=edge).get("balance")), START - 110 * count - taken
            if not first or (first[0], repeat, read) != (due, first, str(due)):
                return count, f"{step} should leave {due}, but got {first}, its repeat {repeat}, and HTTP {read}"
            steps[card] += 1
        count += 1
    return count, None


def let_each_card_make_a_purchase():
    """A card that has seen a wrong answer makes no more."""
    goals = [(card, shopper, steps[card] + len(STEPS)) for card, shopper in zip(CARDS, shoppers, strict=True)]
    need("the purchases stand still", lambda: all(shopper.done() or steps[card] >= goal for card, shopper, goal in goals), 60)


with concurrent.futures.ThreadPoolExecutor(len(CARDS)) as pool:
    shoppers = [pool.submit(shop, *it) for it in enumerate(CARDS, 1)]
    try:
        for victims in ["r0s0"], ["edge0", "archive"], ["r1s1", "edge1"], ["r0s0", "r1s0"], list(c.procs):
            let_each_card_make_a_purchase()
            for name in victims:
                c.kill(name)
            # The fault lasts until it has been felt, or until the purchases have gone on without the victims.
            failed, done = len(failures), steps.total()
            until(lambda failed=failed, done=done: len(failures) > failed + 100 or steps.total() > done + 100, 10)
            for name in victims:
                c.start(name)
            c.whole()
        let_each_card_make_a_purchase()
    finally:
        is_over.set()
counts, faults = zip(*(it.result() for it in shoppers), strict=True)
feed = repr(c.feed())
faults = [*filter(None, faults), *("a card's number is in the feed" for card in CARDS if card in feed)]
verdict(all(counts) and failures and not faults, f"{sum(counts)} purchases, {len(failures)} failed attempts, and these faults: {faults}")
