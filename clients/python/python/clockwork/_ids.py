"""Request IDs."""

import secrets
import time
from uuid import UUID


def new_id() -> UUID:
    """A fresh ID, which is a UUIDv7. Keep it for as long as the request may have to be retried or reversed."""
    version, variant = 7, 0b10
    high = present_millis() << 16 | version << 12 | secrets.randbits(12)
    return UUID(int=high << 64 | variant << 62 | secrets.randbits(62))


def millis_of(id: UUID) -> int:
    """The Unix millisecond at which an ID says that it was made."""
    return id.int >> 80


def present_millis() -> int:
    return time.time_ns() // 1_000_000
