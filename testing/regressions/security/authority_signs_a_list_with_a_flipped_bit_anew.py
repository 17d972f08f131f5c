"""The built-in authority signs a damaged `revoked.pem` anew, and so lets a revoked gateway in (SEC-4, BACK-9).

Steps: a gateway is revoked. The folder has no `authority/revoked.pem`, as one that release 0.3 made has not. A bit flips in the serial
in `revoked.pem`, so no process starts. The operator repeats a `certificate revoke`, of another holder. An edge then starts with a new folder.
Expected: the command fails, as nothing says who was revoked, or the gateway stays shut out.
--control: the authority keeps its own list.
"""

import base64
import http.client
import re
import ssl
from pathlib import Path

from small_ledger import CALM, CONTROL, Ledger, need, verdict

c = Ledger(**CALM)
folder = Path(c.dir, "certificates")
for command in "issue edge --host 127.0.0.1", "issue stolen", "issue retired", "revoke stolen":
    c.cli("certificate", *command.split(), check=True)
if not CONTROL:
    (folder / "authority/revoked.pem").unlink()
serial = bytes.fromhex(re.search(r"stolen +gateway +(\w+)", c.cli("certificate", "list").stdout)[1])
der = bytearray(base64.b64decode((folder / "revoked.pem").read_text().split("-----")[2]))
der[der.index(serial) + 8] ^= 1
(folder / "revoked.pem").write_text(f"-----BEGIN X509 CRL-----\n{base64.encodebytes(der).decode()}-----END X509 CRL-----\n")
if c.run("certificate", "revoke", "retired").returncode:
    verdict(True, "the command refused the damaged list")
c.up(0).whole().open(1, 1000)
edge = ["edge", "--cluster", c.file, "--identity", folder / "holders/edge.pem", "--tls", "--http", f"127.0.0.1:{c.http()}"]
c.launch("edge0", edge, "edge0.log")


def status(holder):
    context = ssl.create_default_context(cafile=folder / "authorities.pem")
    context.load_cert_chain(folder / f"holders/{holder}.pem")
    connection = http.client.HTTPSConnection("127.0.0.1", c.http(), context=context, timeout=20)
    try:
        connection.request("GET", "/v1/accounts/1")
        return connection.getresponse().status
    except OSError:
        return None


need("the edge does not serve", lambda: status("gateway") == 200)
found = status("stolen")
verdict(found is None, f"the revoked gateway's read got the status {found}")
