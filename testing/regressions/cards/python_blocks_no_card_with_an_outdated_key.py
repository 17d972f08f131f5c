"""Python's `block_card` calls a linked card unknown if its key is outdated or wrong (CARD-5).

Steps: a program has read the key. The key is changed, and a card is linked. The program blocks `key.card_id(number)`.
Expected: `Refused` as `wrong_card_key`, as from `read_card`, `link_card` and `clockwork card block`. Such a key never calls a card unknown.
Came: the final decision `unknown_card`, and the card is not blocked.
Cause: `block_card` and `unblock_card` in clockwork/_requests.py take a `KeyedId` for plain bytes.
--control: the key is not changed.
"""

from pathlib import Path

import clockwork
from _operating import CONTROL, Ledger, need, verdict
from lib import give_up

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


def link(number, account):
    if c.card(number, "link", "--account", account).returncode:
        give_up("the link")


c = books()
open_account(1)
card_key = clockwork.CardKey(c.dir + "/card.key")
if not CONTROL:
    c.run("card", "change-key", check=True)
link(CARD, 1)
with clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, "issuer")) as client:
    try:
        outcome = client.block_card(card_key.card_id(str(CARD)), clockwork.new_id()).outcome
    except clockwork.Refused as refusal:
        outcome = refusal.outcome
verdict(outcome != clockwork.Outcome.UNKNOWN_CARD, f"the block of a linked card got `{outcome}`")
