"""Authorizations a second through one `AsyncClient`. Usage: python speed.py CLUSTER_FILE [TASKS] [SECONDS] [BATCH]

Each task pays from an account of its own, with a fresh ID each time, and checks every balance.
"""

import asyncio
import secrets
import sys
import time
from functools import partial

from clockwork import AsyncClient, Endpoints, new_id

FUNDS = 10**12
PRICE = 450


async def pay(client: AsyncClient, account: int, end: float) -> int:
    balance = FUNDS
    while time.monotonic() < end:
        decision = await client.authorize(account, new_id(), PRICE)
        balance -= PRICE
        assert decision.ok and decision.balance == balance, decision
    return (FUNDS - balance) // PRICE


async def pay_in_batches(client: AsyncClient, account: int, end: float, size: int) -> int:
    balance = FUNDS
    while time.monotonic() < end:
        decisions = await client.authorize_many((account, new_id(), PRICE) for _ in range(size))
        expected = range(balance - size * PRICE, balance, PRICE)
        assert sorted(it.balance for it in decisions if it) == list(expected), decisions
        balance = expected.start
    return (FUNDS - balance) // PRICE


async def main(cluster_file: str, tasks: str = "2000", seconds: str = "3", batch: str = "") -> None:
    task = partial(pay_in_batches, size=int(batch)) if batch else pay
    async with await AsyncClient.connect(Endpoints.from_cluster_file(cluster_file, holder="issuer")) as client:
        accounts = [secrets.randbits(48) for _ in range(int(tasks))]
        await asyncio.gather(*(client.open(account, new_id(), FUNDS) for account in accounts))
        began, own, whole = time.monotonic(), time.thread_time(), time.process_time()
        count = sum(await asyncio.gather(*(task(client, account, began + float(seconds)) for account in accounts)))
        print(
            f"{count / (time.monotonic() - began):,.0f} a second with {tasks} tasks; each takes",
            f"{(time.thread_time() - own) / count * 1e6:.1f} us of the loop's thread,",
            f"and {(time.process_time() - whole) / count * 1e6:.1f} in all",
        )


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
