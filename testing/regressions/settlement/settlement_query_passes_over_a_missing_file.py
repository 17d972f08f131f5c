"""With one published file missing, `archive --until-now` succeeds and the settlement query gives too small a sum without a word (ARCH-2, ARCH-9).

Steps: three files have payments of 200 each. The second goes missing, as after an incomplete copy, or is taken away, as archive.md allows. The day is settled.
Expected: 600 or an error, as archive.md says that the query "fails rather than give a wrong sum", and that the files have every change that `_coverage.json` covers.
Came: 400. The archiver writes a new `_coverage.json` that calls the files gapless from the start.
Cause: `PublishedCoverage::of`, in crates/archive/src/writer/coverage.rs, has only times, so the query has no count of files or records to compare with.
--control: no file is missing.
"""

import re
from pathlib import Path

import duckdb
from _operating import CONTROL, Ledger, opening, verdict
from lib import new_id


def archived(place=None, **options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(place or new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


def published(cluster):
    return sorted(cluster.archive.glob("changes/date=*/from-*.parquet"))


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


c = archived().up(0)
c.settle([opening(account, 10**9) for account in range(1, 21)])
for _ in range(3):
    pay(c)
    c.cli("archive", "--until-now", check=True)
if not CONTROL:
    published(c)[1].unlink()
code = c.run("archive", "--until-now").returncode
total = takings(c)
verdict(total == 600 or (not CONTROL and (code or total is None)), f"600 were paid, the archiver exits with {code}, and the query gives {total}")
