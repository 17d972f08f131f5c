"""The feed's JSON has 64-bit accounts as bare numbers, so a parser with doubles (JavaScript, older jq) books payments to another account (FEED-3).

Steps: two accounts with neighbouring 19-digit numbers are opened, and one pays. The feed is read with every JSON number as a double, as RFC 8259
allows and JavaScript does. HTTP writes such values as strings for that reason.

Expected: each account's changes sum to its balance.
Came: all three records have one account, which is neither.
--control: the numbers have 15 digits.
"""

import json

from _common import *

c = Ledger(**CALM).up(0)
a = 4111_1111_1111_111 if CONTROL else 4111_1111_1111_1111_003
c.open(a, 1000)
c.open(a + 8, 1000)
c.pay(a, 300)
sums = {}
for line in c.cli("feed", "--from", "start", "--until-now", check=True).stdout.splitlines():
    it = json.loads(line, parse_int=float)
    sums[int(it["account"])] = sums.get(int(it["account"]), 0) + int(it["available_change"])
truth = {n: c.balance(n) for n in (a, a + 8)}
verdict(sums == truth, f"the balances are {truth}, and the parsed feed gives {sums}")
