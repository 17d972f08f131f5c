"""The edge's reads had no `Cache-Control`, so RFC 9111, 4.2.2, let a proxy keep them. Varnish does that for two minutes unless told otherwise.

A read after an acknowledged payment must reflect it, so every response must forbid caching. The same connection also sends calls that are refused by
their headers, with the body a moment later, and must carry the next call all the same.
"""

import http.client
import json
import time

from books import Books
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
connection, found = http.client.HTTPConnection("127.0.0.1", c.http(), timeout=30), []


def answer():
    reply = connection.getresponse()
    found.append((reply.status, json.load(reply).get("balance"), reply.headers["Cache-Control"], reply.will_close))


for _ in range(3):
    connection.request("POST", "/v1/accounts/1/authorizations", headers={"Content-Type": "application/json", "Content-Length": "2"})
    time.sleep(0.02)
    try:
        connection.send(b"{}")
        answer()
        connection.request("GET", "/v1/accounts/1")
        answer()
    except OSError as error:
        verdict(False, f"after {found}, the connection was dropped: {error!r}")
verdict(found == [(400, None, "no-store", False), (200, "100000", "no-store", False)] * 3, f"the responses were {found}")
