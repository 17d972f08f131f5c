"""The advice of a verification whose field 62 is filled with zeros gets `30`, where release 0.3 and the same without the field get `00`.

"A network that has no ID fills the field with zeros", and a verification needs none. Its 0100 for 0 is taken so.
Expected: its 0120 gets `00`, as from 0.3.
Came: `30`, and each one becomes an exception for a person.
--control: field 62 is left out.
"""

from pathlib import Path

from _operating import CONTROL, Ledger, verdict
from lib import Iso, give_up

c, number = Ledger(), 4111111111111111
c.cli("card", "new-key", c.dir + "/card.key", check=True)
Path(c.file).write_text('card_key = "card.key"\n' + c.text)
c.up(1)
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
c.card(number, "link", "--account", 1)
fields = {2: str(number), 3: "000000", 4: "0" * 12, 11: "000001", 49: "978"} | ({} if CONTROL else {62: "0" * 32 + "A01"})
if (code := Iso(c).ask("0100", fields)[39]) not in ("00", "85"):
    give_up(f"the verification got {code}")
response = Iso(c).ask("0120", fields | {39: "00"})
verdict(response[39] == "00", f"its advice got {response[39]} {response.get(44, '')}, and the feed has {[it['kind'] for it in c.feed()]}")
