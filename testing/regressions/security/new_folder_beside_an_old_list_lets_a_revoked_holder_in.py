"""An edge starts for the first time on a host that has an older `revoked.pem` than the nodes have (SEC-4).

A gateway that the nodes know to be revoked must not pay through it.
"""

import http.client
import shutil
import ssl

from lib import key
from small_ledger import CALM, Ledger, need, verdict

c = Ledger(**CALM).up(0).whole()
c.open(1, 1000)
c.cli("certificate", "issue", "edge", "--host", "127.0.0.1", check=True)
c.cli("certificate", "issue", "stolen", check=True)
host = c.dir + "/host"
shutil.copytree(c.dir + "/certificates", host + "/certificates")
shutil.copy(c.file, host + "/cluster.toml")
c.cli("certificate", "revoke", "stolen", check=True)
holders = host + "/certificates/holders"
edge = ["edge", "--cluster", host + "/cluster.toml", "--identity", holders + "/edge.pem", "--tls", "--http", f"127.0.0.1:{c.http()}"]
c.launch("edge0", edge, "edge0.log")


def status(holder):
    context = ssl.create_default_context(cafile=host + "/certificates/authorities.pem")
    context.load_cert_chain(f"{holders}/{holder}.pem")
    connection = http.client.HTTPSConnection("127.0.0.1", c.http(), context=context, timeout=20)
    try:
        connection.request("POST", "/v1/accounts/1/authorizations", '{"amount": 1}', {"Content-Type": "application/json", "Idempotency-Key": key()})
        return connection.getresponse().status
    except OSError:
        return None


need("the edge does not serve", lambda: status("gateway") == 200)
found = status("stolen")
verdict(found is None, f"the revoked gateway's payment got the status {found}")
