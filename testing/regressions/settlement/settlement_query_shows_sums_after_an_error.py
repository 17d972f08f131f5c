"""A client that goes on after an error, as DuckDB's shell does, gets a wrong sum from the settlement query (ARCH-9).

Steps: SHOP takes 1,000 in each of three files. One connection runs the guide's statements one by one: on the sound archive, and then with some trouble.
Expected: 3,000, and then no sums.
Came: 2,000 with a missing file, as the sums did not depend on the checks. A step that failed also left the last run's value in place.
--control: there is no trouble.
"""

import re
import shutil
from pathlib import Path

import duckdb
import lib
from leads._common import CALM, CONTROL, Ledger, verdict

QUERY = re.search(
    r"```sql\n(.*?)```",
    (Path(lib.__file__).parents[2] / "docs/operating/archive.md").read_text(),
    re.DOTALL,
)[1]


def last_rows(query, archive):
    for statement in duckdb.extract_statements(
        query.replace("ledger/archive", str(archive)).replace(
            "2027-01-01", "2000-01-01"
        )
    ):
        try:
            rows = database.execute(statement).fetchall()
        except duckdb.Error:
            rows = None
    return rows


c, database, wrong = Ledger(archive=True, **CALM).up(1), duckdb.connect(), {}
c.open_in_euros(1)
for _ in range(3):
    c.ok(
        "POST",
        "1/authorizations",
        {"amount": 1000, "currency": 978, "reference": {"merchant": "SHOP"}},
    )
    c.cli("archive", "--until-now", check=True)
troubles = {
    "a missing file": (QUERY, Path.unlink),
    "a damaged file": (
        QUERY,
        lambda file: file.write_bytes(file.read_bytes().replace(b"SHOP", b"SHIP")),
    ),
    "an empty file": (QUERY, lambda file: file.write_bytes(b"")),
    "no files": (QUERY, lambda file: shutil.rmtree(file.parents[1])),
    "no coverage": (QUERY, lambda file: (file.parents[2] / "_coverage.json").unlink()),
    "a day to come": (QUERY.replace("NULL::DATE", "DATE '2999-01-01'"), Path.exists),
    "no such first day": (QUERY.replace("2027-01-01", "2027-02-30"), Path.exists),
    "no such last day": (QUERY.replace("NULL::DATE", "DATE '2000-02-30'"), Path.exists),
}
for name, (query, harm) in troubles.items():
    if (rows := last_rows(QUERY, c.dir + "/archive")) != [("SHOP", 3000)]:
        wrong["before " + name] = rows
    copy = shutil.copytree(c.dir + "/archive", Path(c.dir, name))
    harm(max(copy.glob("changes/*/*.parquet")))
    if not CONTROL and (rows := last_rows(query, copy)) is not None:
        wrong[name] = rows
verdict(not wrong, f"the wrong results are {wrong}")
