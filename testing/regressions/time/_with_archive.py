"""A cluster with an archive, all of whose clocks can be set. Not a test."""

import re
import time
from pathlib import Path

import duckdb
from _operating import need
from lib import new_id
from voters import WithVoters

GUIDE = (Path(__file__).resolve().parents[3] / "docs/operating/archive.md").read_text()


class WithArchive(WithVoters):
    def __init__(self, **options):
        super().__init__(7000, crash_after=1000, **options)
        self.archive, self.offset = self.dir + "/archive", 0
        Path(self.file).write_text(f'archiver = "settlement"\narchive = "{self.archive}"\n' + self.text)
        self.give_false_clock([*self.nodes, *self.voters, "edge0"])

    def now(self):
        return time.time() + self.offset

    def new_id(self):
        return new_id(int(self.now() * 1000))

    def step_to(self, offset):
        self.offset = int(offset)
        self.set_clock(self.offset)

    def outage(self, seconds):
        """Every machine is down for so long."""
        everything = self.voters + self.nodes
        for name in everything:
            self.kill(name)
        self.step_to(self.offset + seconds)
        for name in everything:
            self.start(name)
        need("the cluster did not come back", self.wait)

    def newest_record(self):
        """That of a credit to account 1, which is sent now."""
        request_id = self.new_id()
        _, (slot, _), _ = need("a credit was not decided", lambda: self.ask("r0s0", 2, request_id, 1, 1))
        return self.feed(slot)[0]

    def await_gap(self, seconds):
        def has_gap():
            record = self.newest_record() if self.ask("r0s0", 2, self.new_id(), 1, 1, seconds=1) else {}
            return record and abs(record.get("wall_micros", record["time_micros"]) - record["time_micros"] - seconds * 1e6) < 120e6

        need(f"the feed shows no gap of {seconds} s", has_gap)

    def accept_time(self):
        self.cli("recover", "accept-time", "--clocks-are-right", check=True)

    def takings(self, day):
        """What the guide's query gives for one day since 1970, or its error."""
        self.cli("archive", "--until-now", check=True)
        date = time.strftime("%Y-%m-%d", time.gmtime(day * 86_400))
        query = re.search(r"```sql\n(.*?)```", GUIDE, re.DOTALL)[1].replace("ledger/archive", self.archive)
        try:
            return sum(row[1] for row in duckdb.connect().sql(query.replace("2027-01-01", date).replace("NULL::DATE", f"DATE '{date}'")).fetchall())
        except duckdb.Error as error:
            return str(error)
