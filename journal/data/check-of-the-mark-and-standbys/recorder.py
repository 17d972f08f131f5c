"""Records what clients send to every process and get back, and checks that record. Needs testing/regressions on PYTHONPATH."""

import bisect
import random
import sys
import threading
import time
from collections import Counter, defaultdict
from typing import Any, NamedTuple

from lib import OUT, Wire, give_up, new_id, until

AUTHORIZE, CREDIT, READ, OPEN, UNKNOWN, OPENING = 1, 2, 3, 16, 128, 10**9
BEGAN = time.monotonic()


def now() -> float:
    return time.monotonic() - BEGAN


def say(*words: object) -> None:
    print(f"{now():7.2f}", *words, flush=True)


class Attempt(NamedTuple):
    sent: float
    got: float
    request: Any
    outcome: int
    position: tuple[int, int]
    balance: int
    node: str


class Recorder:
    def __init__(self, cluster: Any, accounts: int = 24) -> None:
        self.cluster, self.accounts, self.is_running = cluster, range(10**6, 10**6 + accounts), True
        self.attempts: list[Attempt] = []
        self.threads: list[threading.Thread] = []
        self.shard_of: dict[int, int] = {}
        self.served: dict[int, float] = defaultdict(float)
        self.errors: list[str] = []

    def open(self) -> None:
        for account in self.accounts:
            answer = self.cluster.ask("r0s0", OPEN, new_id(), account, OPENING, bytes(8), seconds=40) or give_up("no account")
            self.shard_of[account] = answer[1][1] >> 32

    def start(self, nodes: list[str], batch: int = 2, gap: float = 0.02) -> None:
        for node in nodes:
            self.threads.append(threading.Thread(target=self.send, args=(node, batch, gap), daemon=True))
            self.threads[-1].start()

    def exchange(self, wire: Any, node: str, requests: list[Any]) -> list[Attempt]:
        sent, base, got = now(), wire.tag, {}
        read = wire.answers

        def timed() -> Any:
            for tag, answer in read():
                got[tag - base] = Attempt(sent, now(), requests[tag - base], *answer[:3], node)
                if answer[0] < 64 and requests[tag - base][0] == READ:
                    self.served[answer[1][1] >> 32] = max(sent, self.served[answer[1][1] >> 32])
                yield tag, answer

        wire.answers = timed
        try:
            wire.many(requests)
            wire.answers = read
        except (OSError, EOFError):
            wire.tag = None
        attempts = [got.get(n) or Attempt(sent, now(), it, UNKNOWN, (0, 0), 0, node) for n, it in enumerate(requests)]
        self.attempts += attempts
        return attempts

    def send(self, node: str, batch: int, gap: float) -> None:
        """A request that has only been refused is never sent again, so any effect of it shows in the balances."""
        draw, wire = random.Random(node + str(len(self.threads))), None
        again: list[Any] = []
        while self.is_running:
            time.sleep(gap)
            try:
                wire = wire if wire and wire.tag is not None else Wire(self.cluster, node, "issuer", timeout=3 if batch > 50 else 0.7)
            except (OSError, EOFError):
                time.sleep(0.05)
                continue
            requests = [(READ, 0, draw.choice(self.accounts), 0) for _ in range(3)] + again[:batch]
            requests += [(draw.choice([AUTHORIZE, CREDIT]), new_id(), draw.choice(self.accounts), draw.randint(1, 999)) for _ in range(batch)]
            attempts = self.exchange(wire, node, requests)
            again = [it.request for it in attempts if it.request[0] != READ and (it.outcome == UNKNOWN or it.outcome < 64 and draw.random() < 0.2)]

    def demand(self, shards: Any, seconds: float = 40) -> float:
        began = now()
        if not until(lambda: all(self.served[it] > began for it in shards), seconds, 0.005):
            self.errors.append(f"STALL of {[it for it in shards if self.served[it] <= began]} from {began:.2f}")
            say(self.errors[-1], self.cluster.cli("status").stdout)
            self.judge()
        return now() - began

    def finish(self, node: str = "r0s0") -> None:
        self.is_running = False
        for thread in self.threads:
            thread.join()
        left = {it.request for it in self.attempts if it.outcome == UNKNOWN and it.request[0] != READ}
        left -= {it.request for it in self.attempts if it.outcome < 64}
        for todo in left, {(READ, 0, it, 0) for it in self.accounts}:
            end = now() + 40
            while todo and now() < end:
                try:
                    todo -= {it.request for it in self.exchange(Wire(self.cluster, node, "issuer", 5), node, list(todo)[:1000]) if it.outcome < 64}
                except (OSError, EOFError):
                    time.sleep(0.1)
            if todo:
                self.errors.append(f"{len(todo)} requests stayed unsettled")

    def judge(self, is_settled: bool = False) -> None:
        attempts = list(self.attempts)
        errors = self.errors + disorder(attempts) + (books(attempts) if is_settled else [])
        say(dict(Counter(OUT.get(it.outcome, it.outcome) for it in attempts)))
        if is_settled and not errors:
            paid = next(it for it in attempts if it.outcome == 1 and it.request[0] == CREDIT)
            assert books([it._replace(outcome=65) if it.request == paid.request else it for it in attempts]), "a refusal with an effect passes"
            assert books([*attempts, paid._replace(position=(paid.position[0] + 1, 0))]), "a second answer passes"
            assert disorder([*attempts, paid._replace(sent=now(), got=now(), request=(READ, 0, 1, 0))]), "disorder passes"
        say("BROKEN" if errors else "HELD", len(errors), *errors[:6])
        sys.exit(1 if errors else 0)


def disorder(attempts: list[Attempt]) -> list[str]:
    first: dict[Any, float] = {}
    for it in attempts:
        first[it.request] = min(it.sent, first.get(it.request, it.sent))
    decided = sorted((it for it in attempts if it.outcome < 64), key=lambda it: it.got)
    times, errors = [it.got for it in decided], []
    furthest: list[Attempt] = []
    for it in decided:
        furthest.append(max(furthest[-1], it, key=lambda it: it.position) if furthest else it)
    for it in decided:
        n = bisect.bisect_left(times, it.sent if it.request[0] == READ else first[it.request])
        if n and (old := furthest[n - 1]).position >= it.position:
            errors.append(f"\n  shard {old.position[1] >> 32} answered at {old.got:.3f}; shard {it.position[1] >> 32}, "
                          f"asked at {it.sent:.3f}, is {old.position[0] - it.position[0]} slots before it")
    return errors[:: max(1, len(errors) // 5)] + ([f"{len(errors)} in all"] if errors else [])


def books(attempts: list[Attempt]) -> list[str]:
    answers, errors, balances = defaultdict(set), [], defaultdict(lambda: OPENING)
    for it in attempts:
        if it.outcome < 64:
            answers[it.request].add((it.position, it.outcome, it.balance))
    errors += [f"two answers: {request} {found}" for request, found in answers.items() if request[0] != READ and len(found) > 1]
    for (position, outcome, balance), (kind, _, account, amount) in sorted((it, request) for request, found in answers.items() for it in found):
        if outcome != 1 or balance != balances[account] + (-amount if kind == AUTHORIZE else amount):
            errors.append(f"account {account} at {position}: {outcome}, {balance} after {balances[account]}")
        balances[account] = balance
    return errors
