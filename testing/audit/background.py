"""The heavier load: an endless trace for `clockwork load`, and the reading of its history."""

import asyncio
import itertools
import os
import signal
import struct
import sys
import time
from collections import deque
from random import Random

from cards import Cardholders
from record import *

GATEWAYS = 16
TRACE = struct.Struct("<Q16sQQIB3s")
HISTORY = struct.Struct("<8x16sQQ4xB3sQQQQq2xBx4s")
HAS_DETAIL = 1 << 23


def detail_of(request):
    """The three bytes of a trace record that stand for a payload."""
    if request.kind <= REVERSE:
        return bytes(3)
    age = (request.id >> 80) - (request.hold() >> 80)
    return (HAS_DETAIL | (age if request.kind in ON_A_HOLD else request.detail())).to_bytes(3, "little")


def payload_of(kind, id, detail):
    detail = int.from_bytes(detail, "little") % HAS_DETAIL
    if kind in ON_A_HOLD:
        return (id - (detail << 80) >> 16 << 16).to_bytes(16, "little")
    return struct.pack("<I", detail) if kind in (PLACE_HOLD, PLACE_HOLD_UP_TO) else b""


def write_trace(seed, rate, with_cards):
    random, started, recent = Random(seed), time.monotonic(), deque(maxlen=rate // 2)
    cardholders = Cardholders(random)
    for count in itertools.count():
        at, draw = count * SECOND // rate, random.random()
        if draw < 0.15 and recent:
            request = random.choice(recent)
            if draw < 0.05:
                request = Request(REVERSE, request.account, request.id, request.amount)
        elif with_cards and draw > 0.75:
            recent.append(request := cardholders.request(at // MILLISECOND))
            if request.is_read():
                recent.pop()
        else:
            kind = READ if draw < 0.25 else CREDIT if draw < 0.5 else AUTHORIZE
            account = int(ACCOUNTS ** random.random())
            id, amount = at // MILLISECOND << 80 | random.getrandbits(80), random.randint(10, 5_000)
            recent.append(request := Request(kind, account, id, amount))
        kind, account, id, amount, _ = request
        id, gateway = id.to_bytes(16, "little"), random.randrange(GATEWAYS)
        sys.stdout.buffer.write(TRACE.pack(at, id, account, amount, gateway, kind, detail_of(request)))
        if count % 1_000 == 0:
            time.sleep(max(0, started + at / SECOND - 3 - time.monotonic()))


class Background:
    def __init__(self, cluster):
        self.cluster, self.history = cluster, cluster.folder / "history"

    async def start(self, seed, rate, with_cards, file):
        trace, into_trace = os.pipe()
        words = [sys.executable, __file__, seed, rate, int(with_cards)]
        self.cluster.spawn("trace", words, stdout=into_trace)
        self.load = self.cluster.launch(
            "load",
            f"load --trace - --accounts {ACCOUNTS} --opening-balance {OPENING_BALANCE}"
            f" --limit={LIMIT} --profile-bytes {PROFILE_BYTES} --verify-profiles all --threads 1"
            f" --gateways {GATEWAYS} --history {self.history} --settle-seconds 30 --cluster {file}",
            stdin=trace,
        )
        os.close(trace)
        os.close(into_trace)
        await self.cluster.wait_for_log("load", "load started")

    async def finish(self, record):
        self.load.send_signal(signal.SIGINT)
        if await asyncio.to_thread(self.load.wait):
            record.incidents.append("the load tool failed: see load.log")

    def attempts(self):
        for fields in HISTORY.iter_unpack(self.history.read_bytes()):
            id, account, amount, kind, detail, sent, answered, slot, place, balance, outcome, moved = fields
            id = int.from_bytes(id, "little")
            request = Request(kind, account, id, amount, payload_of(kind, id, detail))
            yield Attempt(request, None, sent, answered, outcome, (slot, place), balance, moved, LOAD)


if __name__ == "__main__":
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    write_trace(*map(int, sys.argv[1:]))
