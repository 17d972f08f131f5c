"""Closing a Python client ends a payment by card that is in flight with a `RuntimeError` (PY-2, PY-5).

Steps: a task begins `authorize_by_card`, and the gateway then shuts down with `await client.close()`.
Expected: `close` "waits until those in flight have ended", and the payment ends in one of the ways of python.md's "How a call ends".
--control: the task pays by account.
"""

import asyncio

import clockwork
from _card_issuer import WithCards
from small_ledger import CONTROL, verdict

CARD = "4111111111111111"

c = WithCards().books()
c.open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})


async def main():
    client = await clockwork.AsyncClient.connect(clockwork.Endpoints.from_cluster_file(c.file))
    key, payment = clockwork.CardKey(c.dir + "/card.key"), clockwork.new_id()
    task = asyncio.create_task(client.authorize(1, payment, 5) if CONTROL else client.authorize_by_card(key, CARD, payment, 5))
    await asyncio.sleep(0)
    await client.close()
    return (await asyncio.gather(task, return_exceptions=True))[0]


ending = asyncio.run(main())
verdict(
    isinstance(ending, clockwork.Decision | clockwork.Refused | clockwork.Unknown), f"the payment in flight ended with {ending!r}, and {c.paid(1)} were paid"
)
