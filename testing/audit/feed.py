"""Readers of the feed in its three forms, written from docs/gateways/feed.md and docs/operating/archive.md."""

import asyncio
import json
import os
import struct

import record as names
from cluster import Stuck, until
from record import *

BINARY = struct.Struct("<QqQQ16s16sqqqqBBB5x")
MONEY = "amount", "available_change", "posted_change", "balance"


def from_binary(data):
    for slot, place, time, account, id, hold, *money, kind, outcome, has_hold in BINARY.iter_unpack(data):
        hold = int.from_bytes(hold, "little") if has_hold else None
        # The other forms have only microseconds.
        yield Change((slot, place), time // 1_000 * 1_000, account, int.from_bytes(id, "little"), kind, outcome, *money, hold)


def from_row(row, micros, as_id):
    hold = as_id(row["hold"]) if row.get("hold") is not None else None
    return Change((row["slot"], row["place"]), micros * 1_000, int(row["account"]), as_id(row["id"]),
                  getattr(names, row["kind"].upper()), OUTCOMES[row["outcome"]], *(int(row[field]) for field in MONEY), hold)


def from_json(data):
    for row in map(json.loads, data.splitlines()):
        yield from_row(row, row["time_micros"], lambda id: int(id, 16))


def from_parquet(path):
    from pyarrow import parquet

    table = parquet.read_table(path)
    times = table["time"].cast("int64").to_pylist()
    rows = zip(table.drop_columns("time").to_pylist(), times)
    # A file of the archive is sorted by account.
    return sorted((from_row(*row, lambda id: int.from_bytes(id, "big")) for row in rows), key=lambda change: change.position)


async def read_until_now(cluster, reader, start="start", may_fail=False):
    """A reader that ends with an error need not have got far, but must have no gap."""
    asked, path = now(), cluster.folder / "feed-until-now"
    with open(path, "wb") as file:
        command = f"feed --from {start} --until-now --format binary --patience-seconds 15"
        program = cluster.launch("feed", command, stdout=file)
    if (has_failed := await asyncio.to_thread(program.wait)) and not may_fail:
        raise Stuck(f"{reader} could not read the feed: see feed.log")
    return Reading(reader, 0 if has_failed else asked, list(from_binary(path.read_bytes())))


class Reader:
    """Follows the feed into a file, and goes on behind its last whole record whenever it is restarted."""

    def __init__(self, cluster, record, form):
        self.cluster, self.record, self.form = cluster, record, form
        self.path = cluster.folder / f"feed-{form}"
        self.start()

    def tail(self):
        """The length of the whole records, and the position of the last."""
        size = self.path.stat().st_size if self.path.exists() else 0
        if size < BINARY.size:
            return 0, None
        with open(self.path, "rb") as file:
            if self.form == "binary":
                size -= size % BINARY.size
                file.seek(size - BINARY.size)
                return size, next(from_binary(file.read(BINARY.size))).position
            file.seek(max(0, size - 2_000))
            *lines, torn = file.read(size - file.tell()).split(b"\n")
            return size - len(torn), next(from_json(lines[-1])).position if lines else None

    def resumption(self, size, last):
        """What `--after` gets for the record that ends at `size`. One form goes by its bookmark, and the other by its position."""
        with open(self.path, "rb") as file:
            file.seek(max(0, size - 2_000))
            end = file.read(size - file.tell())
        return "{}.{}@{}".format(*last, end[-5:].hex()) if self.form == "binary" else json.loads(end.splitlines()[-1])["position"]

    def start(self):
        size, last = self.tail()
        start = f"--after {self.resumption(size, last)}" if last else "--from start"
        with open(self.path, "ab") as file:
            file.truncate(size)
            self.program = self.cluster.launch("feed", f"feed {start} --format {self.form}", stdout=file)

    def stop(self):
        if self.program.poll() is not None:
            self.record.incidents.append(f"the {self.form} reader ended by itself: see feed.log")
        self.program.kill()
        self.program.wait()

    def restart(self):
        self.stop()
        self.start()

    def changes(self):
        os.truncate(self.path, self.tail()[0])
        return (from_binary if self.form == "binary" else from_json)(self.path.read_bytes())

    async def wait_for(self, last):
        async def is_level():
            return (self.tail()[1] or (0, 0)) >= last

        await until(f"the {self.form} reader is level", is_level)

    def finish(self):
        self.stop()
        return Reading(self.form, now(), list(self.changes()))


class ParquetReader(Reader):
    """Its files are taken away whenever it is restarted. Each time, each shard's must go on where they had ended."""

    def __init__(self, cluster, record):
        self.taken, self.files, self.ends = cluster.folder / "feed-taken", {}, {}
        self.taken.mkdir()
        self.command = f"archive --to {cluster.folder}/feed-parquet --file-records 3000 --file-seconds 1"
        super().__init__(cluster, record, "parquet")

    def take_files(self):
        changes = []
        for path in self.path.glob("changes/*/from-*.parquet"):
            # One that is taken just after a kill may be written again, as the guide says.
            if path.name not in self.files:
                self.files[path.name] = from_parquet(path)
                changes += self.files[path.name]
            elif path.read_bytes() != (self.taken / path.name).read_bytes():
                self.record.incidents.append(f"{path.name} appeared twice, with other contents")
            path.rename(self.taken / path.name)
        for position in sorted(change.position for change in changes):
            shard = position[1] >> 32 & 0xFFFF
            if position <= self.ends.get(shard, (0, 0)):
                self.record.incidents.append(f"{position} was published twice, or after a later change of its shard")
            self.ends[shard] = position

    def start(self):
        self.take_files()
        self.program = self.cluster.launch("feed", self.command)

    async def wait_for(self, last):
        """Each shard has its own progress, so only a second archiver that ends can tell that all have got so far."""
        self.last = last
        if await asyncio.to_thread(self.cluster.launch("feed", f"{self.command} --until-now").wait):
            raise Stuck("the archive did not get level: see feed.log")

    def changes(self):
        self.take_files()
        changes = (change for file in self.files.values() for change in file if change.position <= self.last)
        return sorted(changes, key=lambda change: change.position)
