"""Whole purchases through two edges that have an archive and a card key, and a clearing file.

Many IDs are made at the very end of their retry window, so that a request, its retries and its
reversals fall on either side of that end.
"""

import asyncio
import json
import struct
import subprocess
import urllib.error
import urllib.request
from collections import deque
from functools import partial
from random import Random

from api_http import HttpApi
from api_iso import WEEK, IsoApi, first_name
from cluster import ARCHIVER, HTTP_PORT, Stuck, until
from debtor import DEBITS
from record import *

TICK_SECONDS = 0.02
NEW_PER_TICK, AGAIN_PER_TICK = 4, 8
ROWS, LOOKUPS = 12_000, 60
KINDS = {AUTHORIZE: 6, PLACE_HOLD: 2, FORCE_HOLD: 1, POST: 4, POST_PART: 1, AUTHORIZE_REFUND: 1, POST_REFUND: 2,
         CREDIT: 4, VERIFY: 1, READ_FULL_SUMMARY: 5, FREEZE: 0.1, UNFREEZE: 0.6}
# What all the cards' numbers begin with.
ISSUER = "453987162"


def card_of(account, which):
    return f"{ISSUER}{which}{account:06}"


def has_a_card_number(contents):
    """As text, or as the number of an account in either byte order."""
    numbers = [int(card_of(account, which)) for account in DEBTORS for which in (0, 1)]
    spellings = [ISSUER.encode() + b"%d0300" % which for which in (0, 1)]
    spellings += {number.to_bytes(8, "little")[1:] for number in numbers} | {number.to_bytes(8, "big")[:7] for number in numbers}
    return any(spelling in contents for spelling in spellings)


