"""One merchant of a clearing file has an accent in its name, and another has 22 characters (IMP-3).

That column only goes to the feed, and the ISO 8583 listener leaves such a name out. All rows must be posted.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
rows = [(800, "SHOES"), (450, "CAFÉ"), (30, "THE CORNER COFFEE SHOP")]
text = "".join(f"1,{amount},978,{key()},P01,{amount},{name}\n" for amount, name in rows)
code, _ = c.clear("account,amount,currency,life_cycle,step,reference,merchant\n" + text)
verdict((code, c.paid(1)) == (0, 1280), f"`clear` exits with {code}, and has posted {c.paid(1)} of 1,280")
