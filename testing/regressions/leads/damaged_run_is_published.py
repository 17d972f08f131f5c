"""An archiver publishes a damaged run that it has not checked, and calls the day complete. The settlement query then gives a wrong sum.

Steps: 200 payments to one merchant are in one private run, `_lookup/*.run`, which has checksums. One bit of it is flipped. Then `archive --until-now` runs.
Expected (ARCH-1, ARCH-2, ARCH-9): the command or the query fails, or the query gives what was paid.
Came: the command exits 0 and logs nothing of it, and the query gives another sum.
--control: no bit is flipped.
"""

import random
import tempfile
import time
from pathlib import Path

import duckdb
import pyarrow.parquet
from _common import *
from lib import give_up, key

c = Ledger(archive=True, **CALM).up(1)
random.seed(1)
c.ok("PUT", "1", {"balance": str(10**12), "currency": 978})
amounts = [random.randrange(100, 100_000) for _ in range(200)]
answers = c.batch(
    [{"kind": "authorize", "account": "1", "id": key(), "amount": str(it), "currency": 978, "reference": {"merchant": "CAFE"}} for it in amounts]
)
if any(it["outcome"] != "ok" for it in answers):
    give_up("a payment failed")
time.sleep(1)
c.start("archive")
need("nothing was archived", lambda: c.cli("exceptions").returncode == 0)
time.sleep(1)
runs = c.manifest()["runs"]
if len(runs) != 1 or not runs[0]["name"].startswith("_lookup"):
    give_up(f"the runs are {runs}")
path = f"{c.dir}/archive/{runs[0]['name']}"
sound = Path(path).read_bytes()


def flipped(at):
    return sound[:at] + bytes([sound[at] ^ 16]) + sound[at + 1 :]


def changes_the_sum(at):
    with tempfile.NamedTemporaryFile(suffix=".parquet") as copy:
        copy.write(flipped(at))
        copy.flush()
        try:
            return duckdb.sql(f"SELECT -sum(posted_change) FROM '{copy.name}' WHERE kind = 'authorize'").fetchall()[0][0] != sum(amounts)
        except duckdb.Error:
            return False


if not CONTROL:
    group = pyarrow.parquet.read_metadata(path).row_group(0)
    column = next(it for n in range(group.num_columns) if (it := group.column(n)).path_in_schema == "posted_change")
    start = column.dictionary_page_offset or column.data_page_offset
    tried = range(start, start + column.total_compressed_size, 8)
    silent = [at for at in tried if changes_the_sum(at)]
    say(f"{len(silent)} of {len(tried)} flips in that column change the sum without an error")
    with open(path, "r+b") as file:
        file.write(flipped((silent or tried)[len(silent) // 2]))
run = c.run("archive", "--until-now")
if run.returncode:
    CONTROL and give_up("it failed")
    verdict(True, "the archiver noticed")
try:
    rows = settlement(c.dir + "/archive")
except duckdb.Error as error:
    verdict(not CONTROL, f"the query failed: {error}")
lookup = c.cli("lookup", "--account", 1)
say("lookup ->", lookup.returncode, lookup.stderr.replace(c.dir, ".").strip()[-200:])
verdict(rows == [("CAFE", sum(amounts))], f"the merchant took {sum(amounts)}; `archive --until-now` exited 0, and the query says {rows}")
