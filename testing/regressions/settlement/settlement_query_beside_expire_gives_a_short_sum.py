"""The settlement query gives too small a sum, without an error, if `archive expire` cuts into its first day while it runs (ARCH-9).

Steps: 3,000 payments of 1 are published in three files. The guide's query starts, and strace has each opening of a file take 0.5 s, as if the archive
were large. After some opening, `archive expire` is given a time between the payments. The last six are tried, on a copy of the archive.
Expected: 3,000 or an error. "A query that is running may fail", and "it fails rather than give a wrong sum".
Came: 1,000 or 2,000. The query counts its records in one reading of the files and sums them in others, and `expire` replaces a file in between.
--control: the time is before all payments.
"""

import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from leads._common import CONTROL, Ledger, verdict
from lib import give_up, key

GUIDES = [it / "docs/operating/archive.md" for it in (Path.cwd(), *Path(__file__).resolve().parents)]
QUERY = re.search(r"```sql\n(.*?)```", next(it for it in GUIDES if it.exists()).read_text(), re.DOTALL)[1]
ASK = "import duckdb, sys; print(duckdb.connect(config={'threads': 1}).sql(sys.argv[1]).fetchall())"


def query_beside_expire(openings, before):
    """What the query prints, which is nothing if it fails."""
    delay = 500_000 if openings else 1
    copy, trace = shutil.copytree(c.dir + "/archive", f"{c.dir}/copy{openings}"), Path(c.dir, f"trace{openings}")
    trace.touch()
    paths = [f"-P{it}" for it in Path(copy).glob("changes/*/*.parquet")]
    slowly = ["strace", "-fo", trace, *paths, "-e", "trace=openat", "-e", f"inject=openat:delay_exit={delay}"]
    text = "SET enable_progress_bar = false;" + QUERY.replace("ledger/archive", copy)
    query = subprocess.Popen([*slowly, sys.executable, "-c", ASK, text], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    while query.poll() is None and trace.read_text().count("openat(") < openings:
        time.sleep(0.01)
    c.cli("archive", "expire", "--yes", "--archive", copy, "--before", before, check=True)
    rows, errors = query.communicate(timeout=60)
    print(f"after {openings} of {trace.read_text().count('openat(')} openings:", rows.strip() or errors.strip()[-100:])
    return rows.strip()


c, cuts = Ledger(archive=True, crash_after=400).up(), []
c.open_in_euros(1)
payment = {"kind": "authorize", "account": "1", "amount": "1", "currency": 978, "reference": {"merchant": "CAFE"}}
for _ in range(3):
    time.sleep(2)
    cuts.append(time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
    time.sleep(1)
    if any(it["outcome"] != "ok" for it in c.batch([payment | {"id": key()} for _ in range(1000)])):
        give_up("the payments")
    c.cli("archive", "--until-now", check=True)
if (right := query_beside_expire(0, "2020-01-01")) != "[('CAFE', 3000)]":
    give_up("the first sum")
last = Path(c.dir, "trace0").read_text().count("openat(")
with ThreadPoolExecutor(6) as pool:
    wrong = set(pool.map(query_beside_expire, range(last - 6, last), [cuts[0 if CONTROL else 2]] * 6)) - {"", right}
verdict(not wrong, f"the wrong sums for 3,000 are {sorted(wrong)}")
