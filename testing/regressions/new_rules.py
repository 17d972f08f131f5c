"""Requests that this release's rules decide otherwise than the previous release's. Each new release needs its own here."""

import struct
import sys
from typing import Any

from lib import OUT, Wire, new_id

READ_LINEAGE, WITH_BUCKETS = 62, 2
HIGHEST_CURRENCY = 0xFFFF


def lifting_of_the_floor(account: int) -> tuple[int, int, int, int, bytes]:
    """Only rules 11 take it. It tells the account's shard to lift the floor of its fence."""
    mode, dismissal, event = bytes([8, 0]), bytes(26), struct.pack("<qBBqQ", 5, 101, 1, 0, 0)
    return 59, new_id(), account, 0, mode + dismissal + bytes(16) + event + bytes(18)


def try_new_rules(cluster: Any, node: str) -> None:
    """Fails the script if a cluster that is not finalized takes that request, or answers a read with its buckets."""
    wire = Wire(cluster, node, "issuer", timeout=10)
    lifted, read = wire.one(*lifting_of_the_floor(1)), wire.one(READ_LINEAGE, 0, 1, WITH_BUCKETS)
    print(f"the lifting of the floor got {OUT[lifted[0]]}, and the read with buckets {OUT[read[0]]} and {read[2]}")
    if OUT[lifted[0]] == "ok" or read[2] > HIGHEST_CURRENCY:
        sys.exit(1)
