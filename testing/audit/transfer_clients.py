"""Clients that send transfers in cycles among few accounts, beside payments, reads and retries, and keep every attempt."""

import asyncio
import itertools
import struct
from random import Random

from cluster import Cluster, Stuck, until
from record import (
    AUTHORIZE,
    CREDIT,
    FREEZE,
    LARGEST,
    MILLISECOND,
    OPEN,
    OVERLOADED,
    READ,
    SECOND,
    UNAVAILABLE,
    UNFREEZE,
    Attempt,
    Request,
    now,
)
from transfer_promises import CLOSE, SET_CURRENCY, TRANSFER, History
from wire import Connection

RING = range(1, 13)
# Payees that decline, always or at times. The newcomers are opened while transfers to them are under way.
DOLLARS, CLOSED, MISSING, BRIMFUL, FIRST_NEWCOMER = 20, 21, 22, 2**64 - 1, 1_000
PATIENCE = 90 * SECOND


class Clients:
    def __init__(self, cluster: Cluster, history: History, random: Random) -> None:
        self.cluster, self.history, self.random = cluster, history, random
        self.connections: dict[str, Connection] = {}
        self.waiting: dict[tuple[Connection, Request, int], asyncio.Future[Attempt]] = {}
        self.listeners: list[asyncio.Task[None]] = []
        self.workers: list[asyncio.Task[None]] = []
        self.sends_transfers = True
        self.is_sending = False
        self.read_names = itertools.count(1)

    def new(self, kind: int, account: int, amount: int = 0, payload: bytes = b"") -> Request:
        return Request(kind, account, now() // MILLISECOND << 80 | self.random.getrandbits(80), amount, payload)

    def read(self, account: int) -> Request:
        return Request(READ, account, next(self.read_names))

    def connect(self) -> None:
        """To every process, so that frozen and stale ones are asked too."""
        self.listeners = [asyncio.create_task(self.listen(name)) for name in self.cluster.file["nodes"]]

    async def listen(self, name: str) -> None:
        context = self.cluster.credentials("issuer")
        while True:
            if connection := await Connection.dial(self.cluster, name, context):
                self.connections[name] = connection
                try:
                    async for attempt in connection.answers():
                        self.keep(connection, attempt)
                finally:
                    del self.connections[name]
                    for attempt in connection.close():
                        self.keep(connection, attempt)
            await asyncio.sleep(0.1)

    def keep(self, connection: Connection, attempt: Attempt) -> None:
        self.history.attempts.append(attempt)
        if waiter := self.waiting.pop((connection, attempt.request, attempt.sent), None):
            waiter.set_result(attempt)

    def send(self, request: Request) -> "asyncio.Future[Attempt]":
        waiter: asyncio.Future[Attempt] = asyncio.Future()
        if self.connections:
            connection = self.random.choice(list(self.connections.values()))
            connection.send([request])
            self.waiting[connection, *next(reversed(connection.unanswered.values()))] = waiter
        return waiter

    async def settle(self, request: Request) -> Attempt:
        deadline, rest = now() + PATIENCE, 0.005
        pending: set[asyncio.Future[Attempt]] = set()
        while now() < deadline:
            done, pending = await asyncio.wait([*pending, self.send(request)], timeout=0.3, return_when=asyncio.FIRST_COMPLETED)
            for attempt in (each.result() for each in done):
                if attempt.is_decided() or attempt.is_refused() and attempt.outcome not in (UNAVAILABLE, OVERLOADED):
                    return attempt
            await asyncio.sleep(rest := min(2 * rest, 0.1))
        raise Stuck(f"{request} was never decided")

    async def settle_all(self, requests: list[Request]) -> None:
        for start in range(0, len(requests), 500):
            await asyncio.gather(*map(self.settle, requests[start : start + 500]))

    async def open(self, account: int, balance: int, limit: int = 0, currency: int = 978) -> None:
        await self.settle(self.new(OPEN, account, balance, struct.pack("<q", limit)))
        await self.settle(self.new(SET_CURRENCY, account, currency))

    async def open_accounts(self) -> None:
        await asyncio.gather(*(self.open(account, 3_000, -500 * (account % 3)) for account in RING),
                             self.open(DOLLARS, 100, currency=840), self.open(CLOSED, 0), self.open(BRIMFUL, LARGEST - 500))
        await self.settle(self.new(CLOSE, CLOSED))

    async def transfer(self, payer: int, payee: int, amount: int) -> None:
        request, draw = self.new(TRANSFER, payer, amount, struct.pack("<Q", payee)), self.random.random()
        if draw < 0.3:
            # Half of these are abandoned, and the others reach two routers at once.
            self.send(request)
        if draw > 0.15:
            await self.settle(request)
            await asyncio.gather(self.settle(self.read(payee)), self.settle(self.read(payer)))

    async def work(self) -> None:
        random = self.random
        while self.is_sending:
            account, amount, draw = random.choice(RING), random.randint(1, 600), random.random()
            if draw < 0.6 and self.sends_transfers:
                cycle = [account % len(RING) + 1] * 8 + random.sample([other for other in RING if other != account], 6)
                await self.transfer(account, random.choice([*cycle, random.choice([DOLLARS, CLOSED, MISSING, BRIMFUL])]), amount)
            elif draw < 0.62:
                newcomer = FIRST_NEWCOMER + random.getrandbits(40)
                await asyncio.gather(self.open(newcomer, 0), *(self.transfer(account, newcomer, 1) for _ in range(2 * self.sends_transfers)))
            elif draw < 0.623:
                await self.settle(self.new(FREEZE, account))
                await self.settle(self.new(UNFREEZE, account))
            elif draw < 0.63:
                await self.settle(self.new(AUTHORIZE, BRIMFUL, amount))
            elif draw < 0.7:
                earlier = random.choice(self.history.attempts[-50_000:]).request
                if self.sends_transfers or earlier.kind != TRANSFER:
                    await self.settle(earlier)
            else:
                await self.settle(self.new(CREDIT if draw < 0.85 else AUTHORIZE, account, amount))

    def start(self, count: int) -> None:
        self.is_sending = True
        self.workers = [asyncio.create_task(self.work()) for _ in range(count)]

    async def stop(self) -> None:
        self.is_sending = False
        await asyncio.gather(*self.workers)

        async def all_are_answered() -> bool:
            return not self.waiting

        await until("every attempt has an answer", all_are_answered)

    async def ask_again(self, others: list[Request]) -> None:
        """Settles all that is in doubt and the `others`, and then reads every account."""
        attempts = self.history.attempts
        in_doubt = {each.request for each in attempts} - {each.request for each in attempts if each.is_decided()}
        await self.settle_all([*in_doubt, *others])
        await self.read_all()

    async def read_all(self) -> None:
        await self.settle_all([self.read(account) for account in {MISSING, *(each.request.account for each in self.history.attempts)}])

    async def close(self) -> None:
        for task in self.workers + self.listeners:
            task.cancel()
        await asyncio.gather(*self.workers, *self.listeners, return_exceptions=True)
