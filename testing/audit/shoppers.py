"""Traffic through the Rust client, HTTP and ISO 8583 at once, with retries that cross APIs, edges and machines."""

import asyncio
import struct
from collections import deque
from random import Random

from cards import CAPPED_CARDS, CARDS, CONTROLS
from api_http import HttpApi
from api_iso import WEEK, IsoApi, first_name
from api_rust import RustApi
from record import *

TICK = 10 * MILLISECOND
OWN_PER_TICK, AGAIN_PER_TICK = 3, 5
# The probe and the load tool use these too. Some have a daily cap.
SHARED_CARDS = CARDS[3:13]


class Till:
    """Makes plain requests for the Rust client and HTTP, and purchases for ISO 8583, whose names go into `names`."""

    def __init__(self, names):
        self.names, self.holds = names, deque(maxlen=30)

    def new_id(self, random, second, type=None):
        id = second * 1_000 << 80 | random.getrandbits(80)
        if type:
            self.names[id] = first_name(type, id)
        return id

    def payment(self, random, second):
        kind = random.choice([AUTHORIZE, AUTHORIZE, AUTHORIZE_UP_TO, CREDIT, CREDIT])
        account = random.choice([*HOT_ACCOUNTS, *SHARED_CARDS, ACCOUNTS + 1])
        id = self.new_id(random, second, 200 if random.random() < 0.4 and account <= ACCOUNTS else None)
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
            id = self.new_id(random, second, 100 if lifetime == WEEK and random.random() < 0.5 else None)
            self.holds.extend([(card, id)] * (id not in self.names))
            return Request(random.choice([PLACE_HOLD, PLACE_HOLD_UP_TO]), card, id, amount, struct.pack("<I", lifetime))
        if draw < 0.6:
            card, hold = random.choice(self.holds)
            kinds = [CAPTURE, CAPTURE, RELEASE, REDUCE_HOLD, CLOSE_HOLD]
            kind = random.choice(kinds + [INCREASE_HOLD] * (card not in CAPPED_CARDS))
            id = self.new_id(random, second)
            return Request(kind, card, id, 0 if kind == CLOSE_HOLD else amount // 10, hold.to_bytes(16, "little"))
        if draw < 0.63:
            kind, amount = random.choice(CONTROLS)
            return Request(kind, card, self.new_id(random, second), amount)
        # A few come from a clock that is half a minute, or an hour, ahead.
        return self.payment(random, second + random.choice([0] * 60 + [30, 3_600]))


class Shoppers:
    @classmethod
    async def start(cls, cluster, record, seed, ballast, number=0):
        self = cls()
        self.record, self.seed, self.random, names = record, seed, Random(f"{seed} {number}"), {}
        self.own, self.common, self.names = Till(names), Till(names), names
        self.recent, self.decided, self.in_doubt = deque(maxlen=30), [], {}
        for account in [*HOT_ACCOUNTS, *SHARED_CARDS]:
            await cluster.run(f"control currency --account {account} --currency 978")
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
        elif not attempt.is_refused():
            self.in_doubt[request] = None

    def send(self, request):
        """A purchase goes only by ISO 8583, and so not at all while no edge is there."""
        is_purchase = request.id in self.names
        weights = [weight * (api.carries(request) and (isinstance(api, IsoApi) or not is_purchase))
                   for api, weight in zip(self.apis, self.weights)]
        if any(weights):
            self.random.choices(self.apis, weights)[0].send(request)

    def reversal_of(self, request):
        """A plain reversal leaves a credit alone, but one by ISO 8583 would take it back."""
        is_refund = request.kind == CREDIT and request.id in self.names
        return request if is_refund else Request(REVERSE, request.account, request.id)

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
                        self.send(self.reversal_of(request))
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
        return self.reversal_of(earlier) if draw > 0.9 else earlier

    async def finish(self):
        """Settles whatever is in doubt, and closes the APIs. Plain requests are settled last, through the Rust client."""
        if self.sender.done():
            self.sender.result()
        self.sender.cancel()
        await asyncio.sleep(0.5)
        rust, *others = self.apis
        lines, deadline = [api for api in others if isinstance(api, IsoApi)], now() + 20 * SECOND
        while now() < deadline and (any(api.unanswered for api in lines) or any(it.id in self.names for it in self.in_doubt)):
            for request in [it for it in self.in_doubt if it.id in self.names][:500]:
                self.send(request)
            await asyncio.sleep(0.2)
        await asyncio.gather(*(api.close() for api in others))
        deadline = now() + 20 * SECOND
        while (self.in_doubt or rust.unanswered) and now() < deadline:
            for request in [it for it in self.in_doubt if it.id not in self.names][:2_000]:
                rust.send(request)
            await asyncio.sleep(0.2)
        for card in SHARED_CARDS:
            rust.send(Request(READ_STATEMENT, card))
        await rust.close()
