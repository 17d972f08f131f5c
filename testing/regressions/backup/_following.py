"""What the scripts about the continuous backup share."""

import json
import os
import sys
from pathlib import Path

from _operating import CONTROL, need
from lib import faketime_libraries

sys.path.append(str(Path(__file__).resolve().parents[2] / "end_to_end"))

import buckets

# A file with the sticky bit cannot be read. As on a real disk, a new file of that name can.
BAD_SECTORS = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *to, size_t count, off64_t offset) {
    struct stat it;
    if (!fstat(file, &it) && it.st_mode & S_ISVTX) return errno = EIO, -1;
    return syscall(SYS_pread64, file, to, count, offset);
}
"""


def follow(c, place, *options, env=None):
    c.launch("follower", ["backup", "--cluster", c.file, "--follow", "--to", place, *options], "follower.log", env=env)


def verified(c, place, *options, **more):
    """What `backup --verify` says, or None if it fails."""
    run = c.cli("backup", "--verify", place, "--json", *options, **more)
    return json.loads(run.stdout) if run.returncode == 0 else None


def await_slot(c, place, slot, **more):
    return need(f"slot {slot} was not backed up", lambda: verified(c, place, "--at-slot", slot, **more))


def claimed(c):
    """The latest moment that `status` calls restorable."""
    return (c.status()["backup"] or {"slot": 0})["slot"]


def bases(place):
    """The IDs of the whole bases, oldest first."""
    ids = [it.name.split("-")[1] for it in Path(place).glob("index/base-*")]
    return sorted(ids, key=lambda it: [*map(int, it[1:].split("."))])


def local_bucket():
    """A bucket in memory on loopback, and the environment that reaches it with dummy keys."""
    bucket = buckets.FaultyBucket()
    return bucket, os.environ | dict(it.split("=", 1) for it in bucket.keys("dummy")[1:]) | {"AWS_REGION": "us-east-1"}


def spoil(path):
    """Makes a file unreadable for programs with BAD_SECTORS. In a control it can be read, and is wrong."""
    Path(path).write_text("rot") if CONTROL else os.chmod(path, 0o1600)


class Clocks:
    """Wall clocks that can be set, for the processes with these names. Make it before they start."""

    def __init__(s, c, names):
        s.dir = c.dir
        s.set(0)
        false_clock = {"FAKETIME_TIMESTAMP_FILE": c.dir + "/offset", "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        s.env = false_clock | {"LD_PRELOAD": faketime_libraries()[0]}
        c.env = dict.fromkeys(names, s.env)

    def set(s, offset):
        Path(s.dir, "next").write_text(f"{offset:+}\n")
        os.rename(s.dir + "/next", s.dir + "/offset")
