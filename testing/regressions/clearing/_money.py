"""A small cluster with an archive, an edge and a card key, whose wall clocks can be set and whose ledger can be made to forget."""

import os
import time
from pathlib import Path

from lib import Wire, faketime_libraries, give_up, key, new_id
from small_ledger import CALM, Ledger, need

CARD = "4111111111111111"
HEAD = "account,amount,currency,type,life_cycle,step,reference\n"
REFERENCE = "74000007005123456789012"
PASSING = ("unavailable", "unknown", "overloaded", "archive_behind", None)
# The ledger forgets an ID after 3 s here, where it takes 120 s at the usual settings and a real load.
FORGETFUL = {"retry_window_millis": 3000, "id_memory": "1MiB"}
TOO_OLD = 66


class Money(Ledger):
    def __init__(s, archive="archive", **sets):
        super().__init__(**CALM | sets)
        s.offset, s.archive = 0, os.path.join(s.dir, archive)
        s.cli("card", "new-key", s.dir + "/card.key", check=True)
        s.prepend(f'archive = "{s.archive}"\narchiver = "settlement"\ncard_key = "card.key"\n')

    def with_false_clocks(s):
        s.set_clocks(0)
        for name in s.voters + s.nodes + s.spares + ["edge0"]:
            s.env[name] = {
                "LD_PRELOAD": faketime_libraries()[0],
                "FAKETIME_TIMESTAMP_FILE": f"{s.dir}/offset",
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
        return s

    def set_clocks(s, offset):
        s.offset = offset
        Path(s.dir, "offset.new").write_text(f"{offset:+d}\n")
        os.rename(f"{s.dir}/offset.new", f"{s.dir}/offset")

    def new_id(s):
        return new_id(int((time.time() + s.offset) * 1000))

    def key(s):
        return key(s.new_id())

    def event(s, account, purchase, step, kind, amount, **more):
        """The event's outcome, once that is final."""
        body = {"step": step, "class": kind, "amount": str(amount), "currency": 978} | more

        def final():
            outcome = s.call("POST", f"{account}/purchases/{purchase}/events", body).get("outcome")
            return outcome not in PASSING and outcome

        return need("an event was not answered", final)

    def authorize(s, account, amount=700):
        """The ID of a new purchase with a hold."""
        purchase = s.key()
        return purchase if s.event(account, purchase, "A01", "request", amount) == "ok" else give_up("a purchase was declined")

    def held(s, account):
        statement = s.ok("GET", str(account))["statement"]
        return int(statement["posted"]) - int(statement["available"])

    def only_exception(s, reason):
        s.cli("archive", "--until-now", check=True)
        listed = s.exceptions()
        return listed[0]["key"] if [it["reason"] for it in listed] == [reason] else give_up(f"the exceptions are {listed}")

    def forget(s):
        """Other traffic makes the ledger forget every ID from before now, as it does at any real rate."""
        probes, wire = [s.new_id() for _ in range(16)], Wire(s, s.running()[0], timeout=10)

        def has_forgotten():
            wire.many([(1, s.new_id(), 10**6 + n, 1) for n in range(600)])
            return all(it[0] == TOO_OLD for it in wire.many([(1, probe, 10**6 + n, 1) for n, probe in enumerate(probes)]))

        need("the ledger did not forget", has_forgotten, 60)

    def next_second(s):
        """Waits for it, and returns it as `archive expire --before` takes it."""
        time.sleep(1.1)
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
