"""FAULT-3 and SPARE-5: two replicas serve through one crash, with the witness's log that `init` has worked out.

The cluster is sized by `init` for 150,000 requests a second, and its spare has room to replace a replica. It gets 140,000
card payments a second, which name their card, merchant and retrieval number. One replica is killed. No gateway may then
go without a decision for 5 s. `--control` sends the same payments without those annotations.
"""

import time

from _stress import (
    AUTHORIZE,
    CARD_PAYMENT,
    flood,
    longest_silence,
    outcomes_of,
    sized_by_init,
)
from lib import give_up, new_id
from small_ledger import CONTROL, Ledger, say, verdict

SET_CURRENCY = 26
KEYS = "account_memory", "id_memory", "frame_bytes", "witness_bytes", "crash_after", "suspect_after"
sizes = sized_by_init("--accounts 1000000 --rate 150000 --cores 4 --memory 8GiB --disk 64GiB", *KEYS)
c = Ledger(**sizes, log_bytes="256MiB", feed_bytes="64MiB", evict_slow_replicas="false").up(0).whole()
for account in range(1, 11):
    c.open(account, 10**15)
    c.ask(SET_CURRENCY, new_id(), account, 978)
payments = flood(c, "issuer", ["r0s0"], AUTHORIZE if CONTROL else CARD_PAYMENT, connections=4, seconds=70, accounts=range(2, 11), rate=140_000)
c.fail_over("r1s0")
seconds, start = longest_silence(c, "r0s0", time.time(), 70, 85)
say("the payments:", sent := outcomes_of(payments))
if sent.get("ok", 0) < 1_000_000:
    give_up("too few payments were approved")
verdict(seconds < 5, f"no payment was decided for {seconds:.1f} s, from {start:.0f} s after the crash")
