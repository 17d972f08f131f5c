"""The client for asyncio."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Coroutine, Iterable, Sequence
from typing import TYPE_CHECKING, Any, Self, cast

from ._batches import Payment, Undecided, calls_of, result_of
from ._cards import Rounds
from ._connect import Endpoints, Options, start_gateway
from ._native import Gateway, Mailbox, Pending
from ._replies import Decision, decision_of
from ._requests import Call, Requests

if TYPE_CHECKING:
    from ._native import _Reply


class AsyncClient(Requests[Coroutine[Any, Any, Decision]]):
    """A gateway that all tasks of one event loop can share. Make it with `connect`.

    A request is sent when it is awaited. Cancelling then ends the wait but not the request, which is in doubt.
    """

    def __init__(self, gateway: Gateway, timeout: float) -> None:
        super().__init__(gateway, timeout)
        self._waiters = _Waiters()

    @classmethod
    async def connect(cls, endpoints: Endpoints, options: Options = Options()) -> Self:
        """Waits up to ten seconds for a node that serves, or raises `ConnectError`. Later it reconnects by itself."""
        return cls(await asyncio.wrap_future(start_gateway(endpoints, options)), options.timeout)

    async def authorize_many(self, payments: Iterable[Payment]) -> list[Decision | Undecided]:
        """Sends up to 1,000 of `(account, id, amount)` at once. Each is decided by itself, and has its own result."""
        return await self._ask_all(calls_of(payments))

    async def _ask_all(self, calls: Sequence[Call]) -> list[Decision | Undecided]:
        self._check_loop()
        sent = iter(self._send_all(calls))
        try:
            replies = [pending.take() or await self._waiters.expect(pending) for pending in sent]
        finally:
            # `close` waits for those of a cancelled batch too.
            for pending in sent:
                self._waiters.expect(pending)
        return list(map(result_of, calls, replies))

    async def close(self) -> None:
        """Takes no more requests, and waits until those in flight have ended, cancelled ones too."""
        self._gateway.close()
        await self._waiters.drain()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None and not issubclass(kind, Exception):
            # Cancellation and Ctrl-C are not kept waiting.
            self._gateway.close()
        else:
            await self.close()

    def _check_loop(self) -> None:
        if asyncio.get_running_loop() is not self._waiters.loop:
            raise RuntimeError("an AsyncClient belongs to the event loop that connected it; connect in each loop")

    async def _ask(self, call: Call) -> Decision:
        self._check_loop()
        return decision_of(call, await self._waiters.expect(self._send(call)))

    async def _ask_in_rounds(self, rounds: Rounds[Decision]) -> Decision:
        calls = next(rounds)
        try:
            while True:
                calls = rounds.send(await self._ask_all(calls))
        except StopIteration as end:
            return cast(Decision, end.value)


class _Waiters:
    """Resolves futures from a mailbox. The loop watches it only while a reply is due, so nothing has to be closed.

    A signal's handler may raise between any two steps here. So a reply stays in the mailbox until all that follows from it
    is done, and each step can be repeated.
    """

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self._mailbox = Mailbox()
        self._tickets = itertools.count()
        self._futures: dict[int, asyncio.Future[_Reply]] = {}
        self._draining: list[asyncio.Future[None]] = []

    def expect(self, pending: Pending) -> asyncio.Future[_Reply]:
        if not self._futures:
            self.loop.add_reader(self._mailbox.fileno(), self._deliver)
        ticket = next(self._tickets)
        self._mailbox.expect(ticket, pending)
        future = self._futures[ticket] = self.loop.create_future()
        return future

    async def drain(self) -> None:
        while self._futures:
            self._draining.append(drained := self.loop.create_future())
            await drained

    def _deliver(self) -> None:
        replies = self._mailbox.peek()
        for ticket, reply in replies:
            future = self._futures.get(ticket)
            if future is not None and not future.done():
                future.set_result(reply)
            self._futures.pop(ticket, None)
        if not self._futures:
            for drained in self._draining:
                if not drained.done():
                    drained.set_result(None)
            self._draining.clear()
        self._mailbox.discard(len(replies))
        if not self._futures:
            self.loop.remove_reader(self._mailbox.fileno())
