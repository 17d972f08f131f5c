"""After a split, one silent machine stops the feed for 2 s for each spare that it has, where 2 s in all are promised (FEED-7).

Steps: two machines have five spares each, and a third has one. A reader follows the feed, and shard 0 is split.
The machine of the child's first replica falls silent. The child fails over at once, and each of some accounts pays.
Expected: the reader moves to the child's other replica after 2 s of silence, and gives the payments.
Came: it takes 10 s. It knows only the replica that it reads from, and asks the spares in turn, each with a timeout of 2 s.
--control: only that replica falls silent, and not the other spares of its machine.
"""

import signal
import time

from lib import give_up
from machines import CONTROL, World, until, verdict

ACCOUNTS = range(1, 9)
# The promised 2 s, and as much again for a busy host.
LONGEST_SECONDS = 4
calm = {"slot_micros": 4000, "crash_after": 75, "evict_slow_replicas": "false"}
w = World(
    [1, 2],
    spares=[3] * 5 + [4] * 5 + [5],
    voters=[1, 2, 5],
    witness_bytes="32MiB",
    **calm,
).up()
for account in ACCOUNTS:
    w.open(account, 1000)
reader = w.launch(
    "reader", ["feed", "--cluster", w.file, "--from", "start"], "reader.log"
)
reader.wait_for("reading the feed")
w.run("shard", "split", "--shard", 0).check_returncode()
first = min(w.shard(1)["members"], key=w.names("spare").index)


def seconds_until_read(amount: int) -> float:
    """Each account pays `amount`. The time counts from the last answer."""
    if not all(
        w.pay(account, amount, via=["r0s0"], seconds=20) for account in ACCOUNTS
    ):
        give_up("a payment was not decided")
    paid = time.monotonic()
    until(
        lambda: reader.output.read_text().count(f'"amount":{amount},') == len(ACCOUNTS),
        60,
        0.02,
    )
    return time.monotonic() - paid


if seconds_until_read(1) > LONGEST_SECONDS:
    give_up("the reader does not keep up")
silent = [first] if CONTROL else w.on(w.machine(first))
for name in silent:
    w.proc(name).send_signal(signal.SIGSTOP)
late = seconds_until_read(2)
verdict(
    late > LONGEST_SECONDS,
    f"with {silent} silent, the reader had the payments {late:.1f} s after their answers",
)
