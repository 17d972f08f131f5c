"""A gateway's certificate can look up clearing rows and refunds' presentments, which it may not send.

Steps: through an edge with TLS, an issuer sends a clearing row and a refund's presentment, each as the first event of its purchase. A gateway tries to send the same, and then looks both up.
Expected (SEC-10; archive.md "Over HTTP a gateway finds only the kinds of request that it may send"): 403, as for the sending, and as for the lookup of a credit or a plain refund.
What came: 200, with the amount, the balance, the merchant and the issuer's name.
With --control the issuer sends a credit and a plain refund instead.
"""

import http.client
import json
import ssl
import time

from _common import *
from lib import give_up, key

c = cluster(spares=1).up(edges=0)
c.cli("certificate", "issue", "edge-1", "--role", "issuer", "--host", "127.0.0.1", check=True)
archiver(c, "archiver")
c.start("edge0", "--tls", "--identity", c.dir + "/certificates/holders/edge-1.pem")
time.sleep(2)


def call(holder, method, path, body=None, id=None):
    context = ssl.create_default_context(cafile=c.dir + "/certificates/authorities.pem")
    context.load_cert_chain(f"{c.dir}/certificates/holders/{holder}.pem")
    for _ in range(10):
        connection = http.client.HTTPSConnection("127.0.0.1", c.http(), context=context, timeout=10)
        connection.request(
            method, "/v1/accounts/7" + path, body and json.dumps(body), {"Content-Type": "application/json", "Idempotency-Key": id or key()}
        )
        reply = connection.getresponse()
        if reply.status < 500:
            return reply.status, json.loads(reply.read())
    give_up(f"{path} got {reply.status}")


call("issuer", "PUT", "", {"balance": "10000", "currency": 978}, key())
found = []
for plain, event in [("/credits", {"class": "row", "digest": "74"}), ("/refunds", {"class": "advice", "refund": True})]:
    id, body = key(), {"amount": "700", "currency": 978, "reference": {"merchant": "CLINIC"}}
    path, body = (plain, body) if CONTROL else (f"/purchases/{id}/events", dict(body, step="P01", **event))
    if call("gateway", "POST", path, body, id)[0] != 403 or call("issuer", "POST", path, body, id)[1]["outcome"] != "ok":
        give_up("it is not for issuers alone")
    status, answer = call("gateway", "GET", "/authorizations/" + id)
    found.append(status)
    print(answer)
verdict(200 in found, f"A gateway's lookups of two requests that only an issuer may send got {found}.")
