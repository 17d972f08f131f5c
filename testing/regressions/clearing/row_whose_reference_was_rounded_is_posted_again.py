"""A `partial` row without a step is posted again after a spreadsheet has rounded its reference without an exponent (CLEAR-1, CLEAR-5).

Steps: `clear` posts a row with a reference of 23 digits. The file is run again with only the first 15 of those kept, and zeros for the rest,
as a column in a number format is saved.
Expected: a row without a step is malformed, so nothing is paid. Came: both runs exit with 0, 1,400 are paid, and nothing is listed.
--control: the row has a step, and the second run lists `id_conflict`.
"""

from leads._common import CALM, CONTROL, Ledger, verdict

c = Ledger(archive=True, **CALM).books()
c.open_in_euros(1)
hold, step = c.hold(1, 2000), "P01" if CONTROL else ""
references = "74000007005123456789012", "74000007005123400000000"
codes = [c.clear(f"account,hold,amount,type,step,reference\n1,{hold},700,partial,{step},{it}\n")[0] for it in references]
verdict((codes, c.paid(1)) == (([0, 1], 700) if CONTROL else ([1, 1], 0)), f"`clear` exits with {codes}, {c.paid(1)} are paid for 700, and {len(c.exceptions())} exceptions are listed")
