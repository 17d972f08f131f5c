"""An ID that was decided an hour before its time is applied once, through holes, a restart and the expiry of its record.

Steps: every machine is down for an hour. A payment is made, and far more credits follow than `id_memory` holds. The payment is retried through an edge:
in the gap, after a restart, and after the gap has closed and the archive has let the payment expire.
Expected: the credits go on, and the retries get the first answer twice and then `too_old`. A payment that never arrived waits for the gap, and is then decided.
Needs libfaketime.
"""

import time

from _operating import need, verdict
from _with_archive import WithArchive
from lib import Wire, key

c = WithArchive(id_memory="1MiB", retry_window_millis=2_000).up(0)
c.start("archive")
c.open(1, 0)
c.open(2, 1_000)
c.outage(3_600)
c.start("edge0")
c.await_gap(3_600)
payment = c.new_id()
first = c.pay("r0s0", 2, 100, payment)
time.sleep(1.1)
before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(c.newest_record()["time_micros"] / 1e6))


def send(request_id, until_final=True):
    def answer():
        try:
            found = c.call("POST", "2/authorizations", {"amount": "100"}, key(request_id))
        except OSError:
            return None
        return found["outcome"] not in ("unavailable", "unknown", "overloaded", *["archive_behind"] * until_final) and found

    found = need("the edge gave no answer", answer)
    return found["outcome"], found.get("balance")


def flood(count):
    wire, end = Wire(c, "r0s0", "issuer", timeout=30), time.time() + 120
    while count > 0 and time.time() < end:
        count -= sum(it[0] == 1 for it in wire.many([(2, c.new_id(), 1, 1) for _ in range(400)]))
        time.sleep(0.05)
    return count <= 0


lost, goes_on = c.new_id(), flood(80_000)
seen = [Wire(c, "r0s0").one(1, payment, 2, 100)[0], send(payment), send(lost, until_final=False)[0]]
c.outage(0)
seen.append(send(payment))
c.accept_time()
goes_on = goes_on and flood(40_000)
seen.append(send(lost))
c.cli("archive", "--until-now", check=True)
c.cli("archive", "expire", "--before", before, "--yes", check=True)
seen += [send(payment)[0], c.read("r0s0", 2)[2]]
expected = [66, ("ok", "900"), "archive_behind", ("ok", "900"), ("ok", "800"), "too_old", 800]
verdict(goes_on and first[0] == "ok" and seen == expected, f"the credits went on: {goes_on}; the retries got {seen}")
