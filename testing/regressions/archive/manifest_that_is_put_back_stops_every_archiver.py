"""The documented way on from a `_commits/` that was put back does not work for an archive whose archiver was running.

Steps: one archiver follows a cluster that gets ten payments a second. `_commits/` is copied, as by a backup of the storage. 20 s later the archiver is stopped,
and the newest manifest is damaged. The operator puts the copy of `_commits/` back. The archiver refuses, and names a published file. As the message and
archive.md say, that file and each later one are moved elsewhere. The feed still has every change from the cluster's start.
Expected (ARCH-12; archive.md "Running it"): "Move those elsewhere, and it writes them again from the feed."
What came: every start of an archiver, with or without --accept-gap, ends with "the archive's file _lookup/....run is missing; put it back". The archiver removed that file
itself. Nothing is ever published again, and lookups of changes whose published files were never touched fail too.
With --control `_lookup/` is copied and put back together with `_commits/`, which no document asks for.
"""

import glob
import re
import shutil
import signal
import time

import duckdb
from _common import *
from lib import give_up, key

c = cluster(spares=1).up(edges=0)
archiver(c, "archiver", "--file-seconds", 5)
c.start("edge0")
time.sleep(1.5)
open_accounts(c, [7])


def pay(seconds):
    ids = [key() for _ in range(seconds * 10)]
    for id in ids:
        one(c, "authorize", 7, id, amount="1")
        time.sleep(0.1)
    return ids


first = pay(7)[0]
for _ in range(10):
    c.sig("archiver", signal.SIGSTOP)
    time.sleep(0.1)
    if any(run["role"] == "recent" for run in manifest(c)["runs"]):
        break  # So it is for 59 s of each minute, by default.
    c.sig("archiver", signal.SIGCONT)
    pay(1)
FOLDERS = ["_commits", "_lookup"] if CONTROL else ["_commits"]
for name in FOLDERS:
    shutil.copytree(f"{c.archive}/{name}", f"{c.dir}/copy/{name}")
c.sig("archiver", signal.SIGCONT)
pay(20)
c.sig("archiver", signal.SIGTERM)
c.procs["archiver"].wait(30)

with open(max(glob.glob(c.archive + "/_commits/*.jsonl")), "r+b") as file:
    file.write(b"corruption")
if c.cli("archive", "--until-now").returncode == 0:
    give_up("the damage was not noticed")
shutil.rmtree(c.archive + "/_commits")
for name in FOLDERS:
    shutil.copytree(f"{c.dir}/copy/{name}", f"{c.archive}/{name}", dirs_exist_ok=True)
moved = 0
for _ in range(30):
    run = c.cli("archive", "--until-now")
    if not (named := re.search(r"older than (\S+\.parquet)", run.stderr)):
        break
    shutil.move(f"{c.archive}/{named[1]}", c.dir + "/copy/")
    moved += 1
for options in ([], ["--accept-gap"]):
    if run.returncode:
        run = c.cli("archive", "--until-now", *options)
published = duckdb.sql(f"SELECT count(*) FROM '{c.archive}/changes/*/*.parquet'").fetchall()[0][0]
lookup, records = c.cli("lookup", "--account", 7, "--id", first), len(c.feed())
print("a lookup of the first payment:", (lookup.stderr or "found").strip())
verdict(
    run.returncode != 0 or published != records,
    f"After {moved} files were moved as told, the archiver exited with {run.returncode} ({run.stderr.strip().splitlines()[-1][:130]}). "
    f"The files have {published} of the {records} changes that the feed has.",
)
