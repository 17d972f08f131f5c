"""After going back to 0.3, the settlement query trusts a `_coverage.json` that nobody keeps, and gives too small a sum (ARCH-9, UP-2).

Steps: a cluster of 0.3 takes 200, and then 200 more. An archiver of 0.4 runs once. The operator goes back to 0.3, whose `archive expire` removes the first 200.
The same happens if a nightly job still has the old program while no new archiver runs.
Expected: "the archive begins after the first day does".
Came: 200. With a `last_day` that the file covers, it is believed at any age.
Cause: release 0.3 can change the archive without touching `_coverage.json`, and nothing ties that file to the published ones (crates/archive/src/writer/coverage.rs).
"""

import re
import shutil
import subprocess
import time
from pathlib import Path

import duckdb
from _operating import Ledger, opening, verdict
from lib import give_up, new_id
from stored import old_program, stored


def archived(**options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


def pay(cluster, count=20):
    cluster.settle([(1, new_id(), 1 + n % 20, 10) for n in range(count)])


def takings(archive):
    """The total of the guide's settlement query, as of when the archive was made, or None if that fails."""
    guides = [it / "docs/operating/archive.md" for it in (Path.cwd(), *Path(__file__).resolve().parents)]
    query = re.search(r"```sql\n(.*?)```", next(it for it in guides if it.exists()).read_text(), re.DOTALL)[1]
    query = query.replace("ledger/archive", str(archive)).replace("2027-01-01", "2000-01-01").replace("now()", f"to_timestamp({then})")
    try:
        return sum(row[1] for row in duckdb.connect().sql(query.replace("NULL::INTEGER", "978")).fetchall())
    except duckdb.Error as error:
        print("the query says:", error)
        return None


def recipe(old):
    old.up(0).settle([opening(account, 10**9) for account in range(1, 21)])
    pay(old)
    time.sleep(1.5)
    between = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(0.5)
    pay(old)
    subprocess.run([old_program("0.4"), "archive", "--until-now", "--cluster", old.file], check=True)
    shutil.copytree(old.archive, old.dir + "/before")
    old.run("archive", "expire", "--before", between)
    return time.time()


c, then = stored("0.3", recipe, archived)
if takings(Path(c.dir, "before")) != 400:
    give_up("the query does not give the first sum")
total = takings(c.archive)
verdict(total in (400, None), f"400 were paid in the days asked for, and the query gives {total}")
