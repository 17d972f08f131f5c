"""The stage of the scripts in which only pledges say what was answered, and a replay then has faulty memory."""

import json
import signal
import threading
import time

import lib
from _operating import Ledger, need, opening, until
from lib import Wire, give_up, message, new_id, reach
from memory import miscompute

BIT, AMOUNT, UNKNOWN_ACCOUNT = 1 << 26, 5, 99
# One for each try. Over half of the tries miss the stage, as the pledge is written only with the record.
BALANCES = {account: 0x2A5B6C7 + 1000 * account for account in range(1, 61)}
LOG_BYTES = 8 << 20
# A read of the log that comes after the openings and before the payment.
MID_REPLAY = r"/log [23]\d{6} "
# In so long a slot, a busy host does not keep a pledge from being written with its entry.
CALM = {"slot_micros": 50_000, "crash_after": 40, "hung_after": 60, "evict_slow_replicas": "false", "replace_after_millis": 900_000}


class Pledged(Ledger):
    """Two replicas, whose logs begin with the openings and are filled to a `share` with declines. r0s0 has no checkpoint."""

    def __init__(self, share: float) -> None:
        super().__init__(log_bytes=LOG_BYTES, **CALM)
        self.pauses = {name: self.points(name) for name in self.nodes}
        self.up(edges=0).whole()
        self.settle([opening(account, balance + 1) for account, balance in BALANCES.items()])
        self.settle([(1, new_id(), account, 1) for account in BALANCES])
        self.parts = self.pauses["r0s0"].trap("job-WritePart", "job-WritePage")

        def is_filled() -> bool:
            self.settle([(1, new_id(), UNKNOWN_ACCOUNT, 1) for _ in range(4000)])
            return self.log_of("r0s0")["bytes"] > share * LOG_BYTES

        need("the log does not fill", is_filled, 90)

    def log_of(self, name: str) -> dict:
        return json.loads(self.cli("inspect", f"{self.dir}/{name}", "--json").stdout)["log"]

    def pay_and_kill_before_the_record(self) -> None:
        """Sets `account`, `request` and `answer`."""
        if not any(self.try_to_pay_from(account) for account in BALANCES):
            give_up("each record was committed with its pledge")
        self.parts.release()

    def try_to_pay_from(self, account: int) -> bool:
        """The disk of r1s0 takes one batch at a time, and none after the answer."""
        answered, is_over, turn = threading.Event(), threading.Event(), threading.Lock()

        def hold(*_: str) -> None:
            with turn:
                if answered.wait(0.4):
                    is_over.wait()

        def committed() -> int:
            return self.log_of("r0s0")["committed"]["slot"]

        time.sleep(1)
        wire, trap = Wire(self, "r0s0", timeout=20), self.pauses["r1s0"].trap("job-Append", action=hold)
        self.account, self.request = account, (1, new_id(), account, AMOUNT)
        self.answer = outcome, (slot, _), *_ = wire.one(*self.request)
        answered.set()
        # The next entry's batch says that the payment is committed.
        wire.s.sendall(message(lib.request(1, 3, new_id(), UNKNOWN_ACCOUNT)))
        until(lambda: committed() >= slot, 1.5)
        print(f"account {account}: outcome {outcome} in slot {slot}, and the commit mark is {committed() - slot} slots later", flush=True)
        if is_staged := outcome == 1 and committed() == slot:
            self.sig("r0s0", signal.SIGSTOP), self.kill("r1s0"), self.kill("r0s0")
        is_over.set(), trap.release()
        return is_staged

    def damage(self, pid: int) -> None:
        miscompute(pid, BALANCES, self.account, BALANCES[self.account] | BIT)

    def start_with_faulty_memory(self, name: str) -> None:
        reads = self.pauses[name].trap("disk-read", where=MID_REPLAY, once=True, action=lambda *_: self.damage(self.procs[name].pid))
        self.start(name)
        reach(reads)
        need(f"{name} does not recover", lambda: self.log(name).count("recovered from disk") == 2, 90)
        reads.release()
