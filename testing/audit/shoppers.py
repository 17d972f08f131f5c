"""Traffic through the Rust client, HTTP and ISO 8583 at once, with retries that cross APIs and machines."""

import asyncio
import struct
from collections import deque
from random import Random

from cards import CAPPED_CARDS, CARDS, CONTROLS
from api_http import HttpApi
from api_iso import WEEK, IsoApi, Name
from api_rust import RustApi
from record import *

TICK = 10 * MILLISECOND
OWN_PER_TICK, AGAIN_PER_TICK = 3, 5
# The probe and the load tool use these too. Some have a daily cap.
SHARED_CARDS = CARDS[3:13]


class Till:
    """Makes requests whose IDs come from names of ISO 8583, so that every API can carry them."""

    def __init__(self, names, terminal):
        self.names, self.terminal, self.holds = names, terminal, deque(maxlen=30)

    def new_id(self, random, type, second):
        name = Name(type, second, random.randrange(10**6), random.randrange(10**11), self.terminal)
        self.names[id := name.id()] = name
        return id

    def payment(self, random, second):
        kind = random.choice([AUTHORIZE, AUTHORIZE, AUTHORIZE_UP_TO, CREDIT, CREDIT])
        account = random.choice([*HOT_ACCOUNTS, *SHARED_CARDS, ACCOUNTS + 1])
        id = self.new_id(random, 200, second)
        return Request(kind, account, id, random.randint(10, 2_000))

    def request(self, random, second):
        draw, card, amount = random.random(), random.choice(SHARED_CARDS), random.randint(10, 2_000)
        if draw < 0.25:
            return Request(random.choice([READ, READ_SUMMARY, READ_SUMMARY, READ_STATEMENT]),
                           random.choice([card, random.choice(HOT_ACCOUNTS)]))
        if draw < 0.35 or not self.holds:
            lifetime = random.choice([1_000, 2_000, 3_000, WEEK])
            # Holds of a week are small, as those that are never closed would soon take all the funds.
            amount = amount // 20 + 1 if lifetime == WEEK else amount
            self.holds.append((card, id := self.new_id(random, 100, second)))
            return Request(random.choice([PLACE_HOLD, PLACE_HOLD_UP_TO]), card, id, amount, struct.pack("<I", lifetime))
        if draw < 0.6:
            card, hold = random.choice(self.holds)
            kinds = [CAPTURE, CAPTURE, RELEASE, REDUCE_HOLD, CLOSE_HOLD]
            kind = random.choice(kinds + [INCREASE_HOLD] * (card not in CAPPED_CARDS))
            id = self.new_id(random, {REDUCE_HOLD: 400, INCREASE_HOLD: 100}.get(kind, 200), second)
            return Request(kind, card, id, 0 if kind == CLOSE_HOLD else amount // 10, hold.to_bytes(16, "little"))
        if draw < 0.63:
            kind, amount = random.choice(CONTROLS)
            return Request(kind, card, self.new_id(random, 100, second), amount)
        # A few come from a clock that is half a minute, or an hour, ahead.
        return self.payment(random, second + random.choice([0] * 60 + [30, 3_600]))


class Shoppers:
    @classmethod
    async def start(cls, cluster, record, seed, ballast, number=0):
        self = cls()
        self.record, self.seed, self.random, names = record, seed, Random(f"{seed} {number}"), {}
        self.own, self.common = Till(names, f"OWN {number}"), Till(names, "COMMON")
        self.recent, self.decided, self.in_doubt = deque(maxlen=30), [], {}
        self.placed, self.early = set(), set()
        record.apis = APIS
        rust = RustApi(record, self.note)
        await rust.open(cluster, number, ballast)
        self.apis, self.weights = [rust], [5 * len(cluster.edges)]
        for edge in cluster.edges:
            for as_gateway in (False, True):
                for api in (HttpApi(self.note, self.random, edge, as_gateway),
                             IsoApi(self.note, self.random, edge, as_gateway, names)):
                    await api.open(cluster)
                    self.apis.append(api)
                    self.weights.append(1 if as_gateway else 5)
        self.sender = asyncio.create_task(self.send_for_ever())
        return self

    def note(self, attempt):
        self.record.attempts.append(attempt)
        request = attempt.request
        if request.is_read() or request.made() > now() + 60 * SECOND:
            return
        # After a conflict the name is another request's, which its own sender settles. What is too old cannot be.
        if attempt.is_decided() or attempt.outcome in (ID_CONFLICT, TOO_OLD):
            self.in_doubt.pop(request, None)
        if attempt.is_decided():
            self.decided.append(request)
            if request.kind in (PLACE_HOLD, PLACE_HOLD_UP_TO) and attempt.outcome == OK:
                self.placed.add(request.id)
        elif not attempt.is_refused():
            self.in_doubt[request] = None

    def send(self, request):
        # In ISO 8583 a partial reversal that finds no hold waits for it, so only after the hold is it a plain `reduce_hold`.
        if request.kind == REDUCE_HOLD and request.hold() not in self.placed:
            self.early.add(request)
        carries = [api.carries(request) and not (request in self.early and isinstance(api, IsoApi)) for api in self.apis]
        weights = [weight * does for does, weight in zip(carries, self.weights)]
        self.random.choices(self.apis, weights)[0].send(request)

    async def send_for_ever(self):
        while True:
            second, tick = now() // SECOND, now() // TICK
            fresh = [self.own.request(self.random, second) for _ in range(OWN_PER_TICK)]
            # Every machine makes this same payment at about this time, without a word between them.
            fresh.append(self.common.payment(Random(f"{self.seed} {tick}"), tick * TICK // SECOND))
            for request in fresh:
                if not request.is_read():
                    self.recent.append(request)
                    if self.random.random() < 0.04:
                        self.send(Request(REVERSE, request.account, request.id))
                self.send(request)
            for _ in range(AGAIN_PER_TICK):
                self.send(self.again())
            await asyncio.sleep(TICK / SECOND)

    def again(self):
        random, draw = self.random, self.random.random()
        if draw < 0.5 and self.in_doubt:
            # The oldest doubt goes to the back of the line.
            request = next(iter(self.in_doubt))
            self.in_doubt[request] = self.in_doubt.pop(request)
            return request
        if draw < 0.3 and self.decided:
            earlier = random.choice(self.decided)
            return earlier._replace(amount=7) if draw < 0.05 and earlier.kind == AUTHORIZE else earlier
        earlier = random.choice(self.recent)
        return Request(REVERSE, earlier.account, earlier.id) if draw > 0.9 else earlier

    async def finish(self):
        """Closes the edges' APIs, and settles through the Rust client whatever is then in doubt."""
        if self.sender.done():
            self.sender.result()
        self.sender.cancel()
        await asyncio.sleep(0.5)
        rust, *others = self.apis
        await asyncio.gather(*(api.close() for api in others))
        deadline = now() + 20 * SECOND
        while (self.in_doubt or rust.unanswered) and now() < deadline:
            for request in list(self.in_doubt)[:2_000]:
                rust.send(request)
            await asyncio.sleep(0.2)
        for card in SHARED_CARDS:
            rust.send(Request(READ_STATEMENT, card))
        await rust.close()
