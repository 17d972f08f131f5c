"""A transfer breaks off within the last line of a file for `import`, so that a credit line of 50,000 reads 500 (IMP-3).

Nothing may be opened from any file whose last row a cut may have changed. A file that only lacks its last line ending, after a whole currency or
profile, must be taken.
"""

from pathlib import Path

from books import Books
from small_ledger import CALM, verdict, words

c = Books(**CALM)
path = Path(c.dir, "accounts.csv")
found, expected = [], []
for number, (text, is_taken) in enumerate(
    [
        ("number,balance,limit\n{0}1,5,0\n{0}2,0,-500", False),
        ("balance,limit,number\n5,0,{0}1\n0,-50000,{0}2", False),
        ("number,balance,limit,currency\n{0}1,5,0,978\n{0}2,0,-50000,97", False),
        ("number,balance,limit,currency\n{0}1,5,0,978\n{0}2,0,-50000", False),
        ("number,balance,limit,profile\n{0}1,5,0,0a1b\n{0}2,0,-50000,", False),
        ("number,balance,limit,currency\n{0}1,5,0,978\n{0}2,0,-50000,978", True),
        ("number,balance,limit,profile\n{0}1,5,0,0a1b\n{0}2,0,-50000,2c3d", True),
        ('number,balance,limit\n{0}1,5,0\n{0}2,0,"-50000"', True),
    ],
    1,
):
    path.write_text(text.format(number))
    run = c.cli("import", path, "--skip-errors", "--bookmark", f"{path}.{number}")
    print("import ->", run.returncode, words(run))
    limits = [c.call("GET", f"{number}{last}").get("statement", {}).get("limit") for last in (1, 2)]
    found.append((run.returncode, limits))
    expected.append((0, ["0", "-50000"]) if is_taken else (1, [None, None]))
verdict(found == expected, f"each file's exit code and limits: {found}")
