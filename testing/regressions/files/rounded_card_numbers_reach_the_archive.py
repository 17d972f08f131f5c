"""A clearing file has linked cards under the heading `account`, and a spreadsheet has made a 0 of each check digit (IMP-7, CARD-1).

It must be refused before any number is sent, also if it has only one row or the operator denies the rounding.
"""

from books import Books
from lib import give_up, key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
CARDS = [4111111111111111, 5555555555554444, 4012888888881881]
for card in CARDS:
    if c.card(card, "link", "--account", 1, "--deadline-ms", 20000).returncode:
        give_up("a card was not linked")


def clear(cards, *options):
    rows = "".join(f"{it // 10 * 10},1000,978,{key()},P01,R1\n" for it in cards)
    return c.clear("account,amount,currency,life_cycle,step,reference\n" + rows, *options)


found = [clear(CARDS), clear(CARDS[:1]), clear(CARDS, "--numbers-are-not-rounded")], c.exceptions()
in_feed = {str(it["account"]) for it in c.feed()} & {str(it // 10 * 10) for it in CARDS}
verdict(found == ([(1, [])] * 3, []) and not in_feed, f"the exit codes with the rows' results, and the exceptions: {found}; in the feed: {in_feed}")
