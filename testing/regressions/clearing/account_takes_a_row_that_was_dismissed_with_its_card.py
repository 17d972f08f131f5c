"""A row that was dismissed while its card was unknown is posted by its account, just after the card's link (CLEAR-9).

Expected: nothing moves. It is listed as `id_conflict`, since it may be the original of a dismissed copy.
Came: `ok`, and 700 are debited.
--control: the file is run again first. --python: a program links the card. --bare: it has no client.
"""

import json
import sys
from pathlib import Path

import clockwork
from _operating import CONTROL, Ledger, need, verdict
from lib import OUT, give_up, key, new_id

c, number, purchase = Ledger(), 4111111111111111, key()
c.cli("card", "new-key", c.dir + "/card.key", check=True)
Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\ncard_key = "card.key"\n' + c.text)
c.up().start("archive")
need("the archive", lambda: c.cli("exceptions").returncode == 0)
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
path = Path(c.dir, "day.csv")
path.write_text(f"card,life_cycle,amount,currency,step,reference\n{number},{purchase},700,978,P01,74\n")
c.run("clear", path)
[listed] = json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]
c.run("resolve", listed["key"], "--dismiss", check=True)
if "--python" in sys.argv:
    client = clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, holder="issuer"))
    if not client.link_card(clockwork.CardKey(c.dir + "/card.key").card_id(str(number)), clockwork.new_id(), 1):
        give_up("the link")
elif "--bare" in sys.argv:
    high, low = divmod(int.from_bytes(clockwork.CardKey(c.dir + "/card.key").card_id(str(number))), 1 << 64)
    if OUT[c.ask(30, new_id(), low, 1, high.to_bytes(8, "little"))[0]] != "ok":
        give_up("the link")
elif c.card(number, "link", "--account", 1).returncode:
    give_up("the link")
if CONTROL:
    c.run("clear", path)
row = {"step": "P01", "class": "row", "amount": "700", "currency": 978, "digest": "74"}
outcome = c.call("POST", f"1/purchases/{purchase}/events", row)["outcome"]
reasons = [it["reason"] for it in json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"]]
posted = int(c.call("GET", "1")["statement"]["posted"])
verdict(
    (outcome, reasons, posted) == ("id_conflict", ["id_conflict"], 1000),
    f"the dismissed row got `{outcome}`, {reasons} are listed, and the account has {posted} of 1000",
)
