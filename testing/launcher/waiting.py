"""Waiting for a state."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def until(test: Callable[[], T], seconds: float, every: float = 0.1) -> T:
    """The first value of `test` that is true, or its last one once the time has run out."""
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(every)
    return found
