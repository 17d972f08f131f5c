"""Request IDs."""

import time
from uuid import UUID, SafeUUID

from . import _native

_allocate, _set, _SAFETY = object.__new__, object.__setattr__, SafeUUID.unknown


def new_id() -> UUID:
    """A fresh ID, which is a UUIDv7. Keep it for as long as the request may have to be retried or reversed."""
    # This is what UUID(int=...) does, without the checks of its arguments that take most of its time.
    id = _allocate(UUID)
    _set(id, "int", _native.new_id())
    _set(id, "is_safe", _SAFETY)
    return id


def present_millis() -> int:
    return time.time_ns() // 1_000_000
