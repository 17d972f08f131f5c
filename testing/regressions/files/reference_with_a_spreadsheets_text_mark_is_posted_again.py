"""A reference that is marked as text for a spreadsheet counts as another reference, so its row is posted twice (CLEAR-2, IMP-3).

Steps: an export keeps a spreadsheet from rounding the reference by writing `="7400..."` or `'7400...`. The file is cleared. The
network's own file then brings the same reference under the corrected step P02.
Expected: the marked file is refused, as one with `74.0` is, or the second row is `id_conflict`. Each account pays 100 at most.
--control: the references are not marked.
"""

from books import Books
from lib import key
from small_ledger import CALM, CONTROL, verdict

c = Books(**CALM)
HEAD, REFERENCE = "account,amount,currency,life_cycle,step,reference\n", "74000007005123456789012"
found = {}
for account, form in enumerate(['="{}"', '"=""{}"""', "'{}"], 1):
    c.open(account)
    purchase, marked = key(), REFERENCE if CONTROL else form.format(REFERENCE)
    codes = [c.clear(f"{HEAD}{account},100,978,{purchase},{step},{it}\n")[0] for step, it in [("P01", marked), ("P02", REFERENCE)]]
    found[form] = codes, c.paid(account)
verdict(all(paid == 100 for _, paid in found.values()), f"the exit codes, and what was paid for a row of 100: {found}")
