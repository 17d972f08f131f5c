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
