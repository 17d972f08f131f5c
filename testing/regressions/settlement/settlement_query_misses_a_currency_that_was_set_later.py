"""The settlement query adds yen to euros if the accounts got their currencies after they were opened (ARCH-9).

Steps: two accounts are opened without a currency, and are then given 978 and 392. They pay 1,000 and 50,000 at one merchant, by requests that name no currency.
Expected: the error "select the currency too". journal/bugs/settlement-query-gives-wrong-sums.md calls this fixed.
Came: one sum of 51,000.
Cause: the query in docs/operating/archive.md reads the column `currency` of a `set_currency` record, but that record has the new currency in `amount`.
--control: the accounts are opened with their currencies.
"""

import re
from pathlib import Path

import duckdb
from _operating import CONTROL, Ledger, verdict
from lib import give_up


def archived(place=None, **options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(place or new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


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


c = archived().up()
for account, currency, amount in ("1", 978, 1_000), ("2", 392, 50_000):
    answers = [
        c.call("PUT", account, {"balance": 100_000} | ({"currency": currency} if CONTROL else {})),
        c.call("PUT", account + "/currency", {"currency": currency}),
        c.call("POST", account + "/authorizations", {"amount": amount, "reference": {"merchant": "HOTEL"}}),
    ]
    if any(it["outcome"] != "ok" for it in answers):
        give_up(answers)
c.cli("archive", "--until-now", check=True)
print(duckdb.sql(f"SELECT kind, amount, currency FROM '{c.archive}/changes/*/*.parquet' WHERE account = 2").fetchall())
total = takings(c)
verdict(total is None, f"the query gives {total} for 1,000 euro cents and 50,000 yen")
