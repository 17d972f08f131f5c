"""A small cluster with many accounts, for transfers between shards."""

from archive._transfers import Bank
from lib import OUT, PatientWire, give_up, new_id, until

OK, OVERLOADED = 1, 65
OPEN, BATCH = 16, 500


class ManyAccounts(Bank):
    def __init__(self, **sets):
        super().__init__(archive=False, **sets)

    def open_many(self, accounts, balance, node="r0s0"):
        """Opens accounts without a currency, and returns them by shard."""
        wire, by_shard = PatientWire(self, node, "issuer"), {}
        for at in range(0, len(accounts), BATCH):
            some = accounts[at : at + BATCH]
            for account, (outcome, (_, place), _, _) in zip(some, wire.many([(OPEN, new_id(), it, balance, bytes(8)) for it in some])):
                if outcome != OK:
                    give_up(f"an account could not be opened: {outcome}")
                by_shard.setdefault(place >> 32, []).append(account)
        return by_shard


def last_outcome(wire, request, seconds):
    """Repeats a transfer until it is `ok`, or the time is over. One that is in transit is `unknown`."""
    seen = []

    def is_done():
        seen.append(wire.one(*request)[0])
        return seen[-1] == OK

    until(is_done, seconds, 0.2)
    return OUT.get(seen[-1], seen[-1])
