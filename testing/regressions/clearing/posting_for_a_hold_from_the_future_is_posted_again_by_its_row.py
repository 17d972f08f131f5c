"""A posting that names a hold whose ID is over a minute ahead is posted again by that hold's row (ISO-12, CLEAR-1).

The server that made the hold's ID has a clock that is 63 s fast, so the hold was refused and the network approved the sale itself. Another server,
whose clock is right, posts the 420 and names the hold, which need not be open. Some seconds later, the hold's row of 420 is cleared.

Expected: the row is `posted_before`, and 420 are paid.
Came: it is `no_hold`, 840 are paid, and `clear` exits with 0.
--control: the clock is 57 s fast.
"""

import sys
import time
from pathlib import Path

from lib import Cluster, give_up, key, new_id

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
with open(c.file, "w") as file:
    file.write('archive = "archive"\narchiver = "settlement"\n' + c.text)
c.up()
c.start("archive")


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


wrong = []
ok("PUT", "1", {"balance": "1000", "currency": 978})
hold = key(new_id(int(time.time() * 1000) + (57_000 if CONTROL else 63_000)))
posted = c.call("POST", "1/postings", {"amount": "420", "hold": hold})["outcome"]
time.sleep(6)
rows = Path(c.dir, "rows.csv")
rows.write_text(f"account,amount,currency,life_cycle,step,reference\n1,420,978,{hold},P01,74\n")
run = c.cli("clear", rows)
if run.returncode:
    give_up(run.stdout + run.stderr)
paid = 1000 - int(ok("GET", "1")["balance"])
if paid != 420:
    wrong.append(f"the posting of 420 got {posted}, and after its row {paid} are paid")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
