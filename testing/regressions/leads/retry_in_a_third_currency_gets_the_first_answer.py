"""The ledger takes a request in another currency for a retry, if neither currency is the account's. The archive does not.

Steps: a euro account declines 100 dollars as `wrong_currency`. The same key is sent for 100 yen, at once, and again when the ledger has forgotten it.
Expected (CORE-8; gateways.md: "A retry that names another currency than the first attempt is an `id_conflict`"): `id_conflict` both times.
Came: first the dollars' decided answer, with their position, and later `id_conflict`.
--control: the first request is in euros.
"""

from _common import *
from lib import key

c = Ledger(archive=True, **CALM, **FORGETFUL).books()
c.open_in_euros(1)
id = key()
first = c.one("authorize", 1, id, amount="100", currency=978 if CONTROL else 840)
prompt = c.one("authorize", 1, id, amount="100", currency=392)
c.forget()
late = c.one("authorize", 1, id, amount="100", currency=392)
verdict(
    prompt["outcome"] == late["outcome"] == "id_conflict",
    f"the first got {first['outcome']}; its key in yen got {prompt['outcome']} at once, and {late['outcome']} later",
)
