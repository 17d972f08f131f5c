"""A row that `resolve` has posted to its true hold is posted again by the file in which that hold is corrected (CLEAR-1, CLEAR-2).

Steps: a `partial` row of 100 with the reference 74 and no step names the wrong hold, and is `may_be_captured`. It is resolved with the
true hold and P02. The network sends the file again with the true hold.
Expected: `id_conflict` or `done_before`, as that hold has had a row with that reference. Release 0.3 says `id_conflict`.
Came: `matched`, exit code 0, and 200 are paid.
--control: the row has no reference.
"""

from lib import give_up
from purchases._common import CONTROL, Books, verdict

c = Books(crash_after=400)
c.open(1)
wrong, true = c.hold(1, 30), c.hold(1, 400)
c.ok("POST", f"1/holds/{wrong}/captures", {"amount": 30})
text = f"account,hold,amount,type,reference\n1,{wrong},100,partial,{'' if CONTROL else 74}\n"
if c.clear(text)[1] != ["may_be_captured"] or c.resolve(c.exceptions()[0]["key"], "--purchase", true, "--step", "P02"):
    give_up("the resolution")
code, results = c.clear(text.replace(wrong, true))
verdict(c.paid(1) == 130, f"the corrected file gave {results} and exit code {code}, and {c.paid(1) - 30} are paid for a row of 100")
