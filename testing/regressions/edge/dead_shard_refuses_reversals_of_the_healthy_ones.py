"""While one shard is down, a card and account on a healthy shard have their sales approved and their reversals refused (FAULT-7).

Steps: two shards. Both replicas of shard 1 are killed. A card whose link and account are on shard 0 makes 12 sales, and reverses each.
Expected: every reversal gets `00`, as in release 0.3. "A failed shard delays only its own accounts."
Came: about half get `91` for as long as shard 1 is down, and their debits stand meanwhile.
Cause: `heed_dismissal` in edge/src/exceptions.rs reads a made-up card for each advice, reversal and row. Its ID is a hash of the event,
so it is on any shard.
--control: no shard fails.
"""

import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import Iso, give_up, key

CARD = 4111111111111111


def books(binary=None, **layout):
    c = Ledger(binary, **layout)
    c.cli("card", "new-key", c.dir + "/card.key", check=True)
    Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\ncard_key = "card.key"\n' + c.text)
    c.up().start("archive")
    need("the archive", lambda: c.cli("exceptions").returncode == 0)
    return c


def open_account(account, currency=978):
    if c.call("PUT", str(account), {"balance": "10000", "currency": currency})["outcome"] != "ok":
        give_up("the opening")


def sale(account):
    return {2: str(CARD + account), 3: "000000", 4: "000000000100", 11: "000001", 49: "978", 62: key() + "P01"}


c = books(shards=2, spares=0)
for n in range(1, 41):
    open_account(n)
    c.call("POST", "/v1/cards", {"number": str(CARD + n), "account": str(n)})
line = Iso(c)
line.ask("0200", sale(1))
if not CONTROL:
    c.kill("r0s1")
    c.kill("r1s1")
    time.sleep(2)
healthy = next(n for n in range(1, 41) if line.ask("0200", sale(n))[39] == "00")
sales = [sale(healthy) for _ in range(12)]
if any(line.ask("0200", it)[39] != "00" for it in sales):
    give_up("the sales")
codes = [line.ask("0420", it)[39] for it in sales]
verdict(set(codes) == {"00"}, f"12 sales were approved, and their reversals got {codes}")
