"""Two runs of `clear` side by side both report the same rows as posted by themselves, so their sums are twice the money (CLEAR-3).

One file of 3,000 rows is run twice at once, under two names, which clearing.md calls safe.

Expected: each row is `no_hold` in one report and `done_before` ("posted by another run") in the other.
Came: nearly every row is `no_hold` in both. The money itself moves once.
--control: the second run begins after the first has ended.
"""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _common import *
from lib import key

c = Books()
c.open(1)
text = "account,amount,currency,life_cycle,step,reference\n" + "".join(f"1,1,978,{key()},P01,{n + 1}\n" for n in range(3000))


def run(name):
    Path(f"{c.dir}/{name}").write_text(text)
    return json.loads(c.cli("clear", f"{c.dir}/{name}", "--json", "--rate", 1000, check=True).stdout)["posted"]


with ThreadPoolExecutor(1 if CONTROL else 2) as runs:
    posted = list(runs.map(run, ["a.csv", "b.csv"]))
verdict(sum(posted) == c.paid(1), f"{c.paid(1)} rows were posted, and the runs say that they posted {posted}")