class Purchases:
    @classmethod
    async def start(cls, trial):
        self, cluster = cls(), trial.cluster
        self.cluster, self.record, self.random = cluster, trial.record, Random(trial.seed + 2)
        self.names, self.sent, self.unsettled, self.settled = {}, [], {}, set()
        self.open = {PLACE_HOLD: deque(), AUTHORIZE_REFUND: deque()}
        self.key, cards = cluster.folder / "card.key", cluster.folder / "cards.csv"
        cluster.start([ARCHIVER])
        await asyncio.gather(*(cluster.run(f"open --account {account} --balance {OPENING_BALANCE} --limit={LIMIT} --currency 978")
                               for account in [*DEBTORS, *CLEARED]))
        await asyncio.gather(*(cluster.run(f"control currency --account {account} --currency 978") for account in CLEARED))
        await cluster.run(f"card new-key {self.key}")
        cards.write_text("card,account\n" + "".join(f"{card_of(each, which)},{each}\n" for each in DEBTORS for which in (0, 1)))
        await cluster.run(f"card import {cards} --card-key {self.key}")
        cards.unlink()
        cluster.edge_options = f"--archive {cluster.folder / 'archive'} --card-key {self.key}"
        await cluster.add_edges()
        self.http = [HttpApi(self.note, self.random, edge, False) for edge in cluster.edges]
        self.iso = [IsoApi(self.note, self.random, edge, True, self.names, self.record.cards) for edge in cluster.edges]
        for api in self.http + self.iso:
            await api.open(cluster)
        self.sender = asyncio.create_task(self.send_for_ever())
        return self

    def note(self, attempt):
        self.record.attempts.append(attempt)
        if attempt.is_decided():
            self.settled.add(attempt.request)
            self.unsettled.pop(attempt.request, None)

    def send(self, request):
        """A payment by card goes only by ISO 8583, as a call that names its account is not stopped by a block."""
        if not request.is_read() and request not in self.settled:
            self.unsettled[request] = None
        apis = self.iso if request.name() in self.record.cards else self.http
        # Often through both edges at once.
        for api in self.random.sample(apis, self.random.choice([1, 1, 2])):
            if api.carries(request):
                api.send(request)

    def fresh(self):
        random, window = self.random, self.record.retry_window
        [kind], account = random.choices(list(KINDS), KINDS.values()), random.choice(DEBTORS)
        if kind == READ_FULL_SUMMARY:
            return Request(kind, account)
        age = random.choice([0, window + random.randint(-2 * SECOND, SECOND // 2), window + 20 * SECOND])
        id = (now() - age) // MILLISECOND << 80 | random.getrandbits(80)
        amount, payload = 0 if kind in (VERIFY, FREEZE, UNFREEZE) else random.randint(500, 9_000), b""
        if kind in (PLACE_HOLD, FORCE_HOLD, AUTHORIZE_REFUND):
            self.open[kind if kind == AUTHORIZE_REFUND else PLACE_HOLD].append((account, id))
            payload = struct.pack("<I", WEEK) if kind == PLACE_HOLD else b""
        elif kind in (POST, POST_PART, POST_REFUND) and (waiting := self.open[AUTHORIZE_REFUND if kind == POST_REFUND else PLACE_HOLD]):
            account, hold = waiting[0] if kind == POST_PART else waiting.popleft()
            payload = hold.to_bytes(16, "little")
        elif kind == AUTHORIZE and random.random() < 0.5:
            self.names[id] = first_name(200, id)
            self.record.cards[account, id, False] = card_of(account, random.randrange(2))
        self.sent.append(request := Request(kind, account, id, amount, payload))
        return request

    def again(self):
        random, draw = self.random, self.random.random()
        if draw < 0.5 and self.unsettled:
            request = next(iter(self.unsettled))
            del self.unsettled[request]
            return request
        earlier = random.choice(random.choice([self.sent, self.sent[-200:], self.sent[-5:]]))
        if draw > 0.96 and earlier.kind in DEBITS:
            self.sent.append(Request(REVERSE_PART, earlier.account, earlier.id, earlier.amount // random.randint(2, 3)))
        elif 0.9 < draw <= 0.96 and earlier.kind not in (VERIFY, FREEZE, UNFREEZE):
            self.sent.append(Request(REVERSE, earlier.account, earlier.id))
        else:
            return earlier
        return self.sent[-1]

    async def send_for_ever(self):
        while True:
            for _ in range(NEW_PER_TICK):
                self.send(self.fresh())
            for _ in range(AGAIN_PER_TICK if self.sent else 0):
                self.send(self.again())
            await asyncio.sleep(TICK_SECONDS)

    async def block_cards(self):
        """Half of the accounts lose one of their two cards."""
        for card in (card_of(account, 0) for account in DEBTORS[::2]):
            words, sent = [self.cluster.binary, "card", "block", "--card-key", self.key], now()

            async def is_blocked():
                done = await asyncio.to_thread(subprocess.run, words, input=card.encode(), env=self.cluster.environment, capture_output=True)
                return done.returncode == 0

            await until("a card is blocked", is_blocked)
            self.record.blocks.append(Block(card, sent, now()))

    def write_clearing_file(self):
        random = self.random
        self.record.cleared = [(random.choice(CLEARED), random.randint(1, 9_999) * random.choice([-1, 1])) for _ in range(ROWS)]
        # Every other purchase is a day old, and so needs the archive.
        ids = (f"{now() // 10**6 - row % 2 * 86_400_000:012x}{random.getrandbits(80):020x}" for row in range(ROWS))
        rows = (f"{account},{abs(amount)},978,{'refund' if amount > 0 else 'purchase'},{id},P01,{id}\n"
                for (account, amount), id in zip(self.record.cleared, ids))
        (self.cluster.folder / "day.csv").write_text("account,amount,currency,type,life_cycle,step,reference\n" + "".join(rows))

    def clear(self, report, rate=1_000):
        folder = self.cluster.folder
        return self.cluster.launch("clear", f"clear {folder / 'day.csv'} --archive {folder / 'archive'} --report {folder / report} --rate {rate}")

    async def finish_clearing(self, report):
        if await asyncio.to_thread(self.clear(report, rate=20_000).wait):
            raise Stuck("`clear` failed: see clear.log")

    def look_up(self, request):
        url = f"https://{self.cluster.edges['edge0']}:{HTTP_PORT}/v1/accounts/{request.account}/authorizations/{request.id:032x}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.cluster.credentials("issuer")))
        found = json.load(opener.open(url, timeout=10))
        return OUTCOMES[found["outcome"]], (int(found["slot"]), int(found["place"])), int(found["balance"])

    def is_archived(self, account):
        try:
            self.look_up(Request(AUTHORIZE, account, now() // MILLISECOND << 80))
        except urllib.error.HTTPError as error:
            if error.code in (404, 503):
                return error.code == 404
            raise
        raise Stuck("the archive has a request that nobody sent")

    async def finish(self):
        """Repeats every request until it is decided, and then reads, looks up and searches."""
        if self.sender.done():
            self.sender.result()
        self.sender.cancel()
        originals = [each for each in self.sent if each.kind not in (REVERSE, REVERSE_PART)]
        looked_up = self.random.sample(originals[: len(originals) // 2], LOOKUPS)
        reads = [Request(READ_FULL_SUMMARY, account) for account in [*DEBTORS, *CLEARED]]
        self.settled -= set(reads)

        async def are_settled():
            for request in list(self.unsettled)[:100] or set(reads) - self.settled:
                self.unsettled.pop(request, None)
                self.send(request)
            return not self.unsettled and self.settled >= set(reads)

        await until("every purchase is settled", are_settled)
        await asyncio.gather(*(api.close() for api in self.http + self.iso))
        # A lookup of an old key says only what the archive has so far. One of a new key waits until the archive is current.
        await asyncio.gather(*(until("the archive is current", partial(asyncio.to_thread, self.is_archived, account))
                               for account in DEBTORS))
        for request in looked_up:
            self.record.lookups[request.name()] = await asyncio.to_thread(self.look_up, request)
        await self.cluster.run(f"backup --to {self.cluster.folder / 'backup'}")
        (self.cluster.folder / "feed.json").write_text(await self.cluster.run("feed --from start --until-now"))
        self.record.leaks = await asyncio.to_thread(self.files_with_card_numbers)

    def files_with_card_numbers(self):
        found = []
        for path in self.cluster.folder.rglob("*"):
            try:
                with open(path, "rb") as file:
                    # A witness's log is large, and mostly unwritten.
                    found += [str(path)] * has_a_card_number(file.read(64 * 2**20))
            except (FileNotFoundError, IsADirectoryError):
                continue
        return found
