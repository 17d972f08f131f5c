"""After going back to 0.3, the settlement query trusts a `_coverage.json` that nobody keeps, and gives too small a sum (ARCH-9, UP-2).

Steps: a cluster of 0.3 takes 200, and then 200 more. An archiver of this release runs once. The operator goes back to 0.3, whose `archive expire` removes the first 200.
The same happens if a nightly job still has the old program while no new archiver runs.
Expected: "the archive begins after the first day does".
Came: 200. With a `last_day` that the file covers, it is believed at any age.
Cause: release 0.3 can change the archive without touching `_coverage.json`, and nothing ties that file to the published ones (crates/archive/src/writer/coverage.rs).
--control: this release runs `archive expire`.
"""

import os
import re
import sys
import time
from pathlib import Path

import duckdb
from _operating import CONTROL, Ledger, opening, verdict
from lib import give_up, new_id


def archived(place=None, **options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(place or new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


def pay(cluster, count=20):
    cluster.settle([(1, new_id(), 1 + n % 20, 10) for n in range(count)])


def takings(cluster):
    """The total of the guide's settlement query, or None if that fails."""
    guides = [it / "docs/operating/archive.md" for it in (Path.cwd(), *Path(__file__).resolve().parents)]
    query = re.search(r"```sql\n(.*?)```", next(it for it in guides if it.exists()).read_text(), re.DOTALL)[1]
    query = query.replace("ledger/archive", str(cluster.archive)).replace("2027-01-01", "2000-01-01")
    try:
        return sum(row[1] for row in duckdb.connect().sql(query.replace("NULL::INTEGER", "978")).fetchall())
    except duckdb.Error as error:
        print("the query says:", error)
        return None


old, new = os.environ.get("CLOCKWORK_0_3") or give_up("it needs $CLOCKWORK_0_3"), os.path.abspath(sys.argv[1])
c = archived(binary=old).up(0)
c.settle([opening(account, 10**9) for account in range(1, 21)])
pay(c)
time.sleep(1.5)
between = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(0.5)
pay(c)
c.bin = new
c.cli("archive", "--until-now", check=True)
if takings(c) != 400:
    give_up("the query does not give the first sum")
c.bin = new if CONTROL else old
c.run("archive", "expire", "--before", between)
total = takings(c)
verdict(total in (400, None), f"400 were paid in the days asked for, and the query gives {total}")
