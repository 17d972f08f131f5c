"""A short file with semicolons and other names for its columns is joined with a sound one that has commas (CLEAR-2, IMP-3).

Its rows stand above the only header that the reader knows. Without `--skip-errors`, exit code 0 must mean that they were posted too.
"""

from pathlib import Path

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
c.open(2)

first = f"Konto;Betrag;Waehrung;Kauf;Schritt;Referenz\n1;10;978;{key()};P01;7401\n"
cleared, _ = c.clear(first + f"account,amount,currency,life_cycle,step,reference\n2,20,978,{key()},P01,7402\n")
Path(c.dir, "joined.csv").write_text("Konto;Saldo;Rahmen\n7;500;0\n" + "number,balance,limit\n8,600,0\n")
imported = c.cli("import", c.dir + "/joined.csv").returncode
paid, read = c.paid(1), c.call("GET", "7")["outcome"]
verdict(
    (cleared != 0 or paid == 10) and (imported != 0 or read == "ok"),
    f"clear exited with {cleared} and took {paid} for the row of 10; import exited with {imported}, and a read of its account said {read}",
)
