"""Files have card numbers where accounts belong, as ISO 8583 calls them primary account numbers (CARD-1, whose condition a slip breaks).

One card is linked, and has no right check digit. The other is unknown. `clear`, `card import` and `import` must refuse each, and its number must reach
neither the feed, nor a node's log, nor their output. An account that only looks like a card can be used once the operator says so.
"""

import struct
from pathlib import Path

from books import Books
from lib import key
from small_ledger import CALM, give_up, verdict, words

LINKED, UNKNOWN, ACCOUNT = 4000000000000011, 5105105105105100, 4111111111111111
c = Books(**CALM)
c.open(1)
c.card(LINKED, "link", "--account", 1).returncode and give_up("the card was not linked")


def run_all(number, *options):
    for index, (command, text) in enumerate(
        [
            ("import", f"number,balance,limit,currency\n{number},100000,0,978\n"),
            ("card import", f"card,account\n1,{number}\n"),
            ("clear", f"Account,amount,currency,life_cycle,step,reference\n{number},800,978,{key()},P01,7401\n"),
        ]
    ):
        path = Path(c.dir, f"file-{str(number)[-3:]}-{index}.csv")
        path.write_text(text)
        run = c.cli(*command.split(), path, *options)
        print(command, "->", run.returncode, words(run))
        yield run


for card in LINKED, UNKNOWN:
    runs = list(run_all(card))
    codes, is_shown = [run.returncode for run in runs], any(str(card) in words(run) for run in runs)
    in_feed, in_log = str(card) in str(c.feed()), struct.pack("<Q", card) in Path(c.dir, "r0s0/log").read_bytes()
    if codes != [1, 1, 1] or is_shown or in_feed or in_log:
        verdict(False, f"the commands exit with {codes}. The card's number is shown: {is_shown}; in the feed: {in_feed}; in a log: {in_log}")
codes = [run.returncode for run in run_all(ACCOUNT, "--accounts-are-not-cards")]
verdict(codes == [0, 0, 0] and c.paid(ACCOUNT) == 800, f"no card's number was stored, and for a real account the commands exit with {codes}")
