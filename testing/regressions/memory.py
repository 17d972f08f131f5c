"""Changes a number in a child's memory, as bad memory does."""

import os
import re
import struct
from pathlib import Path


def flip(pid: int, old: int, new: int) -> None:
    memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
    for first, last in re.findall(r"^(\w+)-(\w+) rw", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE):
        first, last = int(first, 16), int(last, 16)
        for at in range(first, last if last - first <= 1 << 32 else first, 1 << 24):
            try:
                chunk = os.pread(memory, min(1 << 24, last - at), at)
            except OSError:
                break
            for found in re.finditer(re.escape(struct.pack("<q", old)), chunk):
                if found.start() % 8 == 0:
                    os.pwrite(memory, struct.pack("<q", new), at + found.start())
    os.close(memory)


def miscompute(pid: int, account: int, old: int, new: int) -> None:
    """Changes the balance of a ledger's only account, and its running sum to fit, as if the ledger had computed it so."""

    def running_sum(balance: int) -> int:
        total = 0
        for place, pair in enumerate([(account, balance), (0, 1)]):
            left, right = (word ^ 0x9E3779B97F4A7C15 * (2 * place + it) % 2**64 for it, word in enumerate(pair, 1))
            total += (left * right >> 64) ^ (left * right % 2**64)
        return (total + 2**63) % 2**64 - 2**63

    flip(pid, old, new)
    flip(pid, running_sum(old), running_sum(new))
