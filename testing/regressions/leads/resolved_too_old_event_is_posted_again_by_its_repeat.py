"""An event that one edge refused as `too_old` is resolved, and its repeat through another edge is posted too.

Steps: edge 1 cannot use the archive, and edge 0 can. A clearing row of 700, of a purchase that the ledger has forgotten, goes to edge 1, whose cluster file lacks `archive`.
It becomes the exception `too_old`. Nothing has posted it, so the operator rightly gives `resolve --new`. The sender repeats the row, and now reaches edge 0.
With --advice, edge 1 has the common file and a gateway's certificate, as http.md offers. The event is then an advice, and is resolved into a free step of its purchase.
Expected (ISO-1, CLEAR-9): 700 are paid.
Came: 1,400.
--control: the repeat goes to edge 1 again.
"""

import sys
from pathlib import Path

from _common import *
from lib import key

is_advice = "--advice" in sys.argv
c = Ledger(archive=True, **CALM, **FORGETFUL).books()
c.open_in_euros(1)
purchase = key()
if is_advice:
    c.start("edge1", "--identity", c.dir + "/certificates/holders/gateway.pem")
else:
    common, c.file = c.file, c.dir + "/edge1.toml"
    Path(c.file).write_text(c.text.replace('archive = "archive"\n', ""))
    c.start("edge1")
    c.file = common
event = dict(step="P01", amount="700", currency=978, digest="7400", **{"class": "advice" if is_advice else "row"})
c.forget()
if c.procs["edge1"].poll() is not None:
    verdict(True, "such an edge does not start: " + c.log("edge1").strip()[-200:])
if (first := c.one("event", 1, purchase, e=1, **event))["outcome"] == "too_old":
    (case,) = c.exceptions()
    if c.run("resolve", case["key"], *(["--purchase", purchase, "--step", "P02"] if is_advice else ["--new"])).returncode:
        c.run("resolve", case["key"], "--purchase", purchase, "--step", "P01")
repeat = c.one("event", 1, purchase, e=int(CONTROL and first["outcome"] == "too_old"), **event)
verdict(
    c.paid(1) == 700,
    f"an event of 700 got {first['outcome']}, and its repeat {repeat['outcome']}; {c.paid(1)} are paid, and {len(c.exceptions())} exceptions are open",
)
