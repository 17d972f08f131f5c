"""Changes a number in a child's memory, as bad memory does."""

import contextlib
import os
import re
import struct
from collections.abc import Iterator
from mmap import PAGESIZE
from pathlib import Path


def flip(pid: int, old: int, new: int) -> None:
    flip_together(pid, {old: new})


def touched(pid: int) -> Iterator[tuple[int, int]]:
    """The start and the length of each run of writable pages that the process has touched. They are few among gigabytes."""
    with open(f"/proc/{pid}/pagemap", "rb") as pages:
        for first, last in re.findall(r"^(\w+)-(\w+) rw", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE):
            first, last = int(first, 16), int(last, 16)
            if last - first <= 1 << 32:
                # The two highest of a page's 64 bits say that it is in memory, or swapped out.
                flags = os.pread(pages.fileno(), (last - first) // PAGESIZE * 8, first // PAGESIZE * 8)[7::8]
                for run in re.finditer(rb"[\x40-\xff]{1,4096}", flags):
                    yield first + run.start() * PAGESIZE, len(run[0]) * PAGESIZE


def flip_together(pid: int, changes: dict[int, int]) -> None:
    """It finds every place before it changes one, or the process could check itself between two changes."""
    memory, places = os.open(f"/proc/{pid}/mem", os.O_RDWR), list[tuple[int, int]]()
    for at, length in touched(pid):
        with contextlib.suppress(OSError):
            chunk = os.pread(memory, length, at)
            for old in changes:
                starts = (found.start() for found in re.finditer(re.escape(struct.pack("<q", old)), chunk))
                places += [(at + start, old) for start in starts if start % 8 == 0]
    for at, old in places:
        # A stack or a buffer may have been given back or used again meanwhile.
        with contextlib.suppress(OSError):
            if os.pread(memory, 8, at) == struct.pack("<q", old):
                os.pwrite(memory, struct.pack("<q", changes[old]), at)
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

    flip_together(pid, {balances[account]: new, running_sum(balances): running_sum(balances | {account: new})})
