"""The client for threads."""

from collections.abc import Iterable, Sequence
from typing import Self, cast

from ._batches import Payment, Undecided, calls_of, result_of
from ._cards import Rounds
from ._connect import Endpoints, Options, start_gateway
from ._replies import Decision, decision_of
from ._requests import Call, Requests


class Client(Requests[Decision]):
    """A gateway that any number of threads can share. Make one for each process, with `connect`.

    A call lets other threads run while it waits. Ctrl-C ends the wait but not the request, which is then in doubt.
    """

    @classmethod
    def connect(cls, endpoints: Endpoints, options: Options = Options()) -> Self:
        """Waits up to ten seconds for a node that serves, or raises `ConnectError`. Later it reconnects by itself."""
        return cls(start_gateway(endpoints, options).result(), options.timeout)

    def authorize_many(self, payments: Iterable[Payment]) -> list[Decision | Undecided]:
        """Sends up to 1,000 of `(account, id, amount)` at once. Each is decided by itself, and has its own result."""
        return self._ask_all(calls_of(payments))

    def close(self) -> None:
        """Takes no more requests. Those in flight still get their replies."""
        self._gateway.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _ask(self, call: Call) -> Decision:
        return decision_of(call, self._send(call).wait())

    def _ask_all(self, calls: Sequence[Call]) -> list[Decision | Undecided]:
        return [result_of(call, pending.wait()) for call, pending in zip(calls, self._send_all(calls))]

    def _ask_in_rounds(self, rounds: Rounds[Decision]) -> Decision:
        calls = next(rounds)
        try:
            while True:
                calls = rounds.send(self._ask_all(calls))
        except StopIteration as end:
            return cast(Decision, end.value)
