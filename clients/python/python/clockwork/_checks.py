"""Checks of arguments. Each returns the form that the Rust client takes, or raises before anything is sent.

No message shows an account, which may be a card number.
"""

import operator
from datetime import timedelta
from typing import SupportsIndex
from uuid import UUID

from ._ids import present_millis

_MOST_MONEY = 2**63 - 1
_MOST_PROFILE_BYTES = 4096
_DAY = timedelta(days=1)
_DAY_MILLIS = 86_400_000


def _wrong_type(name: str, wanted: str, value: object) -> TypeError:
    return TypeError(f"{name} must be {wanted}, not {type(value).__name__}")


def _index(name: str, value: SupportsIndex, wanted: str) -> int:
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise _wrong_type(name, wanted, value)
    return operator.index(value)


def integer(name: str, value: int, least: int, most: int, wanted: str = "an int") -> int:
    value = _index(name, value, wanted)
    if not least <= value <= most:
        raise ValueError(f"{name} must be from {least} to {most}, not {value}")
    return value


def account(value: int, name: str = "account") -> int:
    if type(value) is not int:
        value = _index(name, value, "an int")
    if not 0 <= value < 2**64:
        raise ValueError(f"{name} must be from 0 to 2**64 - 1")
    return value


def money(name: str, value: int, least: int = -_MOST_MONEY - 1) -> int:
    return integer(name, value, least, _MOST_MONEY, "an int of minor units, such as cents")


def amount(value: int) -> int:
    return value if type(value) is int and 1 <= value <= _MOST_MONEY else money("amount", value, least=1)


def cap(value: int | None) -> int | None:
    return None if value is None else money("cap", value, least=0)


def id(name: str, value: UUID) -> int:
    if not isinstance(value, UUID):
        raise _wrong_type(name, "a UUID, such as one from clockwork.new_id()", value)
    # Clocks that merely disagree are for the ledger to judge.
    if value.int >> 80 > present_millis() + _DAY_MILLIS:
        raise ValueError(
            f"{name} must begin with the time at which it was made, unlike a uuid4; use clockwork.new_id()"
        )
    return value.int


def id_if_any(name: str, value: UUID | None) -> int | None:
    return None if value is None else id(name, value)


def card(value: bytes) -> int:
    if not isinstance(value, bytes):
        raise _wrong_type("card", "the bytes from CardKey.card_id", value)
    if len(value) != 16 or value.strip().isdigit():
        raise ValueError("card must be the 16 bytes from CardKey.card_id, and not the card's number")
    return int.from_bytes(value, "big")


def currency(value: int) -> int:
    return integer("currency", value, 1, 999, "its number in ISO 4217, such as 978")


def flag(name: str, value: bool) -> bool:
    """A text such as "false" would count as true."""
    if value not in (False, True):
        raise _wrong_type(name, "a bool", value)
    return bool(value)


def _text(name: str, value: str, most: int) -> str:
    if not isinstance(value, str):
        raise _wrong_type(name, "a str", value)
    if len(value) > most or not (value.isascii() and value.isprintable()):
        raise ValueError(f"{name} must be at most {most} printable ASCII characters")
    return value


def annotations(
    code: int | None, retrieval_number: str, merchant: str, name: str, category: int | None, card: int | None, card_blocked: bool
) -> tuple[int, str, str, str, int | None, int | None, bool]:
    if not isinstance(name, str):
        raise _wrong_type("merchant_name", "a str", name)
    return (
        0 if code is None else currency(code),
        _text("retrieval_number", retrieval_number, 12),
        _text("merchant", merchant, 15),
        name.encode(errors="replace").decode(),  # A lone surrogate is no UTF-8.
        None if category is None else integer("category", category, 0, 9_999),
        card,
        flag("card_blocked", card_blocked),
    )


def profile(value: bytes) -> bytes:
    if not isinstance(value, bytes | bytearray | memoryview):
        raise _wrong_type("profile", "bytes", value)
    value = bytes(value)
    if len(value) > _MOST_PROFILE_BYTES:
        raise ValueError(f"profile must have at most {_MOST_PROFILE_BYTES} bytes, not {len(value)}")
    return value


def seconds(name: str, value: float) -> timedelta:
    if isinstance(value, bool) or not isinstance(value, int | float):
        raise _wrong_type(name, "a number of seconds", value)
    if not 0.001 <= value <= 86_400:
        raise ValueError(f"{name} must be from 0.001 to 86400 seconds, not {value}")
    return timedelta(seconds=value)


def lifetime(value: timedelta) -> timedelta:
    if not isinstance(value, timedelta):
        raise _wrong_type("lifetime", "a timedelta", value)
    if not timedelta(milliseconds=1) <= value <= 49 * _DAY:
        raise ValueError(f"lifetime must be from 1 ms to 49 days, not {value}")
    return value


def day_starts(value: timedelta) -> int:
    if not isinstance(value, timedelta):
        raise _wrong_type("day_starts", "a timedelta", value)
    if value.days or value.microseconds:
        raise ValueError(f"day_starts must be whole seconds from 0:00:00 to 23:59:59, not {value}")
    return value.seconds
