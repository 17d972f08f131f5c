"""Python's guard against a card's number in place of its ID passes every number of 16 digits, which then lies in the log (CARD-1).

The check says "card must be the 16 bytes from CardKey.card_id, and not the card's number", and looks only at the length.

Expected: `link_card(b"4929123456781235", ...)` raises ValueError.
Came: it is `ok`, and both halves of the number are in clear in the nodes' files.
--control: the number has 15 digits.
"""

import sys
from pathlib import Path

import clockwork
from lib import Cluster

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
c.up()

number, wrong = b"4929123456781235"[: 15 if CONTROL else 16], []
client = clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, holder="issuer"))
try:
    client.link_card(number, clockwork.new_id(), 1)
except ValueError as refusal:
    print(refusal)
for path in Path(c.dir, "r0s0").rglob("*"):
    # Each half is a little-endian number there.
    if path.is_file() and all(half[::-1] in path.read_bytes() for half in (number[:8], number[8:])):
        wrong.append(f"the card's number is in {path.relative_to(c.dir)}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
