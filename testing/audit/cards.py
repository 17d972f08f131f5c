"""Holds, partial approvals and an issuer's controls, for the probe and for the load tool's trace."""

import struct
from collections import deque

from probe import Probe
from record import *

# Of these, the probe gives the first few a daily cap. Their holds are never increased, as the
# documents do not say whether yesterday's or today's part of a hold is given back first.
CARDS, CAPPED_CARDS = range(101, 141), range(101, 107)
LIFETIMES = [1, 30, 100, 300, 1_000, 3_000, 600_000]
CONTROLS = [
    (FREEZE, 0), *[(UNFREEZE, 0)] * 6,
    (SET_PAYMENT_CAP, 1_500), (SET_PAYMENT_CAP, NO_CAP),
    (SET_LIMIT, 0), (SET_LIMIT, 2**64 + LIMIT),
]


class Cardholders:
    """Makes requests without waiting for any answer, so some overtake the hold that they name."""

    def __init__(self, random):
        self.random, self.holds = random, deque(maxlen=100)

    def request(self, millisecond):
        random, draw = self.random, self.random.random()
        account, amount = random.choice(CARDS), random.randint(10, 2_000)
        id = millisecond << 80 | random.getrandbits(64) << 16
        if draw < 0.25 or not self.holds:
            kind, lifetime = random.choice([PLACE_HOLD, PLACE_HOLD_UP_TO]), random.choice(LIFETIMES)
            if lifetime == LIFETIMES[-1]:
                # Small holds that last fill one account up to its hundred.
                account, amount = random.choice([account, CARDS[-1]]), amount // 50 + 1
            self.holds.append((account, id))
            return Request(kind, account, id, amount, struct.pack("<I", lifetime))
        if draw < 0.6:
            return self.follow_up(millisecond, amount // 3)
        if draw < 0.7:
            return Request(AUTHORIZE_UP_TO, account, id, amount)
        if draw < 0.78:
            return Request(CREDIT, account, id, amount)
        if draw < 0.85:
            kind, amount = random.choice(CONTROLS)
            return Request(kind, account, id, amount)
        return Request(random.choice(STATEMENTS), account)

    def follow_up(self, millisecond, amount):
        account, hold = self.random.choice(self.holds)
        kinds = [CAPTURE, CAPTURE, RELEASE, CLOSE_HOLD] + [INCREASE_HOLD] * (account not in CAPPED_CARDS)
        kind = self.random.choice(kinds)
        # A trace can name only a hold whose ID has the same random bits, but for the lowest 16.
        id = millisecond << 80 | hold % 2**80 | self.random.randrange(1, 2**16)
        amount = 0 if kind == CLOSE_HOLD else amount
        return Request(kind, account, id, amount, hold.to_bytes(16, "little"))


class CardProbe(Probe):
    """Spends half of its new requests on cards. Their day ends a few seconds into the scenario."""

    def __init__(self, cluster, record, random):
        super().__init__(cluster, record, random)
        self.cardholders = Cardholders(random)
        self.day_starts = (now() // SECOND + random.randint(3, 6)) % 86_400

    def choose(self):
        random = self.random
        if random.random() < 0.5:
            return super().choose()
        request = self.cardholders.request(now() // MILLISECOND)
        if random.random() < 0.1:
            cap, start = random.choice([5_000, 30_000]), struct.pack("<I", self.day_starts)
            request = Request(SET_DAILY_CAP, random.choice(CAPPED_CARDS), self.new_id(), cap, start)
        if not request.is_read():
            self.recent = self.recent[-50:] + [request]
        return request

    def final_reads(self):
        return super().final_reads() + [Request(READ_STATEMENT, card) for card in CARDS]
