"""A final row that nobody has seen is dropped as `resolved`, because another row of its amount was resolved (CLEAR-2, CLEAR-6).

Steps: on a cluster that never ran release 0.3, a hold has a final row of 50. Its second row, of 100, is `id_conflict`, and is resolved
as P02. A third file has a row of 100 with a retrieval number. No row has a step or a reference.
Expected: `id_conflict` and exit code 1, as the third row differs from the second.
Came: `resolved` and exit code 0. It is neither posted nor listed.
--control: the second row has a retrieval number too.
"""

from lib import give_up
from purchases._common import CONTROL, Books, verdict

c = Books(crash_after=400)
c.open(1)
hold = c.hold(1, 400)
start = f"account,hold,amount,retrieval_number\n1,{hold}"
if c.clear(f"{start},50,\n")[1] + c.clear(f"{start},100,{111111 if CONTROL else ''}\n")[1] != ["matched", "id_conflict"]:
    give_up("the first two files")
if c.resolve(c.exceptions()[0]["key"], "--purchase", hold, "--step", "P02"):
    give_up("the resolution")
code, results = c.clear(f"{start},100,222222\n")
verdict(results == ["id_conflict"], f"it gave {results} and exit code {code}; {c.paid(1)} are paid for 250, and {len(c.exceptions())} are open")
