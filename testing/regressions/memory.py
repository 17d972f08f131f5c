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


def miscompute(pid: int, balances: dict[int, int], account: int, new: int) -> None:
    """Changes a balance, and the ledger's running sum to fit, as if it had been computed so. `balances` has every account."""

    def running_sum(balances: dict[int, int]) -> int:
        total = 0
        for row in balances.items():
            for place, pair in enumerate([row, (0, 1)]):
                left, right = (word ^ 0x9E3779B97F4A7C15 * (2 * place + it) % 2**64 for it, word in enumerate(pair, 1))
                total += (left * right >> 64) ^ (left * right % 2**64)
        return (total + 2**63) % 2**64 - 2**63

    flip(pid, balances[account], new)
    flip(pid, running_sum(balances), running_sum(balances | {account: new}))
