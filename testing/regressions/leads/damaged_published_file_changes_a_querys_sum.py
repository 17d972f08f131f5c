"""One flipped bit in a file that is already published changes the settlement query's sum without an error (ARCH-9).

Steps: 200 payments to one merchant are published. One bit of their amounts is flipped, at each of some places in turn, and the query runs.
Expected: the query fails, or gives what was paid.
Came: some flips give another sum, as DuckDB checks no checksum.
"""

import random
from pathlib import Path

import duckdb
import pyarrow.parquet
from _common import *
from lib import give_up, key

c = Ledger(archive=True, **CALM).up(1)
random.seed(1)
c.ok("PUT", "1", {"balance": str(10**12), "currency": 978})
amounts = [random.randrange(100, 100_000) for _ in range(200)]
c.batch([{"kind": "authorize", "account": "1", "id": key(), "amount": str(it), "reference": {"merchant": "CAFE"}} for it in amounts])
c.run("archive", "--until-now", check=True)
archive, truth = c.dir + "/archive", [("CAFE", sum(amounts))]
if settlement(archive) != truth:
    give_up("the sum was wrong to begin with")
path = max(Path(archive).glob("changes/*/*.parquet"), key=lambda it: it.stat().st_size)
sound, group = path.read_bytes(), pyarrow.parquet.read_metadata(path).row_group(0)
column = next(it for n in range(group.num_columns) if (it := group.column(n)).path_in_schema == "posted_change")
start = column.dictionary_page_offset or column.data_page_offset
places, wrong = range(start, start + column.total_compressed_size, 64), 0
for at in places:
    path.write_bytes(sound[:at] + bytes([sound[at] ^ 16]) + sound[at + 1 :])
    try:
        wrong += settlement(archive) != truth
    except duckdb.Error as error:
        say(f"the query failed: {error}")
verdict(wrong == 0, f"{wrong} of {len(places)} flips gave a wrong sum without an error")
