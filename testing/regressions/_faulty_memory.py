"""The stage of the scripts in which one replica's memory is faulty, and the other writes its checkpoints slowly."""

import re
import time
from pathlib import Path

from machines import World, give_up, new_id, until, verdict
from memory import flip

BALANCE = 0x2A5B6C7
damaged: set[World] = set()


def stage(**settings: int) -> World:
    """r1s0 is the slow one, and account 1 has BALANCE."""
    w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400, checkpoint_every="1MiB", **settings).up()
    file = Path(w.dir, "m2/cluster.toml")
    others = re.sub(r"(?m)^checkpoint_bytes_per_s.*\n", "", file.read_text())
    file.write_text('checkpoint_bytes_per_s = "32KiB"\n' + others)
    w.run("restart", "r1s0")
    w.open(1, BALANCE + 1), w.pay(1, 1), w.open(2, 10**6)
    return w


def damage(w: World) -> None:
    flip(w.proc("r0s0").pid, BALANCE, BALANCE | 1 << 26)
    damaged.add(w)


def pay_until_published(w: World, count: int) -> None:
    """Pays from account 2 until r0s0 has published so many checkpoints. If it ends, it is started again, as its unit does."""
    deadline = time.monotonic() + 120
    while w.log("r0s0").count("checkpoint at slot") < count:
        if time.monotonic() > deadline:
            give_up("r0s0 publishes no checkpoint")
        if not w.runs("r0s0"):
            if "the memory is faulty" not in w.log("r0s0"):
                verdict(True, "r0s0 has ended without naming the cause")
            w.start("r0s0")
            w.run("wait", "--seconds", 60)
        try:
            w.wire("r0s0", 10).many([(1, new_id(), 2, 1) for _ in range(500)])
        except (OSError, EOFError):
            pass
        time.sleep(0.02)


def hand_over_and_judge(w: World) -> None:
    """r1s0 hands its place to the spare, and starts again. Only the right balance may be left."""
    if w.run("drain", "r1s0", "--hand-over", "--seconds", 60).returncode:
        verdict(True, "the hand-over failed")
    until(lambda: not w.runs("r1s0"), 20) or give_up("r1s0 did not end")
    w.start("r1s0")
    judge(w, w.run("wait", "--seconds", 30).returncode)


def judge(w: World, code: int) -> None:
    paid = w.pay(1, BALANCE + 1000)
    is_right = bool(paid) and (paid[0], paid[-1]) == ("insufficient_funds", BALANCE)
    conclude(w, code != 0 or not is_right, f"the command exited {code}, and a payment of 1000 more than the balance gets {paid}")


def conclude(w: World, is_broken: bool, text: str) -> None:
    """A right balance proves nothing if the flip has missed the ledger."""
    if not is_broken and w in damaged and "the memory is faulty" not in w.log("r0s0"):
        give_up("r0s0 never met the flipped bit")
    verdict(is_broken, text)
