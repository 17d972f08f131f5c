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

from record import *

GATEWAYS = 16
TRACE = struct.Struct("<Q16sQQIB3x")
HISTORY = struct.Struct("<8x16sQQ4xB3xQQQQq2xB5x")


def write_trace(seed, rate):
    random, started, recent = Random(seed), time.monotonic(), deque(maxlen=rate // 2)
    for count in itertools.count():
        at, draw = count * SECOND // rate, random.random()
        if draw < 0.15 and recent:
            kind, account, id, amount = random.choice(recent)
            kind = REVERSE if draw < 0.05 else kind
        else:
            kind = READ if draw < 0.25 else CREDIT if draw < 0.5 else AUTHORIZE
            account = int(ACCOUNTS ** random.random())
            id, amount = at // MILLISECOND << 80 | random.getrandbits(80), random.randint(10, 5_000)
            recent.append((kind, account, id, amount))
        id, gateway = id.to_bytes(16, "little"), random.randrange(GATEWAYS)
        sys.stdout.buffer.write(TRACE.pack(at, id, account, amount, gateway, kind))
        if count % 1_000 == 0:
            time.sleep(max(0, started + at / SECOND - 3 - time.monotonic()))


class Background:
    def __init__(self, cluster):
        self.cluster, self.history = cluster, cluster.folder / "history"

    async def start(self, seed, rate):
        trace, into_trace = os.pipe()
        self.cluster.spawn("trace", [sys.executable, __file__, seed, rate], stdout=into_trace)
        self.load = self.cluster.launch(
            "load",
            f"load --trace - --accounts {ACCOUNTS} --opening-balance {OPENING_BALANCE}"
            f" --limit={LIMIT} --profile-bytes {PROFILE_BYTES} --verify-profiles all --threads 1"
            f" --gateways {GATEWAYS} --history {self.history} --settle-seconds 30",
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
            id, account, amount, kind, sent, answered, slot, place, balance, outcome = fields
            request = Request(kind, account, int.from_bytes(id, "little"), amount)
            yield Attempt(request, None, sent, answered, outcome, (slot, place), balance)


if __name__ == "__main__":
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    write_trace(*map(int, sys.argv[1:]))
