"""A damaged run of release 0.3 is not written again if the published file before it was taken away, and `--accept-gap` then gives up payments that the feed has (ARCH-1).

Steps: two archivers of 0.3 follow two shards, so their runs overlap in slots. The published files are taken away, as archive.md allows. One bit is flipped in the
oldest unpublished run. The feed has every change since the cluster's start.
Expected: "An archiver that comes upon it writes it again from the feed".
Came: `archive --until-now` says to put a sound copy back, and nothing more is published. The documented way on, `--accept-gap`, drops the run's payments for good.
Cause: the run's entry has no `shard_slots`. `not_in_others`, in crates/archive/src/writer/mending.rs, cannot subtract the neighbour's changes, so `find_contents` finds too many, and `mend` takes that for a feed that lacks them.
--control: the published files stay.
"""

import json
import subprocess
from pathlib import Path

import duckdb
from _operating import CONTROL, Ledger, opening, until, verdict
from lib import give_up, log_to, new_id
from stored import migrate, stored


def archived(**options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


def manifest(cluster):
    return json.loads(max(cluster.archive.glob("_commits/*.jsonl")).read_text().splitlines()[0])


def published(cluster):
    return sorted(cluster.archive.glob("changes/date=*/from-*.parquet"))


def flip_a_bit(file):
    contents = bytearray(file.read_bytes())
    contents[20] ^= 1
    file.write_bytes(contents)


def pay(cluster, count=20):
    cluster.settle([(1, new_id(), 1 + n % 20, 10) for n in range(count)])


def overlapping_run(cluster):
    runs = manifest(cluster)["runs"]
    ends = [it["extent"]["slots"][1] for it in runs if it["role"] == "published" and not it.get("staged_as")]
    recent = [it for it in runs if it["role"] == "recent"]
    return ends and recent and recent[0]["extent"]["slots"][0] < ends[-1] and recent[0]["name"]


def recipe(old):
    old.up(0).settle([opening(account, 10**9) for account in range(1, 21)])
    old.cli("archive", "--until-now", check=True)
    for _ in range(4):
        for name in ("one", "two"):
            old.procs[name] = subprocess.Popen([old.bin, "archive", "--cluster", old.file, "--file-seconds", "3"], stderr=log_to(f"{old.dir}/{name}.log"))
        until(lambda: pay(old) or overlapping_run(old), 12)
        old.kill("one")
        old.kill("two")
        if run := overlapping_run(old):
            return run
    give_up("no runs overlap")


c, run = stored("0.3", recipe, archived, shards=2)
migrate(c).up(0)
away = Path(c.dir, "away")
away.mkdir()
for file in [] if CONTROL else published(c):
    file.rename(away / file.name)
flip_a_bit(c.archive / run)
if c.run("archive", "--until-now").returncode:
    c.run("archive", "--until-now", "--accept-gap")
files = [str(it) for it in (*away.iterdir(), *published(c))]
found, records = duckdb.sql(f"SELECT count(*) FROM read_parquet({files})").fetchall()[0][0], len(c.feed())
verdict(found == records, f"the feed has {records} changes, and all files that were ever published have {found}")
