"""Ledger time makes no leap while a clock contradicts it (Rule 5), also just after a cold start, and if that clock is far away.

Each replica shares its machine with a voter. Both nodes restart with their machines' clocks eight days ahead. The third voter's clock is
right, but it is paused for 300 ms at a time. The promise is that a hold of seven days keeps its money. It needs libfaketime.
"""
import signal
import threading
import time

from lib import new_id
from voters import DAY, WithVoters, verdict


def reply_late():
    while True:
        c.sig("arbiter2", signal.SIGSTOP)
        time.sleep(0.3)
        c.sig("arbiter2", signal.SIGCONT)
        time.sleep(0.02)


machines = {f"{table}.machine": f"m{number}" for number in (0, 1) for table in (f"nodes.r{number}s0", f"voters.arbiter{number}")}
c = WithVoters(25100, crash_after=400, **machines)
c.give_false_clock([*c.nodes, "arbiter0", "arbiter1"])
c.up(edges=0).open(7, 1000)
c.hold_for_a_week(7, 1000)
threading.Thread(target=reply_late, daemon=True).start()


def restart_nodes(offset):
    for node in c.nodes:
        c.kill(node)
    c.set_clock(offset)
    time.sleep(1.5)
    for node in c.nodes:
        c.start(node)


restart_nodes(8 * DAY)
payment = c.pay("r0s0", 7, 1000, new_id(int(time.time() + 8 * DAY) * 1000))
restart_nodes(0)
afterward = c.read("r0s0", 7, seconds=15)
verdict((payment and payment[0] == "ok") or not afterward,
        f"A payment of the held money got {payment and payment[0]}. "
        f"With the clocks set right, the shard {'serves' if afterward else 'decides nothing'}.")
