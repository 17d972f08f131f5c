from collections.abc import Sequence
from datetime import timedelta
from os import PathLike
from pathlib import Path
from typing import Self, TypeAlias, TypedDict, final, type_check_only

__all__ = [
    "Archive",
    "ArchiveError",
    "ConnectError",
    "Error",
    "Gateway",
    "Mailbox",
    "Pending",
    "Terms",
    "new_id",
    "read_card_key",
    "read_cluster_file",
]

class Error(Exception):
    """The base of this package's errors."""

class ArchiveError(Error):
    """The archive cannot be read. The text says why."""

class ConnectError(Error):
    """The client could not start. The text says what to check."""

@type_check_only
class _Statement(TypedDict):
    posted: int
    limit: int
    payment_cap: int | None
    daily_cap: int | None
    spent_today: int
    day_starts: int
    frozen: bool
    open_holds: int
    holds: list[tuple[int, int, int, int]]
    arrears: int
    pending_refunds: int
    currency: int | None
    closed: bool

@type_check_only
class _Payload(TypedDict):
    amount: int | None
    statement: _Statement | None
    posting: tuple[int, int] | None
    card: tuple[int, bool] | None
    applied: tuple[int, int, int, int] | None
    payload: bytes

_Reply: TypeAlias = tuple[int, tuple[int, tuple[int, int], int, _Payload | None] | None]

def new_id() -> int: ...
def read_card_key(path: str | PathLike[str]) -> str: ...
def read_cluster_file(path: str | PathLike[str]) -> tuple[list[list[str]], list[str], list[str], Path]: ...

@final
class Terms:
    def __new__(cls, timeout: timedelta, annotations: tuple[int, str, str, str, int | None, int | None, bool]) -> Self: ...

@final
class Gateway:
    def __new__(
        cls,
        grid: tuple[int, int, int, int],
        addresses: Sequence[str],
        cluster_file: str | PathLike[str] | None,
        certificate: tuple[str | PathLike[str], str],
        options: tuple[int, int, timedelta],
    ) -> Self: ...
    def send(
        self,
        method: str,
        account: int,
        id: int,
        arguments: tuple[object, ...],
        terms: Terms,
    ) -> Pending: ...
    def kept_open(self) -> Gateway: ...
    def close(self) -> None: ...

@final
class Pending:
    def take(self) -> _Reply | None: ...
    def wait(self) -> _Reply: ...

@final
class Mailbox:
    def __new__(cls) -> Self: ...
    def fileno(self) -> int: ...
    def expect(self, ticket: int, pending: Pending) -> None: ...
    def peek(self) -> list[tuple[int, _Reply]]: ...
    def discard(self, count: int) -> None: ...

@type_check_only
class _Record(TypedDict):
    id: int
    kind: str
    outcome: int
    time: int
    wall: int
    position: tuple[int, int]
    amount: int
    available_change: int
    posted_change: int
    arrears_change: int
    balance: int
    hold: int | None
    currency: int | None
    category: int | None
    retrieval_number: str
    merchant: str
    merchant_name: str
    card: int | None
    author: str
    on_behalf_of: str
    counterparty: int | None

_Times: TypeAlias = tuple[int | None, int]

@final
class Archive:
    def __new__(cls, place: str) -> Self: ...
    def history(self, account: int, id: int) -> tuple[_Record | None, list[_Record], bool, _Times]: ...
    def accounts_with(self, id: int) -> list[int]: ...
    def transactions(
        self, account: int, within: tuple[int | None, int | None], before: str | None, through: int | None, limit: int
    ) -> tuple[list[_Record], str | None, _Times]: ...
