"""LIM-3: a full shard keeps "a reserve for holders with few" holds (SECURITY.md, "Callers that flood").

The shard has the `account_memory` that `init` gives for its accounts, holds and controlled accounts, and it has exactly
those accounts. One gateway then places small holds until it is declined. Another gateway, which has no hold at all, must
still get one. `--control` opens only half of the accounts, and the same flood then leaves the reserve.
"""

import struct
from collections import Counter

from _stress import (
    Load,
    metrics,
    sized_by_init,
)
from lib import OUT, PatientWire, give_up, new_id
from small_ledger import CALM, CONTROL, Ledger, say, verdict

HOLD, FREEZE = 6, 19
ACCOUNTS, PROFILE, WEEKS = 450_000, 750, struct.pack("<I", 2**32 - 1)

demand = f"--accounts {ACCOUNTS} --profile-bytes {PROFILE} --holds 20000 --controlled-accounts 20000 --rate 1000"
sizes = sized_by_init(demand + " --cores 4 --memory 8GiB --disk 64GiB", "account_memory")
c = Ledger(**sizes, id_memory="128MiB", log_bytes="128MiB", **CALM)
c.cli("certificate", "issue", "flooder", check=True)
c.up(0)
opened = ACCOUNTS // 2 if CONTROL else ACCOUNTS
Load(c, 100, 1, "--profile-bytes", PROFILE, accounts=opened, gateways=2).report()

issuer, flooder, modest = (PatientWire(c, "r0s0", holder) for holder in ("issuer", "flooder", "gateway"))
holds = Counter()
for first in range(100, opened, 100):
    holds.update(OUT[it[0]] for it in flooder.many([(HOLD, new_id(), n, 1, WEEKS) for n in range(first, first + 100) for _ in range(50)]))
    if holds["ledger_full"]:
        break
else:
    give_up("the flood was never declined")
limit = int(next(v for k, v in metrics(c, "r0s0").items() if k.startswith("clockwork_holds_limit")))
say(f"the flooder has {holds['ok']} holds, and clockwork_holds_limit is {limit}")

hold = OUT[modest.one(HOLD, new_id(), 1, 100, WEEKS)[0]]
freezes = Counter(OUT[it[0]] for it in issuer.many([(FREEZE, new_id(), n, 0) for n in range(10, 20)]))
verdict(hold == "ok", f"the first hold of another gateway was {hold}, and the issuer's freezes of ten accounts were {dict(freezes)}")
